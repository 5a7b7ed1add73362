#!/usr/bin/python3
"""Runs clients against a group, and writes down all that they send and get. It judges nothing.

The data is a few registers, each with a version. A write raises one or two of them by one, and
leaves a receipt for each. Most transactions read all registers, so their snapshots are on record.
The last register counts schema changes, each of which makes `audit.edition()` return that count.
"""

import argparse
import ctypes
import itertools
import json
import random
import select
import signal
import threading
import time
from urllib.parse import quote

from psycopg import OperationalError, pq

REGISTERS = 24
EDITION = REGISTERS
# A frozen member closes no socket, so a client gives up on it after this long.
ANSWER_SECONDS_MAX = 3
# How long the members have, once the clients have stopped, to serve again.
SETTLE_SECONDS_MAX = 120
# Between one client's transactions, so that the recorder leaves the machine to the group.
THINK_SECONDS = 0.01
# Long enough for a backend to run each statement many times between two schema changes.
SCHEMA_CHANGE_SECONDS = 1

SCHEMA = f"""
    DROP SCHEMA IF EXISTS audit CASCADE;
    CREATE SCHEMA audit;
    CREATE TABLE audit.register (key int PRIMARY KEY, version int NOT NULL, writer int NOT NULL);
    CREATE TABLE audit.receipt (writer int, key int, version int, PRIMARY KEY (writer, key));
    CREATE FUNCTION audit.edition() RETURNS int STABLE RETURN 0;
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

# psycopg lets other threads run at every value, which made reading the registers take 100 ms.
value_at = ctypes.PyDLL("libpq.so.5").PQgetvalue
value_at.argtypes, value_at.restype = [ctypes.c_void_p, ctypes.c_int, ctypes.c_int], ctypes.c_char_p

EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never goes back."""
    return EPOCH + time.monotonic()


class Failed(Exception):
    """Holds a SQLSTATE, or `closed`, `silent` or `refused` if the server sent none."""


class Connection:
    serials = itertools.count(1)

    def __init__(self, url, consistency="auto", settings=()):
        options = "connect_timeout=2&options=-c%20client_min_messages%3Derror"
        if consistency != "auto":
            options += f"%20-c%20interlock.consistency%3D{consistency}"
        options += "".join(quote(f" -c {setting}") for setting in settings)
        self.libpq = pq.PGconn.connect(f"{url}{'&' if '?' in url else '?'}{options}".encode())
        if self.libpq.status != pq.ConnStatus.OK:
            raise Failed("refused")
        self.serial = next(self.serials)
        self.is_new = True
        self.prepared = set()

    def result(self, deadline):
        while self.libpq.is_busy():
            if not select.select([self.libpq.socket], [], [], max(0, deadline - now()))[0]:
                raise Failed("silent")
            self.libpq.consume_input()
        return self.libpq.get_result()

    def answer(self, deadline):
        """Returns the rows of the last statement of one request, and its error if it has one."""
        rows, error = [], None
        try:
            while (result := self.result(deadline)) is not None:
                if result.status == pq.ExecStatus.FATAL_ERROR:
                    error = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"closed").decode()
                address, columns = result.pgresult_ptr, range(result.nfields)
                rows = [[value_at(address, r, c) for c in columns] for r in range(result.ntuples)]
        except OperationalError:
            error = error or "closed"
        return rows, error

    def request(self, send, *texts, seconds=ANSWER_SECONDS_MAX):
        try:
            send(*(text.encode() for text in texts))
        except OperationalError:
            raise Failed("closed") from None
        rows, error = self.answer(now() + seconds)
        if error:
            raise Failed(error)
        return rows

    def run(self, sql, seconds=ANSWER_SECONDS_MAX):
        return self.request(self.libpq.send_query, sql, seconds=seconds)

    def execute(self, *calls):
        """Sends prepared statements, each a name and its parameters, as one pipeline."""
        for name, *_ in calls:
            if name not in self.prepared:
                self.request(self.libpq.send_prepare, name, PREPARED[name])
                self.prepared.add(name)
        deadline, answers = now() + ANSWER_SECONDS_MAX, []
        try:
            self.libpq.enter_pipeline_mode()
            for name, *values in calls:
                self.libpq.send_query_prepared(name.encode(), [b"%d" % value for value in values])
            self.libpq.pipeline_sync()
            answers += (self.answer(deadline) for _ in calls)
            # An error at commit comes after every statement has had its answer.
            while (end := self.result(deadline)) is None or end.status != pq.ExecStatus.PIPELINE_SYNC:
                if end is not None:
                    state = end.error_field(pq.DiagnosticField.SQLSTATE) or b"closed"
                    answers.append(([], state.decode()))
                if self.libpq.status != pq.ConnStatus.OK:
                    raise OperationalError
            self.libpq.exit_pipeline_mode()
        except OperationalError:
            answers.append(([], "closed"))
        if error := next((error for _, error in answers if error), None):
            raise Failed(error)
        return [[int(value) for value in row] for rows, _ in answers for row in rows]

    def numbers(self, sql, seconds=ANSWER_SECONDS_MAX):
        return [[int(value) for value in row] for row in self.run(sql, seconds)]


def read(connection, event):
    event["saw"] = connection.numbers(SNAPSHOT)


def commit(connection, event):
    event["name"] = connection.run("SELECT interlock.transaction_id()")[0][0].decode()
    event["sent_commit"] = True
    connection.run("COMMIT")


def write_in_steps(connection, event):
    """Writes versions that the client worked out, so only certification prevents a lost update."""
    connection.run("BEGIN")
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
PREPARED_ACTS = [read_prepared, write_prepared, write_blindly]


class Recorder:
    def __init__(self, urls, file):
        self.urls = dict(enumerate(urls, start=1))
        self.file = file
        self.lock = threading.Lock()
        self.ids = itertools.count(1)
        self.stopping = threading.Event()
        self.unanswered = []

    def note(self, event):
        with self.lock:
            print(json.dumps(event, separators=(",", ":")), file=self.file)

    def client(self, client, home, consistency, acts):
        """Keeps to its home member whatever happens to it. With no home, it moves often."""
        connection = None
        think_seconds = SCHEMA_CHANGE_SECONDS if change_schema in acts else THINK_SECONDS
        settings = PLANNING if read_prepared in acts else []
        while not self.stopping.wait(think_seconds):
            if connection is None or (home is None and random.random() < 0.2):
                member = home or random.choice(list(self.urls))
                try:
                    connection = Connection(self.urls[member], consistency, settings)
                except Failed:
                    connection = None
                    self.stopping.wait(0.05)
                    continue
            event = {"client": client, "member": member, "consistency": consistency}
            if not self.transact(connection, event, random.choice(acts)):
                connection = None

    def transact(self, connection, event, act):
        """Returns whether the connection is still of use."""
        event.update(kind="transaction", id=next(self.ids), connection=connection.serial)
        event["act"] = act.__name__
        event["first"], connection.is_new = connection.is_new, False
        # Half of the writes, and all blind ones, go to three registers, so that those count as hot.
        among = range(3 if act is write_blindly else random.choice([3, REGISTERS]))
        event["keys"] = [] if act in READS else sorted(random.sample(among, random.choice([1, 2])))
        event["began"] = now()
        try:
            act(connection, event)
            event["answer"] = "ok"
        except Failed as failure:
            event["answer"] = str(failure)
        event["ended"] = now()
        self.note(event)

        if event["answer"] not in ("ok", "40001", "40P01"):
            if "name" in event:
                self.unanswered.append(event)
            return False
        try:
            if connection.libpq.transaction_status != pq.TransactionStatus.IDLE:
                connection.run("ROLLBACK")
        except Failed:
            return False
        return True

    def inquirer(self):
        """Asks any member what became of each commit that got no verdict."""
        while not self.stopping.wait(0.05):
            for event in list(self.unanswered):
                try:
                    connection = Connection(random.choice(list(self.urls.values())))
                    rows = connection.run(f"SELECT interlock.outcome('{event['name']}')")
                except Failed:
                    break
                self.note({"kind": "outcome", "id": event["id"], "answer": rows[0][0].decode()})
                self.unanswered.remove(event)

    def read_finally(self, member, deadline):
        event = {"kind": "final", "member": member}
        while "receipts" not in event and now() < deadline:
            try:
                connection = Connection(self.urls[member], "synchronized")
                connection.run("BEGIN")
                event["saw"] = connection.numbers(SNAPSHOT)
                event["receipts"] = connection.numbers(RECEIPTS, SETTLE_SECONDS_MAX)
            except Failed:
                time.sleep(0.2)
        self.note(event)

    def record(self, seconds):
        Connection(self.urls[1]).run(SCHEMA, SETTLE_SECONDS_MAX)
        for url in self.urls.values():
            Connection(url).run(SNAPSHOT, SETTLE_SECONDS_MAX)
        kinds = [(None, "auto", PLAIN_ACTS)] * 3
        kinds += [(None, "auto", PREPARED_ACTS), (None, "auto", [change_schema])]
        for home in self.urls:
            kinds += [(home, "auto", PLAIN_ACTS), (home, "synchronized", PLAIN_ACTS)]
            kinds += [(home, "local", READS), (home, "synchronized", PREPARED_ACTS)]
            kinds += [(home, "auto", [write_blindly])] * 2
        threads = [threading.Thread(target=self.inquirer)] + [
            threading.Thread(target=self.client, args=(client, *kind))
            for client, kind in enumerate(kinds)
        ]
        for thread in threads:
            thread.start()
        print("recording", flush=True)
        self.stopping.wait(seconds)
        self.stopping.set()
        for thread in threads:
            thread.join()
        deadline = now() + SETTLE_SECONDS_MAX
        for member in self.urls:
            self.read_finally(member, deadline)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", required=True, help="one for each member, comma-separated")
    parser.add_argument("--seconds", type=float, help="default: until SIGTERM")
    parser.add_argument("record", type=argparse.FileType("w"))
    arguments = parser.parse_args()
    recorder = Recorder(arguments.urls.split(","), arguments.record)
    signal.signal(signal.SIGTERM, lambda *_: recorder.stopping.set())
    with arguments.record:
        recorder.record(arguments.seconds)


if __name__ == "__main__":
    main()
