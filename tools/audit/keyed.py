"""Statements by primary key on a row that has one client, who sends each through another member.

Each must go by the one before it. With locking on, these are the writes that may pass no barrier.
"""

import random

SCHEMA = "CREATE TABLE audit.slot (id int PRIMARY KEY, writer int)"
# The table is small, and only an index scan goes without a barrier.
PLANNING = ["enable_seqscan=off"]
STATEMENTS = {
    "insert": "INSERT INTO audit.slot VALUES ({slot}, {id}) ON CONFLICT DO NOTHING",
    "update": "UPDATE audit.slot SET writer = {id} WHERE id = {slot}",
    "delete": "DELETE FROM audit.slot WHERE id = {slot}",
    "take": "DELETE FROM audit.slot WHERE id = {slot} RETURNING writer",
    "rewrite": "UPDATE audit.slot SET writer = writer WHERE id = {slot} RETURNING writer",
    "lock": "SELECT writer FROM audit.slot WHERE id = {slot} FOR UPDATE",
    "select": "SELECT writer FROM audit.slot WHERE id = {slot}",
}
# Mostly the row comes or goes, since a member that does not see a row has nothing to lock.
CHANGES = ["insert", "insert", "insert", "update", "delete", "delete"]


def send(connection, event, verb, end):
    event.update(keys=[], verb=verb, end=end)
    if end:
        connection.run("BEGIN")
    rows = connection.numbers(STATEMENTS[verb].format(**event))
    event.update(count=connection.row_count, returned=[writer for [writer] in rows])
    if end:
        connection.run(end)


def change_by_key(connection, event):
    send(connection, event, random.choice(CHANGES), None)


def use_by_key(connection, event):
    """One that rolls back has shown its rows with no verdict behind them."""
    send(connection, event, random.choice(list(STATEMENTS)), random.choice([None, "COMMIT", "ROLLBACK"]))
