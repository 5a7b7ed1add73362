"""Books seats exactly once each, through conflicts, failovers and unanswered commits.

    interlock dev up --dir /tmp/group
    python3 examples/book_seats.py postgresql://USER:PASSWORD@HOST:PORT,HOST:PORT,HOST:PORT/DATABASE

Kill any member while it runs. It needs psycopg 3, and nothing of Interlock's.
"""

import random
import sys
import time

import psycopg

CONFLICT = {"40001", "40P01"}  # It did not commit. Run it again.
TRY_ELSEWHERE = {"25006", "53000", "57P01", "57P03"}  # This member cannot serve us now.


class Database:
    def __init__(self, url):
        self.url = url
        self.connection = None

    def connect(self):
        """libpq tries each host in turn, and passes over those that cannot write."""
        while not self.connection or self.connection.closed:
            try:
                self.connection = psycopg.connect(
                    self.url,
                    target_session_attrs="read-write",
                    connect_timeout=2,
                    autocommit=True,
                    # The fastest mode, for a program that retries whole transactions.
                    options="-c interlock.optimistic=on",
                )
            except psycopg.OperationalError as error:
                print(f"waiting for a member: {error}", file=sys.stderr)
                time.sleep(0.1)
        return self.connection

    def recover(self, error):
        """Makes ready for another try, or raises the error if that would not help."""
        code = error.sqlstate or ""
        if self.connection.closed or code in TRY_ELSEWHERE or code.startswith("08"):
            self.connection.close()
        elif code not in CONFLICT:
            raise error
        time.sleep(random.uniform(0, 0.01))

    def outcome(self, name):
        """Any member can tell, and the answer is final."""
        while True:
            try:
                return self.connect().execute("SELECT interlock.outcome(%s)", [name]).fetchone()[0]
            except psycopg.Error as error:
                self.recover(error)

    def run_once(self, work):
        """Runs `work` in a transaction until that has committed, and never commits it twice."""
        while True:
            connection, name = self.connect(), None
            try:
                with connection.transaction():
                    result = work(connection)
                    name = connection.execute("SELECT interlock.transaction_id()").fetchone()[0]
                return result
            except psycopg.Error as error:
                self.recover(error)
                # Without a name, COMMIT was never sent. With one, only a conflict is a sure "no".
                if name and error.sqlstate not in CONFLICT:
                    outcome = self.outcome(name)
                    print(f"transaction {name} went unanswered, and was {outcome}")
                    if outcome == "committed":
                        return result
                    if outcome == "unknown":
                        raise


def create_tables(connection):
    connection.execute("DROP TABLE IF EXISTS train, booking")
    connection.execute("CREATE TABLE train (id int PRIMARY KEY, sold int NOT NULL)")
    connection.execute("CREATE TABLE booking (seat int PRIMARY KEY, passenger int NOT NULL)")
    connection.execute("INSERT INTO train VALUES (1, 0)")


def book(connection, passenger):
    (seat,) = connection.execute("UPDATE train SET sold = sold + 1 RETURNING sold").fetchone()
    connection.execute("INSERT INTO booking VALUES (%s, %s)", [seat, passenger])
    return seat


if __name__ == "__main__":
    database = Database(sys.argv[1])
    database.run_once(create_tables)
    for passenger in range(int(sys.argv[2]) if len(sys.argv) > 2 else 10_000):
        seat = database.run_once(lambda connection: book(connection, passenger))
        print(f"passenger {passenger} has seat {seat}")
