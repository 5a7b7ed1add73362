"""The main workload: a few registers, each with a version.

A write raises one or two of them by one, and leaves a receipt for each. Most transactions read all
registers, so their snapshots are on record. The last register counts schema changes, each of which
makes `audit.edition()` return that count.
"""

import itertools
import random

from connection import now

REGISTERS = 24
# The registers between these two belong to jobs.py.
EDITION = REGISTERS + 8

SCHEMA = f"""
    DROP SCHEMA IF EXISTS audit CASCADE;
    CREATE SCHEMA audit;
    CREATE TABLE audit.register (key int PRIMARY KEY, version int NOT NULL, writer int NOT NULL);
    CREATE TABLE audit.receipt (writer int, key int, version int, PRIMARY KEY (writer, key));
    CREATE FUNCTION audit.edition() RETURNS int STABLE RETURN 0;
    CREATE PROCEDURE audit.raise(who int, what int, INOUT raised int) LANGUAGE plpgsql AS $$ BEGIN
        UPDATE audit.register SET writer = who, version = version + 1 WHERE key = what
        RETURNING version INTO raised;
        INSERT INTO audit.receipt VALUES (who, what, raised);
        COMMIT;
    END $$;
    INSERT INTO audit.register SELECT key, 0, 0 FROM generate_series(0, {EDITION}) key"""
SNAPSHOT = "SELECT version, writer FROM audit.register ORDER BY key"
RECEIPTS = "SELECT writer, key, version FROM audit.receipt ORDER BY 1, 2"

# A backend keeps an executor only for a generic plan that neither sorts nor hashes.
PLANNING = ["plan_cache_mode=force_generic_plan", "enable_hashjoin=off", "enable_mergejoin=off"]
PREPARED = {
    # Only receipts of the parity asked for match, so that the join has rows of both kinds.
    "look": """
        SELECT r.key, r.version::int, r.writer, coalesce(p.version, -1), audit.edition()
        FROM audit.register r LEFT JOIN audit.receipt p
        ON (p.writer, p.key, p.version % 2) = (r.writer, r.key, $1)""",
    "lock": "SELECT key FROM audit.register WHERE key = $1 LIMIT 1 FOR UPDATE",
    "set": "UPDATE audit.register SET writer = $1, version = $3::int WHERE key = $2",
    "note": "INSERT INTO audit.receipt VALUES ($1, $2, $3)",
    "raise": """
        UPDATE audit.register SET writer = $1, version = version + 1 WHERE key = $2
        RETURNING key, version::int""",
    "copy": """
        INSERT INTO audit.receipt SELECT writer, key, version FROM audit.register WHERE key = $1""",
}
ALTERATIONS = [
    "ALTER TABLE audit.register ALTER version TYPE bigint",
    "ALTER TABLE audit.register ALTER version TYPE int",
    "ALTER TABLE audit.receipt DROP IF EXISTS spare, ADD spare int DEFAULT 7",
    "CREATE INDEX IF NOT EXISTS by_writer ON audit.register (writer)",
    "DROP INDEX IF EXISTS audit.by_writer",
]


def read(connection, event):
    event["saw"] = connection.numbers(SNAPSHOT)


def commit(connection, event):
    event["name"] = connection.run("SELECT interlock.transaction_id()")[0][0].decode()
    event["sent_commit"] = now()
    connection.run("COMMIT")


def write_in_steps(connection, event, begin="BEGIN"):
    """Writes versions that the client worked out, so only certification prevents a lost update."""
    connection.run(begin)
    saw = connection.numbers(SNAPSHOT)
    event["saw"] = saw
    for key in event["keys"]:
        version, writer = saw[key][0] + 1, event["id"]
        connection.run(f"""
            UPDATE audit.register SET version = {version}, writer = {writer} WHERE key = {key};
            INSERT INTO audit.receipt VALUES ({writer}, {key}, {version})""")
    commit(connection, event)


def write_at_once(connection, event):
    """One statement, which the group may run again, or together with others."""
    event["sent_commit"] = True
    event["saw"] = connection.numbers(f"""
        WITH raised AS (
            UPDATE audit.register SET version = version + 1, writer = {event["id"]}
            WHERE key IN ({", ".join(map(str, event["keys"]))}) RETURNING writer, key, version
        ), noted AS (INSERT INTO audit.receipt TABLE raised)
        {SNAPSHOT}""")


def read_prepared(connection, event):
    parity = random.randrange(2)
    rows = sorted(connection.execute(("look", parity)))
    event["saw"] = [row[1:3] for row in rows]
    event.update(parity=parity, joined=[row[3] for row in rows], edition=min(row[4] for row in rows))


def write_prepared(connection, event):
    connection.run("BEGIN")
    read_prepared(connection, event)
    for key in event["keys"]:
        values = event["id"], key, event["saw"][key][0] + 1
        if random.random() < 0.5:
            connection.execute(("lock", key))
        connection.execute(("set", *values), ("note", *values))
    commit(connection, event)


def write_blindly(connection, event):
    """A pipeline that reads nothing but its own rows, as suits a convoy."""
    event["sent_commit"] = True
    pairs = [[("raise", event["id"], key), ("copy", key)] for key in event["keys"]]
    event["raised"] = connection.execute(*itertools.chain(*pairs))


def write_in_procedure(connection, event):
    key = event["keys"][0]
    event.update(keys=[key], sent_commit=True)
    [[version]] = connection.numbers(f"CALL audit.raise({event['id']}, {key}, NULL)")
    event["raised"] = [[key, version]]


def write_beside_temporary(connection, event):
    connection.run("CREATE TEMPORARY TABLE IF NOT EXISTS basket (id int) ON COMMIT DELETE ROWS")
    write_in_steps(connection, event, f"BEGIN; INSERT INTO basket VALUES ({event['id']})")


def change_schema(connection, event):
    """Half of the time only the function changes, which touches no table."""
    event["keys"] = [EDITION]
    alters = random.random() < 0.5
    connection.run("BEGIN; LOCK TABLE audit.register, audit.receipt" if alters else "BEGIN")
    event["saw"] = connection.numbers(SNAPSHOT)
    edition, writer = event["saw"][EDITION][0] + 1, event["id"]
    if alters:
        connection.run(random.choice(ALTERATIONS))
    connection.run(f"""
        CREATE OR REPLACE FUNCTION audit.edition() RETURNS int STABLE RETURN {edition};
        UPDATE audit.register SET version = {edition}, writer = {writer} WHERE key = {EDITION};
        INSERT INTO audit.receipt VALUES ({writer}, {EDITION}, {edition})""")
    commit(connection, event)


READS = [read, read_prepared]
PLAIN_ACTS = [read, write_in_steps, write_at_once]
# Their backend waits for the verdict, and goes on from there.
IN_PLACE_ACTS = [write_in_procedure, write_beside_temporary]
PREPARED_ACTS = [read_prepared, write_prepared, write_blindly]
