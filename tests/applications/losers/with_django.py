"""Django swallows any error of ROLLBACK TO SAVEPOINT, and then rolls the outer block back in silence."""
import contextlib

from django.conf import settings
from django.db import DatabaseError, connection, transaction

settings.configure(DATABASES={"default": {"ENGINE": "django.db.backends.postgresql", "NAME": "interlock"}})
try:
    with transaction.atomic(), connection.cursor() as cursor:
        cursor.execute("UPDATE seat SET buyer = 'ann'")
        with contextlib.suppress(TimeoutError), transaction.atomic():
            cursor.execute("INSERT INTO booking VALUES (1)")
            input("ready\n")
            raise TimeoutError("the loyalty scheme does not answer")
    print("confirmed")
except DatabaseError as error:
    print(error.__cause__.pgcode)
