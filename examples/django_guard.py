"""Makes Django's `transaction.atomic()` raise an error if its transaction was lost with its connection.

Without this, the block ends as if it had committed when the connection breaks while an inner block
rolls back, as in `get_or_create` or after a duplicate that the program ignores. That happens on
PostgreSQL too, if Django can connect again at once.

Copy this file into your project, and import it in settings.py:

    import django_guard  # noqa: F401
"""

from typing import Any

from django.db import OperationalError, transaction

_leave = transaction.Atomic.__exit__


def _guarded(self: Any, kind: Any, error: Any, traceback: Any) -> None:
    connection = transaction.get_connection(self.using)
    # `set_rollback(True)` sets the same flag, on a connection that works.
    is_lost = connection.needs_rollback and getattr(connection.connection, "closed", False)
    _leave(self, kind, error, traceback)
    if kind is None and is_lost:
        raise OperationalError("the connection was lost before the end of the atomic block")


transaction.Atomic.__exit__ = _guarded  # type: ignore[method-assign]
