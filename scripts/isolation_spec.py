"""Runs one of PostgreSQL's isolation specs on one server and on a group. See isolation-specs.

    isolation_spec.py SPEC REPORT SERVER_URL MEMBER_URL...

PostgreSQL's own tester asks its one server which sessions are blocked. Here the server goes first,
and notes which steps had ended when each was sent. The group is then given the same schedule. A
permutation ends the same if every step gives the same rows or SQLSTATE, and the tables end up equal.
"""

import collections
import pathlib
import re
import select
import sys
import time

import psycopg
from psycopg.pq import DiagnosticField, ExecStatus

BLOCKED_SECONDS = 0.15  # How long the group gets to reach a lock at which the server waited.
SLOW_SECONDS = 5  # After this, a step that the server finished is taken to wait on the group.
HUNG_SECONDS = 30  # No spec waits this long for a timeout or a deadlock.
HANGS_MAX = 2  # Then the rest of the spec is not tried.

TOKEN = re.compile(r'#[^\n]*|\{[^}]*\}|"[^"]*"|\([^)]*\)|[\w$]+')
KEYWORDS = ("setup", "teardown", "session", "step", "permutation")

# A table of process ids or OIDs differs between any two servers.
TABLES = """SELECT c.oid::regclass::text FROM pg_class c JOIN pg_namespace n ON n.oid = relnamespace
    WHERE relkind = 'r' AND relname !~ '_[op]id$' AND nspname !~ '^(pg_|information_schema$|interlock$)' ORDER BY 1"""

# Removes what a permutation leaves behind if it hangs, or if its teardown fails.
CLEAN = """DO $$ DECLARE name text; BEGIN
    FOR name IN SELECT nspname FROM pg_namespace WHERE nspname !~ '^(pg_|information_schema$|interlock$)' LOOP
        EXECUTE format('DROP SCHEMA %I CASCADE', name);
    END LOOP;
    FOR name IN SELECT rolname FROM pg_roles WHERE rolname ~ '^regress_' LOOP
        EXECUTE format('DROP OWNED BY %I; DROP ROLE %1$I', name);
    END LOOP;
    CREATE SCHEMA public; GRANT USAGE ON SCHEMA public TO PUBLIC; END $$"""

Step = collections.namedtuple("Step", "name session sql")


class Spec:
    """Session 0 is the one that sets up and tears down."""

    def __init__(self, path):
        self.name = path.stem
        self.sessions, self.setups, self.teardowns = ["control"], [[]], [[]]
        steps, self.permutations, keyword = {}, [], None
        # What a marker in parentheses delays is only the report of a step.
        tokens = (token for token in TOKEN.findall(path.read_text()) if token[0] not in "#(")
        for token in tokens:
            if token in KEYWORDS:
                keyword = token
                if keyword == "permutation":
                    self.permutations.append([])
            elif keyword == "session":
                self.sessions.append(token.strip('"')), self.setups.append([]), self.teardowns.append([])
            elif keyword == "step":
                name = token.strip('"')
                steps[name] = Step(name, len(self.sessions) - 1, next(tokens)[1:-1].strip())
            elif keyword == "permutation":
                self.permutations[-1].append(steps[token.strip('"')])
            else:
                (self.setups if keyword == "setup" else self.teardowns)[-1].append(token[1:-1])
        if not self.permutations:
            numbers = range(1, len(self.sessions))
            self.permutations = list(interleavings([[s for s in steps.values() if s.session == n] for n in numbers]))

    def is_serializable(self, permutation):
        texts = [step.sql for step in permutation] + sum(self.setups, [])
        return any("serializable" in text.lower() for text in texts)


def interleavings(queues):
    if not any(queues):
        yield []
    for number, queue in enumerate(queues):
        if queue:
            for rest in interleavings(queues[:number] + [queue[1:]] + queues[number + 1:]):
                yield [queue[0]] + rest


class Hang(Exception):
    pass


class Session:
    def __init__(self, url, name):
        self.connection = psycopg.connect(url, autocommit=True, application_name=name, prepare_threshold=None)
        self.pg = self.connection.pgconn
        self.answer = None  # That of the running step, as it grows.

    def send(self, sql):
        self.answer = []
        try:
            self.pg.send_query(sql.encode())
        except psycopg.OperationalError:
            answer, self.answer = ["the connection is closed"], None
            return answer
        return self.answer

    def finishes(self, seconds):
        deadline = time.monotonic() + seconds
        while self.answer is not None:
            try:
                self.pg.consume_input()
            except psycopg.OperationalError:
                self.answer.append("the connection is closed")
                self.answer = None
                break
            if self.pg.is_busy():
                if not select.select([self.pg.socket], [], [], max(0, deadline - time.monotonic()))[0]:
                    return False
            elif (result := self.pg.get_result()) is None:
                self.answer = None
            else:
                self.answer.append(describe(result))
        return True

    def run(self, sql):
        answer = self.send(sql)
        if not self.finishes(HUNG_SECONDS):
            raise Hang(" ".join(sql.split())[:80])
        return answer

    def close(self):
        if self.answer is not None:
            self.connection.cancel()
        self.connection.close()


class Failure(str):
    """Equal to another with the same SQLSTATE, whatever its message."""

    def __eq__(self, other):
        return self[:11] == other[:11]

    def __ne__(self, other):
        return not self == other


def describe(result):
    if result.status == ExecStatus.FATAL_ERROR:
        code, message = map(result.error_field, (DiagnosticField.SQLSTATE, DiagnosticField.MESSAGE_PRIMARY))
        return Failure(f"ERROR {(code or b'08006').decode()} {(message or b'').decode()}")
    cell = lambda row, column: (result.get_value(row, column) or b"").decode()[:200]
    rows = ["|".join(cell(row, column) for column in range(result.nfields)) for row in range(result.ntuples)]
    # Rows lie in other places on a group, so a query without ORDER BY may give another order.
    return f"{(result.command_status or b'').decode()} {sorted(rows) if rows else ''}".strip()


class Subject:
    """One server, or a group. The sessions are kept from one permutation to the next."""

    def __init__(self, spec, urls):
        self.spec, self.urls, self.sessions = spec, urls, []
        self.start_afresh()

    def start_afresh(self):
        for session in self.sessions:
            session.close()
        url = lambda number: self.urls[max(0, number - 1) % len(self.urls)]
        self.sessions = [Session(url(number), f"isolation/{self.spec.name}/{name}")
                         for number, name in enumerate(self.spec.sessions)]
        if not any(self.sessions[0].run(CLEAN) == ["DO"] for _ in range(5)):
            sys.exit(f"error: could not clean up for {self.spec.name}")

    def play(self, permutation, schedule=None):
        """Returns the answers, the schedule that it kept, and the steps that kept to another.

        A schedule has, for each step, the earlier ones that were still running when it was sent.
        """
        answers, kept, running, deviations = [], [], {}, []
        try:
            failures = self.run_all(enumerate(self.spec.setups))
            for number, step in enumerate(permutation if not failures else []):
                if schedule is None:
                    self.settle(running)
                else:
                    deviations += self.follow(running, schedule[number], number - 1, permutation)
                session = self.sessions[step.session]
                if not session.finishes(HUNG_SECONDS):
                    raise Hang(f"before {step.name}")
                if schedule is None:
                    self.settle(running)
                running = {earlier: it for earlier, it in running.items() if it.answer is not None}
                kept.append(set(running))
                answers.append((step.name, session.send(step.sql)))
                running[number] = session
            if not all(session.finishes(HUNG_SECONDS) for session in running.values()):
                raise Hang("at the end")
            failures += self.run_all(list(enumerate(self.spec.teardowns))[1:])
            answers += self.contents()
            failures += self.run_all([(0, self.spec.teardowns[0])])
        except Hang as hang:
            failures = [f"HANG {hang}"]
        if failures:
            self.start_afresh()
        return answers + [("setup and teardown", failures)], kept, deviations

    def run_all(self, blocks):
        answers = (self.sessions[number].run(sql) for number, texts in blocks for sql in texts)
        return [line for answer in answers for line in answer if isinstance(line, Failure)]

    def contents(self):
        """A table that a session has left locked counts as that error."""
        control = self.sessions[0]
        tables = [name for name, in control.connection.execute(TABLES)]
        query = "SET LOCAL lock_timeout = 200; SELECT t::text FROM ONLY {} t"
        return [(f"table {table}", control.run(query.format(table))[1:]) for table in tables]

    def settle(self, running):
        """Waits until each running step has ended or is blocked. Only one server can tell."""
        others = [session.pg.backend_pid for session in self.sessions if not session.connection.closed]
        question = "SELECT pg_isolation_test_session_is_blocked(%s, %s::int[])"
        is_blocked = lambda it: self.sessions[0].connection.execute(question, [it.pg.backend_pid, others]).fetchone()[0]
        # A step that ends may let one go on that was blocked a moment before.
        for _ in range(2):
            while not all(session.finishes(0.002) or is_blocked(session) for session in running.values()):
                pass

    def follow(self, running, blocked, newest, permutation):
        """Waits for the steps that the server had finished, and gives the newest time to block."""
        for number, session in running.items():
            name = permutation[number].name
            if number not in blocked:
                if not session.finishes(SLOW_SECONDS):
                    yield f"{name} waits longer"
            elif session.finishes(BLOCKED_SECONDS if number == newest else 0):
                yield f"{name} waits less"


def main(path, report_path, server_url, *member_urls):
    spec = Spec(pathlib.Path(path))
    permutations = [it for it in spec.permutations if not spec.is_serializable(it)]
    if not permutations:
        return
    server, group = Subject(spec, [server_url]), Subject(spec, member_urls)
    counts, report = collections.Counter(), []
    for permutation in permutations:
        if counts["hang"] >= HANGS_MAX:
            counts["not tried"] += 1
            continue
        expected, schedule, _ = server.play(permutation)
        schedule += [set()] * (len(permutation) - len(schedule))
        got, _, deviations = group.play(permutation, schedule)
        if got == expected and not deviations:
            continue
        is_hung = got[-1][1][:1] != expected[-1][1][:1] and "HANG" in str(got[-1][1])
        kind = "wait differently" if got == expected else "hang" if is_hung else "end differently"
        counts[kind] += 1
        report.append(f"\n{kind}: {' '.join(step.name for step in permutation)}")
        report += [f"  {deviation}" for deviation in deviations]
        for label, one, other in ("server", expected, got), ("group ", got, expected):
            lacking = (it for number, it in enumerate(one) if it not in other[number:number + 1] + other[len(permutation):])
            report += [f"  {label} {name}: {answer}" for name, answer in lacking]
    if report:
        pathlib.Path(report_path).write_text("\n".join(report) + "\n")
    verdict = "same" if set(counts) <= {"wait differently"} else "DIFFERS"
    details = "".join(f", {count} {kind}" for kind, count in counts.items())
    print(f"{spec.name}: {verdict} ({len(permutations)} permutations{details})")


if __name__ == "__main__":
    main(*sys.argv[1:])
