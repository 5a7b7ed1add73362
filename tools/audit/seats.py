"""Legs of a seat, sold under an exclusion constraint while the bookings are being updated.

All clients want the same seat, and move on together. A booking is never deleted and only grows, so
a leg that was once sold twice still is at the end.
"""

import random

from connection import now

LEGS = 24
SEATS_A_SECOND = 4
BERTH_SECONDS = 0.05
# In `berth`, each member's client has legs of its own, which border on those of the next.
TABLES = ["booking", "berth"]

SCHEMA = "CREATE EXTENSION IF NOT EXISTS btree_gist;" + "".join(
    f"""CREATE TABLE audit.{table} (
            id int PRIMARY KEY, seat bigint, legs int4range, touches int DEFAULT 0, mark int,
            EXCLUDE USING gist (seat WITH =, legs WITH &&));
        CREATE INDEX ON audit.{table} (mark);"""
    for table in TABLES
)
BOOKINGS = "SELECT id, seat, lower(legs), upper(legs), touches FROM audit.booking ORDER BY id"


def seat_on_sale():
    return int(now() * SEATS_A_SECOND)


def send(connection, sql):
    """Half go as one statement, which the group may run again."""
    for statement in [sql] if random.random() < 0.5 else ["BEGIN", sql, "COMMIT"]:
        connection.run(statement)


def book(connection, event):
    first = random.randrange(LEGS)
    seat, end = seat_on_sale(), first + random.randint(1, 6)
    event.update(keys=[], booking=event["id"], seat=seat, legs=[first, end])
    send(connection, f"INSERT INTO audit.booking VALUES ({event['id']}, {seat}, '[{first},{end})')")


def pick(connection, event):
    """Chooses a recent booking. If there is none, the client makes one instead."""
    event["keys"] = []
    rows = connection.numbers(f"""
        SELECT id, seat, lower(legs), upper(legs) FROM audit.booking
        WHERE seat = {seat_on_sale()}::bigint ORDER BY random() LIMIT 1""")
    if not rows:
        event["act"] = book.__name__
        book(connection, event)
        return False
    [[id, seat, *legs]] = rows
    event.update(booking=id, seat=seat, legs=legs)
    return True


def touch(connection, event):
    """Updates columns that the constraint does not read, with or without a new index entry."""
    if pick(connection, event):
        mark = random.choice(["mark", event["id"]])
        send(connection, f"""
            UPDATE audit.booking SET touches = touches + 1, mark = {mark}
            WHERE id = {event["booking"]}""")


def extend(connection, event):
    if pick(connection, event):
        event["legs"][1] += random.randint(1, 3)
        send(connection, f"""
            UPDATE audit.booking SET legs = legs + int4range{tuple(event["legs"])}
            WHERE id = {event["booking"]}""")


def book_apart(connection, event):
    """Its client thinks for as long as a berth is on sale, so it never wants one twice."""
    event["keys"] = []
    first = 3 * event["member"]
    connection.run("BEGIN")
    connection.run(f"""
        INSERT INTO audit.berth VALUES ({event["id"]}, {int(now() / BERTH_SECONDS)}, '[{first},{first + 3})')""")
    connection.run("COMMIT")


ACTS = [book, book, touch, extend]
