"""Transactions that commit in two phases, and the small ones that compete with them.

Each table has two registers. A *rewrite* raises one, and gives every row that version. A *nudge*
raises the other, and a counter in one row. So in any snapshot the registers say what the table must
hold. The two share no register, so only the claims on the table's rows keep them apart.
"""

import random

from connection import now
from registers import REGISTERS, SNAPSHOT

# A job begins at 2,048 rows or a megabyte, and its claims leave in fragments from 32,768.
ROWS = {"tall": 3_000, "wide": 1_000, "huge": 40_000, "reshaped": 2_500}
WIDE_PAD_BYTES = 1_600
JOB_SECONDS_MAX = 20

# Each replaces the column that names the edition, and then gives every row the new version.
RESHAPINGS = [
    """ALTER TABLE audit.reshaped RENAME edition_{old} TO edition_{new};
       UPDATE audit.reshaped SET version = {new}""",
    """UPDATE audit.reshaped SET version = {new} WHERE id % 2 = 0;
       ALTER TABLE audit.reshaped DROP edition_{old}, ADD edition_{new} int DEFAULT 7;
       UPDATE audit.reshaped SET version = {new} WHERE id % 2 = 1""",
    """ALTER TABLE audit.reshaped RENAME edition_{old} TO edition_{new};
       ALTER TABLE audit.reshaped ALTER version TYPE int USING version + 1""",
    """ALTER TABLE audit.reshaped RENAME edition_{old} TO edition_{new};
       TRUNCATE audit.reshaped;
       INSERT INTO audit.reshaped
       SELECT id, {new}, (id = 1)::int * {nudges} FROM generate_series(1, {rows}) id""",
]


def schema():
    return "".join(
        f"""CREATE TABLE audit.{table} (id int PRIMARY KEY, version int, nudges int, pad text);
            INSERT INTO audit.{table} SELECT id, 0, 0 FROM generate_series(1, {rows}) id;"""
        for table, rows in ROWS.items()
    ) + "ALTER TABLE audit.reshaped ADD edition_0 int"


def rewrites_key(table):
    return REGISTERS + 2 * list(ROWS).index(table)


def nudges_key(table):
    return rewrites_key(table) + 1


def look(connection, table):
    """What the table holds. A query of the catalog goes by the snapshot, like any other."""
    [[rows, oldest, newest, nudges]] = connection.numbers(f"""
        SELECT count(*), coalesce(min(version), -1), coalesce(max(version), -1),
            coalesce(sum(nudges), -1)
        FROM audit.{table}""")
    columns = connection.numbers(f"""
        SELECT substr(attname, 9) FROM pg_attribute
        WHERE attrelid = 'audit.{table}'::regclass AND attname LIKE 'edition%'""")
    return {
        "table": table, "size": ROWS[table], "rows": rows, "oldest": oldest, "newest": newest,
        "nudges": nudges, "columns": [number for [number] in columns],
        "rewrites_key": rewrites_key(table), "nudges_key": nudges_key(table),
    }


def survey(connection, event):
    event["keys"] = []
    connection.run("BEGIN")
    event["saw"] = connection.numbers(SNAPSHOT)
    event["survey"] = look(connection, random.choice(list(ROWS)))
    connection.run("COMMIT")


def raise_and_commit(connection, event, hang_up_within):
    """One client in ten hangs up on its own COMMIT."""
    [key], writer = event["keys"], event["id"]
    version = event["saw"][key][0] + 1
    name = connection.run(f"""
        UPDATE audit.register SET version = {version}, writer = {writer} WHERE key = {key};
        INSERT INTO audit.receipt VALUES ({writer}, {key}, {version});
        SELECT interlock.transaction_id()""")[0][0].decode()
    event.update(name=name, sent_commit=now())
    hangs_up = random.random() < 0.1
    connection.run("COMMIT", random.uniform(0, hang_up_within) if hangs_up else JOB_SECONDS_MAX)


def rewrite(connection, event):
    """After a loss it tries the same table again, because a batch is then protected."""
    table = connection.unfinished = connection.unfinished or random.choice(list(ROWS))
    event.update(table=table, keys=[rewrites_key(table)])
    is_reshaping = table == "reshaped"
    connection.run("BEGIN; LOCK TABLE audit.reshaped" if is_reshaping else "BEGIN", JOB_SECONDS_MAX)
    saw = event["saw"] = connection.numbers(SNAPSHOT, JOB_SECONDS_MAX)
    old, nudges = saw[rewrites_key(table)][0], saw[nudges_key(table)][0]
    if is_reshaping:
        sql = random.choice(RESHAPINGS).format(old=old, new=old + 1, nudges=nudges, rows=ROWS[table])
    else:
        pad = f"repeat(md5((id + {old})::text), {WIDE_PAD_BYTES // 32})" if table == "wide" else "NULL"
        sql = f"UPDATE audit.{table} SET version = {old + 1}, pad = {pad}"
    connection.run(sql, JOB_SECONDS_MAX)
    raise_and_commit(connection, event, hang_up_within=0.2)
    connection.unfinished = None


def nudge(connection, event):
    table = random.choice(list(ROWS))
    event.update(table=table, keys=[nudges_key(table)])
    connection.run("BEGIN")
    event["saw"] = connection.numbers(SNAPSHOT)
    row = random.randint(1, ROWS[table])
    connection.run(f"UPDATE audit.{table} SET nudges = nudges + 1 WHERE id = {row}")
    raise_and_commit(connection, event, hang_up_within=0.005)


WRITES = [rewrite, nudge]
