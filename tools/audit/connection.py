"""A connection on plain libpq, which gives up on a silent member."""

import contextlib
import ctypes
import itertools
import random
import select
import threading
import time
from urllib.parse import quote

from psycopg import OperationalError, pq

# A frozen member closes no socket, so a client gives up on it after this long.
ANSWER_SECONDS_MAX = 3

# How a connection sends statements: as a Query; as Parse, Bind, Execute and Sync; or with a Flush
# in place of that Sync, which follows once the answers are in.
PROTOCOLS = SIMPLE, EXTENDED, LATE_SYNC = "simple", "extended", "late_sync"
SYNC_DELAY_SECONDS_MAX = 0.03

# psycopg lets other threads run at every value, which made reading the registers take 100 ms.
value_at = ctypes.PyDLL("libpq.so.5").PQgetvalue
value_at.argtypes, value_at.restype = [ctypes.c_void_p, ctypes.c_int, ctypes.c_int], ctypes.c_char_p

EPOCH = time.time() - time.monotonic()


def now():
    """Unix time that never goes back."""
    return EPOCH + time.monotonic()


def as_numbers(rows):
    return [[int(value) for value in row] for row in rows]


class Failed(Exception):
    """Holds a SQLSTATE, or `closed`, `silent` or `refused` if the server sent none."""


class Connection:
    serials = itertools.count(1)

    def __init__(self, url, consistency="auto", settings=(), statements=None, protocol=SIMPLE):
        options = "connect_timeout=2&options=-c%20client_min_messages%3Derror"
        if consistency != "auto":
            options += f"%20-c%20interlock.consistency%3D{consistency}"
        options += "".join(quote(f" -c {setting}") for setting in settings)
        self.libpq = pq.PGconn.connect(f"{url}{'&' if '?' in url else '?'}{options}".encode())
        if self.libpq.status != pq.ConnStatus.OK:
            raise Failed("refused")
        self.serial = next(self.serials)
        self.is_new = True
        self.statements = statements
        self.prepared = set()
        self.protocol = protocol
        # The SQLSTATE and the message of the last error, and the count in the last command tag.
        self.error = self.last_error = self.row_count = None
        self.was_told_commit = False
        # Whether a Flush has brought the results of the last request.
        self.was_shown_result = False
        # What its client will try again on this connection.
        self.unfinished = None
        # It may hold a session's lock, and must be closed.
        self.is_spent = False

    def result(self, deadline):
        while self.libpq.is_busy():
            if not select.select([self.libpq.socket], [], [], max(0, deadline - now()))[0]:
                raise Failed("silent")
            self.libpq.consume_input()
        return self.libpq.get_result()

    def note_error(self, result):
        """The server's last error is the outcome, as it is for drivers. libpq's own have no SQLSTATE."""
        state = result.error_field(pq.DiagnosticField.SQLSTATE)
        if state or not self.error:
            self.error, self.last_error = (state or b"closed").decode(), result.error_message.decode()

    def answer(self, deadline):
        """Returns the rows of the last statement of one request."""
        rows = []
        while (result := self.result(deadline)) is not None:
            if result.status == pq.ExecStatus.FATAL_ERROR:
                self.note_error(result)
            elif result.command_status == b"COMMIT":
                self.was_told_commit = True
            self.row_count = result.command_tuples
            address, columns = result.pgresult_ptr, range(result.nfields)
            rows = [[value_at(address, r, c) for c in columns] for r in range(result.ntuples)]
        return rows

    @contextlib.contextmanager
    def outcome(self):
        """Raises the outcome of the messages that are exchanged within, if it is an error."""
        self.error, self.was_shown_result = None, False
        try:
            yield
        except OperationalError:
            self.error = self.error or "closed"
        if self.error:
            raise Failed(self.error)

    def request(self, send, *arguments, seconds=ANSWER_SECONDS_MAX):
        with self.outcome():
            send(*arguments)
            return self.answer(now() + seconds)

    def synchronize(self, deadline):
        """Reads up to ReadyForQuery. An error at commit comes after every statement's answer."""
        while (end := self.result(deadline)) is None or end.status != pq.ExecStatus.PIPELINE_SYNC:
            if end is not None:
                self.note_error(end)
            if self.libpq.status != pq.ConnStatus.OK:
                raise OperationalError
        self.libpq.exit_pipeline_mode()

    def pipeline(self, statements, seconds=ANSWER_SECONDS_MAX, stays_open=False):
        """Sends texts, or prepared statements' names with parameters. Returns the rows of each.

        One that stays open ends in a Flush, and leaves its Sync to the next, unless it fails.
        """
        flushes = stays_open or self.protocol == LATE_SYNC
        deadline = now() + seconds
        with self.outcome():
            self.libpq.enter_pipeline_mode()
            for statement in statements:
                if isinstance(statement, str):
                    self.libpq.send_query_params(statement.encode(), None)
                else:
                    name, *values = statement
                    self.libpq.send_query_prepared(name.encode(), [b"%d" % value for value in values])
            if flushes:
                self.libpq.send_flush_request()
                self.libpq.flush()
            else:
                self.libpq.pipeline_sync()
            answers = [self.answer(deadline) for _ in statements]
            self.was_shown_result = flushes and not self.error
            if stays_open and not self.error:
                return answers
            if flushes:
                # Only a commit's Sync is held back for long, or locks would be held for longer.
                delay = random.uniform(0, SYNC_DELAY_SECONDS_MAX) * (statements[-1] == "COMMIT")
                time.sleep(delay)
                deadline += delay
                self.libpq.pipeline_sync()
            self.synchronize(deadline)
            return answers

    def run(self, sql, seconds=ANSWER_SECONDS_MAX):
        """Returns the last statement's rows. Several statements must be within a transaction block."""
        if self.protocol == SIMPLE:
            return self.request(self.libpq.send_query, sql.encode(), seconds=seconds)
        statements = [statement.strip() for statement in sql.split(";")]
        if self.protocol == LATE_SYNC:
            return self.pipeline(statements, seconds)[-1]
        send = self.libpq.send_query_params
        return [self.request(send, text.encode(), None, seconds=seconds) for text in statements][-1]

    def execute(self, *calls):
        """Sends prepared statements, each a name and its parameters, as one pipeline."""
        for name, *_ in calls:
            if name not in self.prepared:
                self.request(self.libpq.send_prepare, name.encode(), self.statements[name].encode())
                self.prepared.add(name)
        return [row for rows in self.pipeline(calls) for row in as_numbers(rows)]

    def cancel_after(self, seconds):
        """The request may arrive at any later time, so the connection is of no use afterwards."""
        handle = self.libpq.get_cancel()

        def cancel():
            with contextlib.suppress(OperationalError):
                handle.cancel()

        threading.Timer(seconds, cancel).start()

    def numbers(self, sql, seconds=ANSWER_SECONDS_MAX):
        return as_numbers(self.run(sql, seconds))
