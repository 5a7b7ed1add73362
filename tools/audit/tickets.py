"""Equal rows in a table without a key, sold with SKIP LOCKED.

Whoever adds or takes tickets notes how many in `entry`. So in any snapshot the entries add up to the
tickets that are left.
"""

import random

from locks import commit, note

STOCK = -2
BATCH_SIZE = 12

SCHEMA = "CREATE TABLE audit.ticket (train int)"
BALANCE = f"""
    SELECT (SELECT count(*) FROM audit.ticket), coalesce(sum(number), 0)
    FROM audit.entry WHERE series = {STOCK}"""


def sell_tickets(connection, event):
    """Locks one or two, and deletes them. If none is free, it adds a batch instead."""
    event.update(keys=[], entries=[])
    train = random.randrange(2)
    connection.run("BEGIN")
    rows = connection.run(f"""
        SELECT ctid FROM audit.ticket WHERE train = {train}
        LIMIT {random.choice([1, 2])} FOR UPDATE SKIP LOCKED""")
    event.update(step=1, locked=len(rows), taken=0)
    for [place] in rows:
        sql = f"DELETE FROM audit.ticket WHERE ctid = '{place.decode()}' RETURNING train"
        event["taken"] += len(connection.run(sql))
    if not rows:
        connection.run(f"INSERT INTO audit.ticket SELECT {train} FROM generate_series(1, {BATCH_SIZE})")
    connection.run(note(event, STOCK, -event["taken"] if rows else BATCH_SIZE))
    commit(connection, event)


def count_tickets(connection, event):
    event["keys"] = []
    [event["balance"]] = connection.numbers(BALANCE)


ACTS = [sell_tickets, sell_tickets, sell_tickets, count_tickets]
