"""Django ignores a duplicate in an inner block, and its member dies before the rollback to the savepoint."""
import contextlib

from django.conf import settings
from django.db import Error, IntegrityError, connection, transaction

settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "interlock"}})
try:
    with transaction.atomic(), connection.cursor() as cursor:
        cursor.execute("INSERT INTO booking VALUES (1)")
        with contextlib.suppress(IntegrityError), transaction.atomic():
            try:
                cursor.execute("INSERT INTO seat VALUES (1)")
            except IntegrityError:
                input("ready\n")
                raise
    print("confirmed")
except Error as error:
    print(error)
