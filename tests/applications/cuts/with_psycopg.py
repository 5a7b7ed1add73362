"""psycopg 3 ignores a duplicate in an inner block. The first argument says what the outer block is."""

import asyncio
import logging
import sys
from contextlib import suppress

import psycopg
from orders import BOOK, ENROL, IS_GUARDED, serve
from psycopg.errors import UniqueViolation

if IS_GUARDED:
    import psycopg_guard  # noqa: F401


def work(db, sale):
    db.execute(BOOK, [sale])
    with suppress(UniqueViolation), db.transaction():
        db.execute(ENROL)


async def async_work(db, sale):
    await db.execute(BOOK, [sale])
    with suppress(UniqueViolation):
        async with db.transaction():
            await db.execute(ENROL)


def transaction(sale):
    with psycopg.connect(autocommit=True) as db, db.transaction():
        work(db, sale)


def connection(sale):
    with psycopg.connect() as db:
        work(db, sale)


async def async_transaction(sale):
    async with await psycopg.AsyncConnection.connect(autocommit=True) as db, db.transaction():
        await async_work(db, sale)


async def async_connection(sale):
    async with await psycopg.AsyncConnection.connect() as db:
        await async_work(db, sale)


logging.getLogger("psycopg").setLevel(logging.ERROR)
sell = globals()[sys.argv[1]]
serve((lambda sale: asyncio.run(sell(sale))) if sys.argv[1].startswith("async") else sell)
