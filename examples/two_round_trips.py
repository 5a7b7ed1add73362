"""Sells seats in six round trips, in two, and in one, and times each way.

    interlock dev up --dir /tmp/group
    python3 examples/two_round_trips.py "$(interlock dev urls --dir /tmp/group | cut -d, -f1)"

It needs psycopg 3. two_round_trips.c does the same with libpq, on the tables that this leaves.
"""

import sys
import time

import psycopg

SCHEMA = """
DROP TABLE IF EXISTS seat, booking, payment;
CREATE TABLE seat (id int PRIMARY KEY, pence int NOT NULL, buyer text);
CREATE TABLE booking (seat int NOT NULL, buyer text NOT NULL);
CREATE TABLE payment (buyer text NOT NULL, pence int NOT NULL);
INSERT INTO seat SELECT id, 4500 FROM generate_series(1, 1000) id;

CREATE OR REPLACE FUNCTION sell(wanted int, who text) RETURNS bool LANGUAGE plpgsql AS $$
DECLARE
    price int;
BEGIN
    UPDATE seat SET buyer = who WHERE id = wanted AND buyer IS NULL RETURNING pence INTO price;
    IF found THEN
        INSERT INTO booking VALUES (wanted, who);
        INSERT INTO payment VALUES (who, price);
    END IF;
    RETURN price IS NOT NULL;
END $$
"""

# With interlock.locking on, or on plain PostgreSQL at READ COMMITTED, add FOR UPDATE.
FIND = "SELECT pence FROM seat WHERE id = %s AND buyer IS NULL"


def write(connection, seat, buyer, pence):
    connection.execute("UPDATE seat SET buyer = %s WHERE id = %s", [buyer, seat])
    connection.execute("INSERT INTO booking VALUES (%s, %s)", [seat, buyer])
    connection.execute("INSERT INTO payment VALUES (%s, %s)", [buyer, pence])


def in_six_round_trips(connection, seat, buyer):
    connection.execute("BEGIN")
    free = connection.execute(FIND, [seat]).fetchone()
    if free:
        write(connection, seat, buyer, free[0])
    connection.execute("COMMIT")
    return bool(free)


def in_two_round_trips(connection, seat, buyer):
    """In a pipeline nothing waits for an answer, until a row is fetched or the block ends."""
    with connection.pipeline():
        return in_six_round_trips(connection, seat, buyer)


def in_one_call(connection, seat, buyer):
    return connection.execute("SELECT sell(%s, %s)", [seat, buyer]).fetchone()[0]


def retrying(sell, connection, seat, buyer):
    while True:
        try:
            return sell(connection, seat, buyer)
        except psycopg.errors.SerializationFailure:
            connection.rollback()  # A pipeline skips its COMMIT after an error.


if __name__ == "__main__":
    with psycopg.connect(sys.argv[1], autocommit=True) as connection:
        connection.execute(SCHEMA)
        connection.execute("SET interlock.optimistic = on")  # It retries, so it needs no locks.
        for number, sell in enumerate((in_six_round_trips, in_two_round_trips, in_one_call)):
            seats, began = range(100 * number + 1, 100 * number + 101), time.monotonic()
            assert all(retrying(sell, connection, seat, "Ann") for seat in seats)
            print(f"{sell.__name__}: {(time.monotonic() - began) * 10:.2f} ms a sale")
            assert not any(retrying(sell, connection, seat, "Bob") for seat in seats)
