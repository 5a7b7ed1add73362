"""Numbers that only a lock keeps apart, and clients that the group may move between members.

Each lock guards a series. Its holder works out the next number, and notes it in `entry`, where no
constraint would stop a second holder from noting the same. So each series must count up from 1.
"""

import random
import time

from connection import now

# Each kind of lock has two series. Those of `counter` are rows that are raised.
ADVISORY, ROW, COUNTER = [0, 1], [2, 3], [4, 5]
SERIES = ADVISORY + ROW + COUNTER
# It is not counted, and takes no lock.
CROWD = -1

SCHEMA = f"""
    CREATE TABLE audit.counter (series int PRIMARY KEY, number int);
    INSERT INTO audit.counter SELECT generate_series(0, {max(SERIES)}), 0;
    CREATE TABLE audit.entry (id int, series int, number int, PRIMARY KEY (id, series));
    CREATE INDEX ON audit.entry (series, number)"""
ENTRIES = "SELECT id, series, number FROM audit.entry ORDER BY 1, 2"
HELD = "SELECT count(*) FROM interlock.locks"


def last_of(series):
    return f"SELECT coalesce(max(number), 0) FROM audit.entry WHERE series = {series}"


def raising(series):
    return f"UPDATE audit.counter SET number = number + 1 WHERE series = {series} RETURNING number"


def note(event, series, number):
    event["entries"].append([series, number])
    return f"INSERT INTO audit.entry VALUES ({event['id']}, {series}, {number})"


def commit(connection, event, sql="COMMIT"):
    """One client in twenty hangs up on its commit, which frees its locks while that is under way."""
    event["sent_commit"] = True
    connection.run(sql, *[random.uniform(0, 0.005)] * (random.random() < 0.05))
    event["confirmed"] = now()


def begin(connection, event):
    """One in four uses the table before it has the lock, so that its snapshot is too old."""
    event.update(keys=[], entries=[])
    connection.run(f"BEGIN; {last_of(0)}" if random.random() < 0.25 else "BEGIN")
    event["step"] = 1


def next_of(connection, series):
    """Some holders dawdle, so that a fault finds them between their read and their write."""
    [[last]] = connection.numbers(last_of(series))
    time.sleep(0.2 * (random.random() < 0.2))
    return last + 1


def enter(connection, event, series):
    connection.run(note(event, series, next_of(connection, series)))
    commit(connection, event)


def hold_advisory(connection, event):
    begin(connection, event)
    series = random.choice(ADVISORY)
    connection.run(f"SELECT pg_advisory_xact_lock({series})")
    enter(connection, event, series)


def hold_for_session(connection, event):
    """Reads and writes in two transactions, so that nothing but the lock connects them."""
    event.update(keys=[], entries=[])
    series = random.choice(ADVISORY)
    connection.run(f"SELECT pg_advisory_lock({series})")
    event["step"], connection.is_spent = 1, True
    commit(connection, event, note(event, series, next_of(connection, series)))
    connection.run(f"SELECT pg_advisory_unlock({series})")
    connection.is_spent = False


def hold_row(connection, event):
    """Locks a row, and does not change it."""
    begin(connection, event)
    one, any_free = f"= {random.choice(ROW)}", f"IN {tuple(ROW)} LIMIT 1"
    wanted = random.choice([f"{one} FOR UPDATE", f"{any_free} FOR UPDATE SKIP LOCKED"])
    for [series] in connection.numbers(f"SELECT series FROM audit.counter WHERE series {wanted}"):
        enter(connection, event, series)


def count_in_steps(connection, event):
    """Some raise both counters, in either order, and so deadlock."""
    begin(connection, event)
    for series in random.sample(COUNTER, random.choice([1, 1, 1, 2])):
        if random.random() < 0.5:
            [[number]] = connection.numbers(raising(series))
        else:
            where = f"WHERE series = {series}"
            [[number]] = connection.numbers(f"SELECT number + 1 FROM audit.counter {where} FOR UPDATE")
            connection.run(f"UPDATE audit.counter SET number = {number} {where}")
        connection.run(note(event, series, number))
    commit(connection, event)


def count_at_once(connection, event):
    series = random.choice(COUNTER)
    event.update(keys=[], entries=[[series, None]], sent_commit=True)
    [[event["entries"][0][1]]] = connection.numbers(f"""
        WITH raised AS ({raising(series)})
        INSERT INTO audit.entry SELECT {event["id"]}, {series}, number FROM raised RETURNING number""")
    event["confirmed"] = now()


def look_again(connection, event):
    """At READ COMMITTED, a transaction's second statement sees what was committed since its first."""
    event["keys"] = []
    connection.run(f"BEGIN; {last_of(0)}")
    time.sleep(0.05)
    asked = now()
    [lasts] = connection.numbers("SELECT " + ", ".join(f"({last_of(series)})" for series in SERIES))
    event.update(asked=asked, lasts=lasts)
    connection.run("COMMIT")


def crowd_in(connection, event):
    """Keeps a backend busy, so that a member with many such clients queues."""
    event.update(keys=[], entries=[[CROWD, 0]])
    sql = f"INSERT INTO audit.entry SELECT {event['id']}, {CROWD}, 0 FROM pg_sleep(0.1)"
    for event["step"], statement in enumerate(random.choice([[sql], ["BEGIN", sql, "COMMIT"]])):
        event["sent_commit"] = statement == "COMMIT" or (statement, event["step"]) == (sql, 0)
        connection.run(statement)
    event["confirmed"] = now()


ACTS = [hold_advisory, hold_for_session, hold_row, count_in_steps, count_at_once]
