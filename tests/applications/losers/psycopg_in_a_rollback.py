"""psycopg ignores a duplicate in an inner block, and its member dies before the rollback to the savepoint."""
import contextlib

import psycopg
from psycopg.errors import UniqueViolation

connection = psycopg.connect(autocommit=True)
try:
    with connection.transaction():
        connection.execute("INSERT INTO booking VALUES (1)")
        with contextlib.suppress(UniqueViolation), connection.transaction():
            try:
                connection.execute("INSERT INTO seat VALUES (1)")
            except UniqueViolation:
                input("ready\n")
                raise
    print("confirmed")
except psycopg.Error as error:
    print(error)
