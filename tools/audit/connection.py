"""A connection on plain libpq, which gives up on a silent member."""

import ctypes
import itertools
import select
import time
from urllib.parse import quote

from psycopg import OperationalError, pq

# A frozen member closes no socket, so a client gives up on it after this long.
ANSWER_SECONDS_MAX = 3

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

    def __init__(self, url, consistency="auto", settings=(), statements=None):
        """With the consistency "default" it asks for nothing, and so is in the default mode."""
        common = ["client_min_messages=error"]
        if consistency != "default":
            # With locking on, interlock.optimistic has no effect.
            common += ["interlock.optimistic=on", f"interlock.consistency={consistency}"]
        options = "connect_timeout=2&options=" + quote(" ".join(f"-c {it}" for it in [*common, *settings]))
        self.libpq = pq.PGconn.connect(f"{url}{'&' if '?' in url else '?'}{options}".encode())
        if self.libpq.status != pq.ConnStatus.OK:
            raise Failed("refused")
        self.serial = next(self.serials)
        self.is_new = True
        self.statements = statements
        self.prepared = set()
        self.last_error = None
        self.has_failed_at_commit = False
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

    def answer(self, deadline):
        """Returns the rows of the last statement of one request, and its error if it has one."""
        rows, error = [], None
        try:
            while (result := self.result(deadline)) is not None:
                if result.status == pq.ExecStatus.FATAL_ERROR:
                    error = (result.error_field(pq.DiagnosticField.SQLSTATE) or b"closed").decode()
                    self.last_error = result.error_message.decode()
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
            self.has_failed_at_commit = texts == ("COMMIT",)
            raise Failed(error)
        return rows

    def run(self, sql, seconds=ANSWER_SECONDS_MAX):
        return self.request(self.libpq.send_query, sql, seconds=seconds)

    def execute(self, *calls):
        """Sends prepared statements, each a name and its parameters, as one pipeline."""
        for name, *_ in calls:
            if name not in self.prepared:
                self.request(self.libpq.send_prepare, name, self.statements[name])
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
