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
