"""Makes a `with` block of psycopg 3 raise an error if its transaction was lost with its connection.

Without this, the block ends as if it had committed when the connection breaks while an inner block
rolls back, as after a duplicate that the program ignores. That happens on PostgreSQL too.

Copy this file into your project, and import it before the first transaction:

    import psycopg_guard  # noqa: F401
"""

from collections.abc import Callable
from typing import Any

import psycopg


def _has_lost_block(block: Any) -> bool:
    return bool(block.connection.broken and not block.force_rollback)


def _has_lost_transaction(connection: Any) -> bool:
    return bool(connection.broken and not connection.autocommit)


def _lost() -> psycopg.OperationalError:
    return psycopg.OperationalError("the connection was lost before the end of the block")


def _guard(sync_class: Any, async_class: Any, is_lost: Callable[[Any], bool]) -> None:
    leave, leave_async = sync_class.__exit__, async_class.__aexit__

    def guarded(self: Any, kind: Any, error: Any, traceback: Any) -> Any:
        must_raise = kind is None and is_lost(self)
        result = leave(self, kind, error, traceback)
        if must_raise:
            raise _lost()
        return result

    async def guarded_async(self: Any, kind: Any, error: Any, traceback: Any) -> Any:
        must_raise = kind is None and is_lost(self)
        result = await leave_async(self, kind, error, traceback)
        if must_raise:
            raise _lost()
        return result

    sync_class.__exit__, async_class.__aexit__ = guarded, guarded_async


_guard(psycopg.Transaction, psycopg.AsyncTransaction, _has_lost_block)
_guard(psycopg.Connection, psycopg.AsyncConnection, _has_lost_transaction)
