"""Sells seats on one train from many threads. Every sale updates the same row.

    interlock dev up --dir /tmp/group
    python3 examples/hot_seat_map.py "$(interlock dev urls --dir /tmp/group)"

A member can run many sales back to back and commit them together, but only if each arrives whole.
This shows both ways to send one whole, and the usual way for comparison. It needs psycopg 3.
"""

import itertools
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg

SCHEMA = """
DROP TABLE IF EXISTS seat_map, ticket CASCADE;
CREATE TABLE seat_map (train int PRIMARY KEY, sold int NOT NULL);
CREATE TABLE ticket (train int, seat int, passenger text NOT NULL, PRIMARY KEY (train, seat));
INSERT INTO seat_map VALUES (1, 0);

CREATE OR REPLACE FUNCTION sell(wanted int, passenger text) RETURNS int LANGUAGE plpgsql AS $$
DECLARE
    seat int;
BEGIN
    UPDATE seat_map SET sold = sold + 1 WHERE train = wanted RETURNING sold INTO STRICT seat;
    INSERT INTO ticket VALUES (wanted, seat, passenger);
    RETURN seat;
END $$
"""

COUNT = "UPDATE seat_map SET sold = sold + 1 WHERE train = %s"
ISSUE = "INSERT INTO ticket SELECT train, sold, %s FROM seat_map WHERE train = %s RETURNING seat"


def in_one_call(connection, passenger):
    return connection.execute("SELECT sell(%s, %s)", [1, passenger]).fetchone()[0]


def in_one_pipeline(connection, passenger):
    """A pipeline is one transaction, as long as no result is fetched before its end."""
    with connection.pipeline():
        connection.execute(COUNT, [1])
        issued = connection.execute(ISSUE, [passenger, 1])
    return issued.fetchone()[0]


def step_by_step(connection, passenger):
    """The row is held across round trips to the client, so these sales go one at a time."""
    with connection.transaction():
        connection.execute(COUNT, [1])
        return connection.execute(ISSUE, [passenger, 1]).fetchone()[0]


def till(url, sell, sales):
    seats = []
    with psycopg.connect(url, autocommit=True) as connection:
        connection.execute("SET interlock.optimistic = on")  # It retries, so it needs no locks.
        while len(seats) < sales:
            try:
                seats.append(sell(connection, f"passenger {len(seats)}"))
            except psycopg.errors.SerializationFailure:
                pass  # No pause is needed: the next try waits for its turn.
    return seats


if __name__ == "__main__":
    urls, tills = sys.argv[1].split(","), 30
    sales = int(sys.argv[2]) if len(sys.argv) > 2 else 100
    for sell in (in_one_call, in_one_pipeline, step_by_step):
        with psycopg.connect(urls[0], autocommit=True) as connection:
            connection.execute(SCHEMA)
        began = time.monotonic()
        with ThreadPoolExecutor(tills) as threads:
            spread = itertools.islice(itertools.cycle(urls), tills)
            seats = sum(threads.map(lambda url: till(url, sell, sales), spread), [])
        assert sorted(seats) == list(range(1, tills * sales + 1)), "each seat is sold once"
        print(f"{sell.__name__}: {len(seats) / (time.monotonic() - began):.0f} sales a second")
