"""Django ignores a duplicate in an inner block."""

import os
from contextlib import closing, suppress

from django.conf import settings
from django.db import IntegrityError, connection, transaction
from orders import BOOK, ENROL, IS_GUARDED, serve

if IS_GUARDED:
    import django_guard  # noqa: F401


def sell(sale):
    with closing(connection), transaction.atomic(), connection.cursor() as cursor:
        # A rollback that was asked for is no error.
        with transaction.atomic():
            transaction.set_rollback(True)
        cursor.execute(BOOK, [sale])
        with suppress(IntegrityError), transaction.atomic():
            cursor.execute(ENROL)


database = {"ENGINE": "django.db.backends.postgresql", "NAME": os.environ["PGDATABASE"]}
settings.configure(DATABASES={"default": database})
serve(sell)
