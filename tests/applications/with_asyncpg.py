"""asyncpg, which has its own protocol code and its own pool, against two members."""

import asyncio
import sys

import asyncpg

SETTINGS = {"interlock.consistency": "synchronized"}


async def add_one(pool):
    while True:
        try:
            async with pool.acquire() as connection, connection.transaction():
                n = await connection.fetchval("SELECT n FROM async WHERE id = $1", 0)
                await connection.execute("UPDATE async SET n = $1 WHERE id = $2", n + 1, 0)
            return
        except asyncpg.SerializationError:
            pass


async def main(urls):
    ann, bob = [await asyncpg.connect(url, server_settings=SETTINGS) for url in urls]
    await ann.execute(
        """CREATE TYPE async_class AS ENUM ('first', 'second');
           CREATE TYPE async_place AS (coach int, class async_class);
           CREATE TABLE async (id int PRIMARY KEY, n int DEFAULT 0, places async_place[])"""
    )

    # The driver looks up types by OID, and those differ between members.
    assert await ann.execute("INSERT INTO async VALUES (0, 0, $1)", [(1, "first")]) == "INSERT 0 1"
    assert tuple((await bob.fetchval("SELECT places FROM async"))[0]) == (1, "first")

    await ann.executemany("INSERT INTO async (id) VALUES ($1)", [[i] for i in range(1, 100)])
    await ann.copy_records_to_table("async", records=[[i] for i in range(100, 500)], columns=["id"])
    async with bob.transaction(readonly=True):
        assert len([row async for row in bob.cursor("TABLE async", prefetch=64)]) == 500

    # A cached statement whose table changed through another member is prepared again.
    assert len(await bob.fetchrow("SELECT * FROM async WHERE id = $1", 1)) == 3
    await ann.execute("ALTER TABLE async ADD note text")
    assert len(await bob.fetchrow("SELECT * FROM async WHERE id = $1", 1)) == 4

    # A timeout cancels the statement, and the connection lives on.
    try:
        await ann.execute("SELECT pg_sleep(3600)", timeout=0.2)
        raise AssertionError("it was not cancelled")
    except asyncio.TimeoutError:
        assert await ann.fetchval("SELECT 1") == 1

    heard = asyncio.Queue()
    await bob.add_listener("news", lambda *arguments: heard.put_nowait(arguments[-1]))
    await ann.execute("NOTIFY news, 'hello'")
    assert await heard.get() == "hello"

    # The pool resets each connection with pg_advisory_unlock_all, CLOSE, UNLISTEN and RESET ALL.
    pools = [await asyncpg.create_pool(url, min_size=1, max_size=4) for url in urls]
    await asyncio.gather(*(add_one(pools[i % 2]) for i in range(60)))
    assert await ann.fetchval("SELECT n FROM async WHERE id = 0") == 60
    print("ok")


asyncio.run(main(sys.argv[1:3]))
