#!/usr/bin/python3
"""Runs clients against a group, and writes down all that they send and get. It judges nothing.

What the clients do is in registers.py, jobs.py, seats.py and locks.py.
"""

import argparse
import itertools
import json
import random
import signal
import threading
import time
from urllib.parse import urlsplit

from psycopg import pq

import jobs
import locks
import seats
from connection import Connection, Failed, now
from registers import (
    IN_PLACE_ACTS, PLAIN_ACTS, PLANNING, PREPARED, PREPARED_ACTS, READS, RECEIPTS, REGISTERS, SCHEMA,
    SNAPSHOT, change_schema, read_prepared, write_blindly, write_in_procedure,
)

# How long the members have, once the clients have stopped, to serve again.
SETTLE_SECONDS_MAX = 120
# Between one client's transactions, so that the recorder leaves the machine to the group.
THINK_SECONDS = 0.01
THINK_SECONDS_BEFORE = {
    # Long enough for a backend to run each statement many times between two schema changes.
    change_schema: 1,
    write_in_procedure: 0.05,
    jobs.rewrite: 0.5,
    jobs.nudge: 0.4,
    jobs.survey: 0.1,
    seats.book: 0.03,
    locks.hold_advisory: 0.05,
    locks.look_again: 0.1,
    seats.book_apart: seats.BERTH_SECONDS,
}
# Asking for a job's outcome aborts it, which would hide a group that never does so by itself,
# and a deadlock through a schema change.
PATIENCE_SECONDS = 20
# A digest of each table's rows and columns.
DIGESTS = " UNION ALL ".join(
    f"""SELECT '{table}', md5(string_agg(md5(to_jsonb(t)::text), '' ORDER BY id))
        FROM audit.{table} t"""
    for table in [*jobs.ROWS, *seats.TABLES]
)
# Clients that list every member, and let the group move them.
CROWD_SIZE = 24
# With locking on, these keep the default level. All others rely on one snapshot, and ask for that.
READ_COMMITTED_ACTS = {
    write_blindly, *seats.ACTS, seats.book_apart, *locks.ACTS, locks.look_again, locks.crowd_in,
}
# Without locking, each member has a client in the default mode for each of these lists.
DEFAULT_MODE_ACTS = [
    PLAIN_ACTS + PREPARED_ACTS, IN_PLACE_ACTS, [jobs.nudge], seats.ACTS, locks.ACTS, [locks.look_again],
]


class Recorder:
    def __init__(self, urls, file, is_locking):
        self.urls = dict(enumerate(urls, start=1))
        self.is_locking = is_locking
        addresses = [urlsplit(url).netloc.rpartition("@")[2] for url in urls]
        self.url_of_all = urls[0].replace(addresses[0], ",".join(addresses))
        self.member_at = {address: member for member, address in enumerate(addresses, start=1)}
        self.file = file
        self.lock = threading.Lock()
        self.ids = itertools.count(1)
        self.stopping = threading.Event()
        # Transactions to ask about, each with the earliest time to do so.
        self.inquiries = []
        # Transactions to ask about at the end, whether they had an answer or not.
        self.named = []

    def note(self, event):
        with self.lock:
            print(json.dumps(event, separators=(",", ":")), file=self.file)

    def client(self, client, home, consistency, acts):
        """Keeps to its home member whatever happens to it. With no home, it moves often."""
        connection = None
        think_seconds = THINK_SECONDS_BEFORE.get(acts[0], THINK_SECONDS)
        settings = PLANNING if read_prepared in acts else []
        if self.is_locking and not READ_COMMITTED_ACTS.issuperset(acts):
            settings = [*settings, r"default_transaction_isolation=repeatable\ read"]
        while not self.stopping.wait(think_seconds):
            if connection is None or (home is None and random.random() < 0.2):
                member = home or random.choice(list(self.urls))
                try:
                    connection = Connection(self.urls[member], consistency, settings, PREPARED)
                except Failed:
                    connection = None
                    self.stopping.wait(0.05)
                    continue
            event = {"client": client, "member": member, "consistency": consistency}
            if not self.transact(connection, event, random.choice(acts)):
                connection = None

    def movable_client(self, client):
        """Stays wherever its driver connects, until the connection is of no use."""
        settings = [f"interlock.load_balance={'auto' if client % 3 else 'on'}"]
        while not self.stopping.wait(0.05):
            try:
                connection = Connection(self.url_of_all, settings=settings)
            except Failed:
                continue
            member = self.member_at[f"{connection.libpq.host.decode()}:{connection.libpq.port.decode()}"]
            event = {"client": client, "member": member, "consistency": "auto"}
            while not self.stopping.is_set() and self.transact(connection, {**event}, locks.crowd_in):
                pass

    def transact(self, connection, event, act):
        """Returns whether the connection is still of use."""
        event.update(kind="transaction", id=next(self.ids), connection=connection.serial)
        event["act"] = act.__name__
        event["first"], connection.is_new = connection.is_new, False
        # Half of the writes, and all blind ones, go to three registers, so that those count as hot.
        among = range(3 if act is write_blindly else random.choice([3, REGISTERS]))
        event["keys"] = [] if act in READS else sorted(random.sample(among, random.choice([1, 2])))
        connection.last_error, connection.has_failed_at_commit = None, False
        event["began"] = now()
        # Some are asked about while they commit.
        is_watched = act in jobs.WRITES and random.random() < 0.1
        if is_watched:
            self.inquiries.append((now(), event))
        try:
            act(connection, event)
            event["answer"] = "ok"
        except Failed as failure:
            event["answer"] = str(failure)
            at_commit = event["at_commit"] = connection.has_failed_at_commit
            if at_commit or act in (seats.book_apart, *locks.ACTS) or event["answer"] != "40001":
                event["error"] = connection.last_error
        event["ended"] = now()
        self.note(event)

        if act in jobs.WRITES and "name" in event:
            self.named.append(event)
        if event["answer"] not in ("ok", "40001", "40P01", "23P01"):
            if "name" in event and not is_watched:
                is_patient = act is change_schema or act is jobs.rewrite and random.random() < 0.8
                self.inquiries.append((now() + is_patient * PATIENCE_SECONDS, event))
            return False
        try:
            if connection.libpq.transaction_status != pq.TransactionStatus.IDLE:
                connection.run("ROLLBACK")
        except Failed:
            return False
        return not connection.is_spent

    def ask(self, connection, event):
        rows = connection.run(f"SELECT interlock.outcome('{event['name']}')")
        self.note({"kind": "outcome", "id": event["id"], "answer": rows[0][0].decode()})

    def inquirer(self):
        """Asks any member what became of each commit that got no verdict, or has none yet."""
        while not self.stopping.wait(0.05):
            for due, event in list(self.inquiries):
                if "name" in event and due < now():
                    try:
                        self.ask(Connection(random.choice(list(self.urls.values()))), event)
                    except Failed:
                        break
                elif "name" in event or "ended" not in event:
                    continue
                self.inquiries.remove((due, event))

    def ask_finally(self, member, deadline):
        """Asks about this member's share of the last thousand."""
        events = self.named[-1000:][member - 1 :: len(self.urls)]
        while events and now() < deadline:
            try:
                connection = Connection(self.urls[member])
                while events:
                    self.ask(connection, events[-1])
                    events.pop()
            except Failed:
                time.sleep(0.2)

    def read_finally(self, member, deadline):
        event = {"kind": "final", "member": member}
        while "receipts" not in event and now() < deadline:
            try:
                connection = Connection(self.urls[member], "synchronized")
                connection.run("BEGIN")
                event["saw"] = connection.numbers(SNAPSHOT)
                event["digests"] = {
                    table.decode(): digest.decode()
                    for table, digest in connection.run(DIGESTS, SETTLE_SECONDS_MAX)
                }
                event["surveys"] = [jobs.look(connection, table) for table in jobs.ROWS]
                event["bookings"] = connection.numbers(seats.BOOKINGS, SETTLE_SECONDS_MAX)
                event["entries"] = connection.numbers(locks.ENTRIES, SETTLE_SECONDS_MAX)
                event["receipts"] = connection.numbers(RECEIPTS, SETTLE_SECONDS_MAX)
            except Failed:
                time.sleep(0.2)
        self.note(event)

    def count_locks(self, deadline):
        """Waits for the locks of the clients, who have all gone, to be released."""
        event = {"kind": "locks", "held": None}
        while event["held"] != 0 and now() < deadline:
            try:
                [[event["held"]]] = Connection(self.urls[1]).numbers(locks.HELD)
            except Failed:
                pass
            time.sleep(0.2)
        self.note(event)

    def record(self, seconds):
        if self.is_locking:
            connection = Connection(self.urls[1])
            sql = f'ALTER DATABASE "{connection.libpq.db.decode()}" SET interlock.locking = on'
            connection.run(sql, SETTLE_SECONDS_MAX)
        for schema in SCHEMA, jobs.schema(), seats.SCHEMA, locks.SCHEMA:
            Connection(self.urls[1]).run(schema, SETTLE_SECONDS_MAX)
        for url in self.urls.values():
            Connection(url).run(SNAPSHOT, SETTLE_SECONDS_MAX)
        kinds = [(None, "auto", PLAIN_ACTS)] * 3
        kinds += [(None, "auto", PREPARED_ACTS), (None, "auto", [change_schema])]
        for home in self.urls:
            kinds += [(home, "auto", PLAIN_ACTS), (home, "synchronized", PLAIN_ACTS)]
            kinds += [(home, "local", READS), (home, "synchronized", PREPARED_ACTS)]
            kinds += [(home, "auto", [write_blindly])] * 2
        for home in self.urls:
            kinds += [(home, "auto", [jobs.rewrite]), (home, "auto", [jobs.nudge])]
            kinds += [(home, "local", [jobs.survey]), (home, "auto", IN_PLACE_ACTS)]
            kinds += [(home, "auto", seats.ACTS), (home, "auto", [seats.book_apart])]
        for home in self.urls:
            kinds += [(home, "auto", locks.ACTS)] * 2
            kinds += [(home, "auto", [locks.look_again])] * self.is_locking
        if not self.is_locking:
            kinds += [(None, "default", acts) for acts in (PLAIN_ACTS, [change_schema], [jobs.rewrite])]
            kinds += [(home, "default", acts) for home in self.urls for acts in DEFAULT_MODE_ACTS]
        threads = [threading.Thread(target=self.inquirer)] + [
            threading.Thread(target=self.client, args=(client, *kind))
            for client, kind in enumerate(kinds)
        ]
        threads += [
            threading.Thread(target=self.movable_client, args=(len(kinds) + client,))
            for client in range(CROWD_SIZE)
        ]
        for thread in threads:
            thread.start()
        print("recording", flush=True)
        self.stopping.wait(seconds)
        self.stopping.set()
        for thread in threads:
            thread.join()
        deadline = now() + SETTLE_SECONDS_MAX
        # A job whose client hung up may still be under way, until somebody asks about it.
        for member in self.urls:
            self.ask_finally(member, deadline)
        for member in self.urls:
            self.read_finally(member, deadline)
        self.count_locks(now() + 10)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--urls", required=True, help="one for each member, comma-separated")
    parser.add_argument("--seconds", type=float, help="default: until SIGTERM")
    parser.add_argument(
        "--huge-rows", type=int, default=jobs.ROWS["huge"], help="the size of the largest job"
    )
    parser.add_argument("--locking", action="store_true", help="turn interlock.locking on")
    parser.add_argument("record", type=argparse.FileType("w"))
    arguments = parser.parse_args()
    jobs.ROWS["huge"] = arguments.huge_rows
    recorder = Recorder(arguments.urls.split(","), arguments.record, arguments.locking)
    signal.signal(signal.SIGTERM, lambda *_: recorder.stopping.set())
    with arguments.record:
        recorder.record(arguments.seconds)


if __name__ == "__main__":
    main()
