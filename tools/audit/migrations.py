"""Migrations that lock a table and count its rows, beside writers on every member.

Each migration makes its own id the default of `roll.era`, and notes how many rows it found. So the
next one must find exactly those, and the rows of that era.
"""

import random
import time

from jobs import JOB_SECONDS_MAX
from locks import commit, note

COUNTED, ENROLLED = -3, -4

SCHEMA = "CREATE TABLE audit.roll (id int PRIMARY KEY, era int DEFAULT 0)"
ERAS = "SELECT era, count(*) FROM audit.roll GROUP BY 1"


def enroll(connection, event):
    """Some dawdle, so that a migration finds them open."""
    event.update(keys=[], entries=[])
    insert, entry = f"INSERT INTO audit.roll VALUES ({event['id']})", note(event, ENROLLED, 0)
    if random.random() < 0.5:
        commit(connection, event, f"WITH enrolled AS ({insert}) {entry}")
    else:
        connection.run(f"BEGIN; {insert}")
        time.sleep(0.1 * (random.random() < 0.3))
        connection.run(entry)
        commit(connection, event)


def migrate(connection, event):
    """The lock comes from the ALTER itself, or from a LOCK that the ALTER must then strengthen."""
    event.update(keys=[], entries=[])
    alter = f"ALTER TABLE audit.roll ALTER era SET DEFAULT {event['id']}"
    first = random.choice([alter, "LOCK audit.roll", "LOCK audit.roll IN SHARE ROW EXCLUSIVE MODE"])
    connection.run(f"BEGIN; {first}", JOB_SECONDS_MAX)
    [[rows]] = connection.numbers("SELECT count(*) FROM audit.roll")
    # Long enough for a frozen member to lose the lock in between.
    time.sleep(0.3 * (random.random() < 0.5))
    if first != alter:
        connection.run(alter, JOB_SECONDS_MAX)
    connection.run(note(event, COUNTED, rows))
    commit(connection, event)
