"""What the clients do. Each act fills in an event of the record, and judges nothing."""

import contextlib
import itertools
import random
import socket
import threading
import time

from connection import Connection, Failed, now

GATES, GATE_ROWS, SEQUENCES, LEDGER_ROWS, BUNKS = 3, 300, 150, 60_000, 12
TABLE_MODES = [
    "ACCESS SHARE", "ROW SHARE", "ROW EXCLUSIVE", "SHARE UPDATE EXCLUSIVE",
    "SHARE", "SHARE ROW EXCLUSIVE", "EXCLUSIVE", "ACCESS EXCLUSIVE",
]
ROW_MODES = ["KEY SHARE", "SHARE", "NO KEY UPDATE", "UPDATE"]
SCANS = ["bitmapscan", "indexscan", "seqscan"]
# More than a page holds.
SHELF_ROWS = 7
# Longer than a loaded machine explains. What PostgreSQL answers at once is given this long.
PATIENCE_SECONDS = 8

SCHEMA = [
    *(
        f"""CREATE TABLE gate{gate} (id int PRIMARY KEY, n int, pad text);
        INSERT INTO gate{gate} SELECT i, 0, repeat('x', 80) FROM generate_series(0, {GATE_ROWS - 1}) i"""
        for gate in range(GATES)
    ),
    ";".join(f"CREATE SEQUENCE range{number}" for number in range(SEQUENCES)),
    f"""CREATE TABLE numbered (id int PRIMARY KEY, gate int, n int); CREATE INDEX ON numbered (gate, n);
    CREATE TABLE claim (id int PRIMARY KEY, place int UNIQUE DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE bunk (id int PRIMARY KEY, place int UNIQUE DEFERRABLE INITIALLY DEFERRED);
    INSERT INTO bunk SELECT i, i FROM generate_series(1, {BUNKS}) i;
    CREATE TABLE wish (id int PRIMARY KEY, place int UNIQUE DEFERRABLE INITIALLY DEFERRED);
    CREATE TABLE keyless (id int, n int); INSERT INTO keyless VALUES (1, 0);
    CREATE TABLE stock (id int PRIMARY KEY, n int); CREATE INDEX ON stock (n);
    CREATE TABLE doorway (id int PRIMARY KEY);
    CREATE TABLE sale (id int PRIMARY KEY)""",
    """CREATE TABLE shelf (id int PRIMARY KEY, n int DEFAULT 0, pad char(1500) DEFAULT '');
    ALTER TABLE shelf ALTER pad SET STORAGE PLAIN; INSERT INTO shelf VALUES (0)""",
    """CREATE SCHEMA books; CREATE TABLE books.ledger (id int PRIMARY KEY, pad text);
    CREATE INDEX ON books.ledger (pad)""",
    f"INSERT INTO books.ledger SELECT -i, repeat(md5(i::text), 4) FROM generate_series(1, {LEDGER_ROWS}) i",
]
# An event's `row` names one of these, into which it inserts its id.
RECEIPTS = ["sale", "books.ledger", "claim", "doorway"]
TABLES = [*RECEIPTS, "numbered", "bunk", "wish", "keyless", "shelf", "stock", *(f"gate{gate}" for gate in range(GATES))]
MAINTENANCE = ["VACUUM FULL books.ledger", "CLUSTER books.ledger USING ledger_pkey", "REINDEX SCHEMA books"]


class Shared:
    """What the clients of one run have in common."""

    def __init__(self, urls, is_locking, note):
        self.urls, self.is_locking, self.note = urls, is_locking, note
        self.ids = itertools.count(1)
        self.stopping = threading.Event()
        # A lock of the application's, which no member sees.
        self.turn = threading.Lock()
        self.sequence = 0
        # The member that is rewriting a table, if any.
        self.rewriter = None
        # The newest row of `shelf` that is known to have committed. None is ever deleted.
        self.shelved = 0


class Client:
    def __init__(self, shared, home=None):
        self.shared, self.home, self.connections = shared, home, {}

    def connect(self, role="own", member=None, consistency="auto"):
        if role not in self.connections:
            member = member or self.home or random.choice(list(self.shared.urls))
            connection = Connection(self.shared.urls[member], consistency, ["interlock.load_balance=off"])
            connection.member = member
            self.connections[role] = connection
        return self.connections[role]

    def hang_up(self):
        for connection in self.connections.values():
            connection.libpq.finish()
        self.connections = {}

    def work(self, act, pause):
        while not self.shared.stopping.wait(random.uniform(0, 2 * pause)):
            event = {"kind": act.__name__, "id": next(self.shared.ids), "began": now()}
            try:
                act(self, event)
                event["answer"] = "ok"
            except Failed as failure:
                event["answer"] = str(failure)
                event["errors"] = [it.last_error for it in self.connections.values() if it.last_error]
            event["ended"] = now()
            event["members"] = {role: it.member for role, it in self.connections.items()}
            self.shared.note(event)
            if event["answer"] != "ok" or not self.home and random.random() < 0.2:
                self.hang_up()
        self.hang_up()

    def commit(self, connection, event, sql="COMMIT", seconds=3):
        event["committing"] = True
        connection.run(sql, seconds)
        event["committed"] = True

    def sell(self, event):
        event["row"] = "sale"
        self.commit(self.connect(), event, f"INSERT INTO sale VALUES ({event['id']})")

    def book(self, event):
        event["row"] = "books.ledger"
        self.commit(self.connect(), event, f"INSERT INTO books.ledger VALUES ({event['id']}, '{event['id']}')")

    def hold(self, event):
        """Takes a lock, works through another connection, and has a statement show that the lock is still held."""
        own, aide = self.connect(), self.connect("aide", consistency="synchronized")
        event["gate"] = gate = random.randrange(GATES)
        self.take(own, event, f"gate{gate}")
        event["granted"] = now()
        if excludes_its_like(event):
            [[event["number"]]] = aide.numbers(
                f"""INSERT INTO numbered SELECT {event['id']}, {gate}, coalesce(max(n), 0) + 1
                FROM numbered WHERE gate = {gate} RETURNING n"""
            )
        time.sleep(random.uniform(0, 0.04))
        asked = now()
        own.run("SELECT 1")
        event["held"] = asked
        if "read" in event and event["row_mode"].endswith("UPDATE") and random.random() < 0.5:
            event["raised"] = row, n = random.choice(event["read"][:2])
            own.run(f"UPDATE gate{gate} SET n = {n + 1} WHERE id = {row}")
            self.commit(own, event)
        else:
            own.run(random.choice(["COMMIT", "ROLLBACK"]))

    def take(self, own, event, table):
        if random.random() < 0.3:
            event["table_mode"] = random.choice(TABLE_MODES + ["EXCLUSIVE"] * 3)
            own.run(random.choice(["BEGIN", "BEGIN", "BEGIN READ ONLY"]))
            own.run(f"LOCK {table} IN {event['table_mode']} MODE")
            return
        own.run("BEGIN")
        if self.shared.is_locking and random.random() < 0.15:
            event.update(table_mode="ROW EXCLUSIVE", row_mode="NO KEY UPDATE", rows=[0])
            own.run(f"UPDATE {table} SET pad = '{event['id']}' WHERE id = 0")
            return
        # The last two are plain scans, which lock a page at once.
        condition, rows = random.choice([
            ("id = 0", [0]), ("id = 0", [0]), ("id < 9 ORDER BY id", range(9)),
            ("n >= 0", range(GATE_ROWS)), ("n >= 0 AND id <> 0", range(1, GATE_ROWS)),
        ])
        event.update(table_mode="ROW SHARE", row_mode=random.choice(ROW_MODES + ["UPDATE"]), rows=list(rows))
        event["read"] = sorted(own.numbers(f"SELECT id, n FROM {table} WHERE {condition} FOR {event['row_mode']}"))

    def reserve(self, event):
        """Draws a number, and perhaps reserves those that follow, while nobody else uses the sequence."""
        own = self.connect()
        own.run("SELECT 1")
        with self.shared.turn:
            if self.shared.sequence == SEQUENCES:
                return
            event["sequence"] = name = f"range{self.shared.sequence}"
            try:
                self.draw(own, event, name)
            except Failed as failure:
                # A statement without an answer may yet run, out of turn.
                self.shared.sequence += str(failure) != "40001"
                raise

    def draw(self, own, event, name):
        more, way = random.randint(1, 40), random.choice(["draw", "draw", "statement", "block", "apart"])
        event["way"] = way
        if way == "statement":
            [[last]] = own.numbers(f"SELECT setval('{name}', nextval('{name}') + {more})")
            event["range"] = last - more, last
            return
        if way == "block":
            own.run("BEGIN")
        [[first]] = own.numbers(f"SELECT nextval('{name}')")
        event["range"] = first, first
        if way != "draw":
            own.run(f"SELECT setval('{name}', {first + more})")
            if way == "block":
                own.run("COMMIT")
            event["range"] = first, first + more

    def claim(self, event):
        """All want the same place. Some pass through another's on the way, which is allowed until the commit."""
        own, place = self.connect(), int(now() * 4) % 10**9
        event.update(row="claim", place=place)
        own.run("BEGIN")
        detour = random.choice([0, 0, 1, 4])
        own.run(f"INSERT INTO claim VALUES ({event['id']}, {place - detour})")
        time.sleep(random.uniform(0, 0.05))
        if detour:
            own.run(f"UPDATE claim SET place = {place} WHERE id = {event['id']}")
        if random.random() < 0.3:
            own.run("SET CONSTRAINTS ALL IMMEDIATE")
        self.commit(own, event)

    def swap(self, event):
        own = self.connect()
        own.run("BEGIN")
        pair = tuple(random.sample(range(1, BUNKS + 1), 2))
        (a, place_a), (b, place_b) = own.numbers(f"SELECT * FROM bunk WHERE id IN {pair} ORDER BY id FOR UPDATE")
        own.run(f"UPDATE bunk SET place = {place_b} WHERE id = {a}")
        own.run(f"UPDATE bunk SET place = {place_a} WHERE id = {b}")
        own.run("COMMIT")
        event["places"] = sorted(place for [place] in own.numbers("SELECT place FROM bunk"))

    def restock(self, event):
        """All upsert the same new row twice, and the second time its key is checked again."""
        own = self.connect()
        sql = f"INSERT INTO stock VALUES ({int(now() * 4) % 10**9}, 1) ON CONFLICT (id) DO UPDATE SET n = stock.n + 1"
        own.run(f"BEGIN ISOLATION LEVEL {random.choice(['REPEATABLE READ', 'READ COMMITTED'])}; {sql}")
        time.sleep(random.uniform(0, 0.1))
        own.run(sql)
        own.run("COMMIT")

    def at_once(self, event, connection, sql):
        """Sends what PostgreSQL would answer without waiting for anybody."""
        event["at_once"] = sql
        connection.run(sql, PATIENCE_SECONDS)
        event["answered"] = True

    def wish_twice(self, event):
        first, second = self.connect(), self.connect("second")
        first.run(f"BEGIN; INSERT INTO wish VALUES ({event['id']}, {event['id']})")
        self.at_once(event, second, f"BEGIN; INSERT INTO wish VALUES (-{event['id']}, {event['id']})")
        first.run("ROLLBACK")
        second.run("COMMIT")

    def share_key(self, event):
        first, second = self.connect(), self.connect("second")
        first.run("BEGIN; UPDATE keyless SET n = n + 1")
        self.at_once(event, second, "SELECT FROM keyless FOR KEY SHARE NOWAIT")
        first.run("ROLLBACK")

    def abandon(self, event):
        """A client leaves while its LOCK waits. It holds others up only while it waits for one who came after it."""
        first, second = self.connect(), self.connect("second")
        leaver, late = self.connect("leaver", first.member), self.connect("late", first.member)
        first.run(f"BEGIN; INSERT INTO doorway VALUES (-{event['id']})")
        for connection, sql in (leaver, "LOCK doorway"), (late, "SELECT FROM doorway"):
            with contextlib.suppress(Failed):
                connection.run(f"BEGIN; {sql}", 0.3)
        first.run("ROLLBACK")
        time.sleep(0.3)
        self.leave("leaver", event)
        # A writer may lose to the lock until the member has noticed.
        deadline = now() + PATIENCE_SECONDS
        while not event.get("answered"):
            try:
                self.at_once(event, second, f"INSERT INTO doorway VALUES ({event['id']})")
            except Failed as failure:
                if str(failure) != "40001" or now() > deadline:
                    raise
        self.connections.pop("late").libpq.finish()

    def grow(self, event):
        """Keeps others waiting for the table, fills its last page, and so moves the row that they seek to a new one."""
        own, last = self.connect(consistency="synchronized"), event["id"] * SHELF_ROWS
        own.run(f"BEGIN; LOCK shelf IN {random.choice(['EXCLUSIVE', 'EXCLUSIVE', 'SHARE ROW EXCLUSIVE', 'ACCESS EXCLUSIVE'])} MODE")
        time.sleep(random.uniform(0.05, 0.2))
        own.run(f"INSERT INTO shelf SELECT generate_series({last - SHELF_ROWS + 1}, {last})")
        own.run(f"UPDATE shelf SET n = n + 1 WHERE id = {self.shared.shelved}")
        own.run("COMMIT")
        self.shared.shelved = last

    def seek(self, event):
        own = self.connect(consistency="synchronized")
        event["scan"] = scan = random.choice([*SCANS, "bitmapscan", "bitmapscan"])
        own.run(";".join(f"SET enable_{it} = {it == scan}" for it in SCANS))
        event["sought"] = row = self.shared.shelved
        event["statement"] = sql = random.choice([
            f"SELECT id FROM shelf WHERE id = {row}", f"SELECT id FROM shelf WHERE id = {row} FOR {random.choice(ROW_MODES)}",
            f"UPDATE shelf SET n = n + 1 WHERE id = {row} RETURNING id", f"DELETE FROM shelf WHERE id = {row} RETURNING id",
        ])
        event["in_block"] = "DELETE" in sql or random.random() < 0.5
        if event["in_block"]:
            own.run("BEGIN")
        event["found"] = [id for [id] in own.numbers(sql)]
        if event["in_block"]:
            own.run("ROLLBACK")

    def vanish(self, event):
        own, gate = self.connect(), random.randrange(GATES)
        event["row"] = "sale"
        own.run(f"BEGIN; INSERT INTO sale VALUES ({event['id']})")
        lock = random.choice([f"LOCK gate{gate}", f"SELECT FROM gate{gate} FOR UPDATE"])
        with contextlib.suppress(Failed):
            own.run(lock + random.choice(["", "; SELECT pg_sleep(0.2)"]), random.uniform(0, 0.1))
        self.leave("own", event)

    def leave(self, role, event):
        libpq = self.connections.pop(role).libpq
        event["says_goodbye"] = random.random() < 0.6
        if not event["says_goodbye"]:
            with contextlib.suppress(Exception), socket.fromfd(libpq.socket, socket.AF_INET, socket.SOCK_STREAM) as it:
                it.shutdown(socket.SHUT_RDWR)
        libpq.finish()

    def maintain(self, event):
        own = self.connect()
        event["sql"] = random.choice(MAINTENANCE)
        self.shared.rewriter = None if "REINDEX" in event["sql"] else own.member
        try:
            own.run(event["sql"], 60)
        finally:
            self.shared.rewriter = None


def excludes_its_like(event):
    """Any two such holders of one gate conflict."""
    has_first_row = event.get("row_mode", "").endswith("UPDATE") and 0 in event["rows"]
    return has_first_row or event["table_mode"] in ("EXCLUSIVE", "ACCESS EXCLUSIVE")


# Each act that roams, how many clients do it, and their mean pause in seconds.
ROAMING = [
    (Client.hold, 8, 0.08), (Client.reserve, 4, 0.08), (Client.claim, 4, 0.1), (Client.swap, 2, 0.1),
    (Client.wish_twice, 1, 0.5), (Client.share_key, 1, 0.5), (Client.abandon, 1, 1),
    (Client.vanish, 1, 0.7), (Client.maintain, 1, 1.5), (Client.book, 3, 0.05),
    (Client.grow, 1, 0.3), (Client.seek, 3, 0.1), (Client.restock, 3, 0.1),
]
