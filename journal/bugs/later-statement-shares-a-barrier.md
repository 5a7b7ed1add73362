# A later statement of a message missed a confirmed sale, and the loss of its locks

**State:** mended

**Scripts:** `statement-in-a-function-or-pipeline-misses-a-confirmed-sale.py` (K25), `statement-succeeds-after-its-lock-has-gone-to-another.py` (K147), `end-of-copy-misses-a-commit.py`

**Found by:** the first was a documented exception to promise 4. Independent tests of row locks and of the core found the others.

**How it showed.** On a member 150 ms away, the second statement of a function, a query string or a pipeline missed sales that were confirmed before it began, 12 times of 12.
One succeeded seconds after its row had gone to another client. A `COPY` got `23503` for a parent that was acknowledged before its data ended.

**Cause.** One barrier stood for all messages that had arrived, and locks were checked once for each message. A `COPY` passed a barrier only after reading more bytes.

**Fix.** The gateway's barrier covers the first statement after a ReadyForQuery. The backend passes one for each later statement that reads a table with a new snapshot, at any depth.
A plain insert leaves it to its foreign keys. Locks are checked after each such barrier, and before each statement of the client's. A `COPY` passes one before it checks its foreign keys.

**Test.** `transactions::reads::each_statement_of_a_function_a_query_string_or_a_pipeline_is_synchronized` and `the_foreign_keys_of_a_copy_see_what_was_acknowledged_before_its_end`,
and `lock_holders::a_holder_learns_within_a_query_string_that_its_lock_is_gone`.

**Cost.** A round trip to a majority for each such statement, so for each row of a trigger that reads a table. Transactions that are pipelined behind each other pay one each, optimistic ones too.

**Tried and failed.** On paper, having the gateway hold each statement back. It cannot see into a function or a query string.

**Independent attack.** A statement that read only through a `STABLE` function passed no barrier (`stable-function-misses-a-confirmed-commit.py`). Now any plan that calls a user's function does, and the test has that case.
By reading, a simple expression of PL/pgSQL still passes none. A trigger that reads a table pays a round trip for each row, so 10,000 rows took over 15 s on a link of 1 ms.
