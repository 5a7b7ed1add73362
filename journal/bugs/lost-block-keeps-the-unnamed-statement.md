# In a block that had lost, a Bind of a missing statement got `25P02` for `26000`, or bound an older one

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [this bug](parse-without-a-sync-queues.md).

**How it showed.** A block had been rolled back with `40001`. A Bind or a Describe of a statement that did not exist got `25P02`, where PostgreSQL says `26000`. And if a Parse of the unnamed statement
or a Query was refused, the unnamed statement from before it lived on, so that a Bind could succeed.

**Cause.** The gateway answers such a block by itself. PostgreSQL looks a statement up before it looks at the block, and drops the unnamed one before it looks at a Parse or a Query.

**Fix.** So does the gateway, whichever of its own errors has failed the message.

**Test.** `clients::losers::a_failed_block_lacks_the_statements_that_postgresql_lacks` compares the replies with plain PostgreSQL's. It failed before.

**Cost.** None.

**What remains.** A session that keeps its backend still gets `25P02` there for an unknown name, which SQL may have prepared.

**Independent attack.** 153 random sessions sent Parse, Bind, Describe, Close and Query to a block that had lost, and were compared with plain PostgreSQL up to their first difference. In 55 it said `25P02` where PostgreSQL says `42601` for bad syntax or `42P05` for a second Parse of `ROLLBACK` under one name. In one a Bind succeeded where PostgreSQL says `26000`, seemingly because an empty Query in such a block does not drop the unnamed statement; none of this is mended.
