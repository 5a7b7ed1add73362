"""psycopg 3 against two members."""

import datetime
import decimal
import sys
import uuid

import psycopg
from psycopg import errors
from psycopg.types.json import Jsonb

OPTIONS = "-c interlock.consistency=synchronized"
ann, bob = (psycopg.connect(url, options=OPTIONS, autocommit=True) for url in sys.argv[1:3])


def value(connection, query, *arguments, **options):
    return connection.execute(query, arguments or None, **options).fetchone()[0]


def fails(error, action):
    try:
        action()
    except error as raised:
        return raised
    raise AssertionError(f"expected {error}")


ann.execute("CREATE TABLE py (id int PRIMARY KEY, n int DEFAULT 0)")
ann.execute("CREATE TABLE py_kinds (a numeric, b timestamptz, c uuid, d jsonb, e int[], f bytea)")

# Values, in text and in binary.
row = [decimal.Decimal("1.50"), datetime.datetime.now(datetime.timezone.utc), uuid.uuid4()]
row += [{"k": [1, None]}, [1, 2], bytes(range(256)) * 100]
ann.execute("INSERT INTO py_kinds VALUES (%s, %s, %s, %s, %s, %s)", [*row[:3], Jsonb(row[3]), *row[4:]])
for binary in False, True:
    assert list(bob.execute("TABLE py_kinds", binary=binary).fetchone()) == row

# The driver prepares what it sees often, and deallocates in SQL when its cache is full.
ann.prepare_threshold, ann.prepared_max = 0, 3
for i in range(30):
    assert ann.execute(f"INSERT INTO py VALUES (%s, {i % 5})", [i]).rowcount == 1
with ann.transaction(force_rollback=True):
    ann.execute("DELETE FROM py")
assert value(ann, "SELECT count(*) FROM py") == 30
ann.execute("DISCARD ALL", prepare=False)
ann.prepare_threshold = None

# executemany, pipelines and COPY.
ann.cursor().executemany("INSERT INTO py VALUES (%s)", [[i] for i in range(100, 200)])
with ann.pipeline():
    for i in range(200, 205):
        with ann.transaction():
            ann.execute("INSERT INTO py VALUES (%s)", [i])
    last = ann.execute("SELECT max(id) FROM py")
assert last.fetchone() == (204,)
with ann.cursor().copy("COPY py (id) FROM STDIN") as copy:
    for i in range(1000, 3000):
        copy.write_row([i])
with bob.cursor().copy("COPY py TO STDOUT") as copy:
    assert len(list(copy.rows())) == 2135

# Savepoints, and cursors on the server.
with ann.transaction():
    ann.execute("UPDATE py SET n = 7 WHERE id = 0")
    with ann.transaction(force_rollback=True):
        ann.execute("UPDATE py SET n = 8 WHERE id = 0")
with bob.transaction(), bob.cursor("c") as cursor:
    assert cursor.execute("SELECT n FROM py ORDER BY id").fetchmany(2) == [(7,), (1,)]
with bob.cursor("held", withhold=True) as cursor:
    assert len(list(cursor.execute("TABLE py"))) == 2135

# A conflict, as the exception that applications already retry.
ann.execute("BEGIN")
ann.execute("SELECT n FROM py WHERE id = 0")
bob.execute("UPDATE py SET n = 2 WHERE id = 0")
fails(errors.SerializationFailure, lambda: ann.execute("UPDATE py SET n = 1 WHERE id = 0"))
ann.execute("ROLLBACK")
fails(errors.UniqueViolation, lambda: ann.execute("INSERT INTO py VALUES (0)"))

# The driver hears of settings that a replicated commit leaves, and of no others.
ann.execute("SET TIME ZONE 'Asia/Tokyo'; INSERT INTO py VALUES (-1)")
assert ann.info.parameter_status("TimeZone") == "Asia/Tokyo"
with ann.transaction():
    ann.execute("SET client_encoding = 'LATIN1'")
    ann.execute("SET LOCAL TIME ZONE 'Europe/Oslo'")
    ann.execute("INSERT INTO py VALUES (-2)")
assert ann.info.parameter_status("TimeZone") == "Asia/Tokyo"
assert ann.info.parameter_status("client_encoding") == "LATIN1"
assert value(ann, "SELECT chr(233)") == "é"

bob.execute("LISTEN news")
ann.execute("SELECT pg_notify('news', %s)", ["café"])
assert next(bob.notifies()).payload == "café"

print("ok")
