#!/usr/bin/python3
"""Runs clients against a group, and writes down all that they send and get. It judges nothing.

The data is a few registers, each with a version. A write raises one or two of them by one, and
leaves a receipt for each. Every transaction reads all registers, so every snapshot is on record.
"""

import argparse
import itertools
import json
import random
import select
import signal
import threading
import time

from psycopg import OperationalError, pq

REGISTERS = 24
# A frozen member closes no socket, so a client gives up on it after this long.
ANSWER_SECONDS_MAX = 3
# How long the members have, once the clients have stopped, to serve again.
SETTLE_SECONDS_MAX = 120
# Between one client's transactions, so that the recorder leaves the machine to the group.
THINK_SECONDS = 0.01

SCHEMA = f"""
    DROP SCHEMA IF EXISTS audit CASCADE;
    CREATE SCHEMA audit;
    CREATE TABLE audit.register (key int PRIMARY KEY, version int NOT NULL, writer int NOT NULL);
    CREATE TABLE audit.receipt (writer int, key int, version int, PRIMARY KEY (writer, key));
    INSERT INTO audit.register SELECT key, 0, 0 FROM generate_series(0, {REGISTERS - 1}) key"""
SNAPSHOT = "SELECT version, writer FROM audit.register ORDER BY key"
RECEIPTS = "SELECT writer, key, version FROM audit.receipt ORDER BY 1, 2"

EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never goes back."""
    return EPOCH + time.monotonic()


class Failed(Exception):
    """Holds a SQLSTATE, or `closed`, `silent` or `refused` if the server sent none."""


class Connection:
    serials = itertools.count(1)

    def __init__(self, url, consistency="auto"):
        options = "connect_timeout=2&options=-c%20client_min_messages%3Derror"
        if consistency != "auto":
            options += f"%20-c%20interlock.consistency%3D{consistency}"
        self.libpq = pq.PGconn.connect(f"{url}{'&' if '?' in url else '?'}{options}".encode())
        if self.libpq.status != pq.ConnStatus.OK:
            raise Failed("refused")
        self.serial = next(self.serials)
        self.is_new = True

    def run(self, sql, seconds=ANSWER_SECONDS_MAX):
        """Returns the rows of the last statement."""
        deadline, rows, error = now() + seconds, [], None
        try:
            self.libpq.send_query(sql.encode())
            while True:
                while self.libpq.is_busy():
                    if not select.select([self.libpq.socket], [], [], max(0, deadline - now()))[0]:
                        raise Failed("silent")
                    self.libpq.consume_input()
                result = self.libpq.get_result()
                if result is None:
                    break
                if result.status == pq.ExecStatus.FATAL_ERROR:
                    error = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"closed").decode()
                columns = range(result.nfields)
                rows = [[result.get_value(r, c) for c in columns] for r in range(result.ntuples)]
        except OperationalError:
            error = error or "closed"
        if error:
            raise Failed(error)
        return rows

    def numbers(self, sql, seconds=ANSWER_SECONDS_MAX):
        return [[int(value) for value in row] for row in self.run(sql, seconds)]


def read(connection, event):
    event["saw"] = connection.numbers(SNAPSHOT)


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
    event["name"] = connection.run("SELECT interlock.transaction_id()")[0][0].decode()
    event["sent_commit"] = True
    connection.run("COMMIT")


def write_at_once(connection, event):
    """One statement, which the group may run again, or together with others."""
    event["sent_commit"] = True
    event["saw"] = connection.numbers(f"""
        WITH raised AS (
            UPDATE audit.register SET version = version + 1, writer = {event["id"]}
            WHERE key IN ({", ".join(map(str, event["keys"]))}) RETURNING writer, key, version
        ), noted AS (INSERT INTO audit.receipt TABLE raised)
        {SNAPSHOT}""")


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

    def client(self, client, home, consistency):
        """Keeps to its home member whatever happens to it. With no home, it moves often."""
        connection = None
        while not self.stopping.wait(THINK_SECONDS):
            if connection is None or (home is None and random.random() < 0.2):
                member = home or random.choice(list(self.urls))
                try:
                    connection = Connection(self.urls[member], consistency)
                except Failed:
                    connection = None
                    self.stopping.wait(0.05)
                    continue
            event = {"client": client, "member": member, "consistency": consistency}
            if not self.transact(connection, event):
                connection = None

    def transact(self, connection, event):
        """Returns whether the connection is still of use."""
        acts = [read] if event["consistency"] == "local" else [read, write_in_steps, write_at_once]
        act = random.choice(acts)
        event.update(kind="transaction", id=next(self.ids), connection=connection.serial)
        event["first"], connection.is_new = connection.is_new, False
        # Half of the writes go to three registers, so that those count as hot.
        among = range(random.choice([3, REGISTERS]))
        event["keys"] = [] if act is read else sorted(random.sample(among, random.choice([1, 2])))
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
        kinds = list(itertools.product(self.urls, ["auto", "synchronized", "local"]))
        kinds += [(None, "auto")] * 3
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
