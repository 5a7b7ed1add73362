# One member's numbers pass for the group's

**State:** open

**Scripts:** `stored-transaction-ids-repeat-and-go-backward.py`, `ctid-from-a-function-deletes-another-booking.py` (K22, K23, K27 to K30)

**Found by** an independent review of the documents and the journal.

**How it shows.** An outbox that stored transaction ids missed events. A `ctid` from one member, compared with a function's result on another, deleted the wrong booking. OIDs of new objects and of an older build's types go stale too, and `pg_locks` covers one member.

**Cause.** Each member has its own, and a number that has left the server cannot be recognised.

**Mended in part.** When a function's query returns addresses, the `tid` constants and parameters of the client's statement must have been given to its transaction. K23's script passes, and so does
`data::local_ids::a_ctid_that_a_function_returns_is_not_compared_with_one_from_outside`. An address that is compared as text, or comes from a table, is still not recognised.

**An independent reading refuted that transaction ids have no fix.** A number need not be recognised if it is right when it leaves. Neither of these has been tried:

- `txid_current()` and `pg_current_xact_id()` could draw once in each transaction from [a counter of the group](../../crates/extension/src/sequences/README.md), whose values rise and never repeat. [The earlier argument](../local-ids.md#xmin-ctid-and-transaction-ids) weighed only a member's prefix.
  `pg_current_snapshot()` must then list the group's open ids too, or an outbox that compares the two would get a new wrong answer. A member that is cut off could give no id.
- They could be refused in transactions that only read, as they are in those that write. That would break monitoring which works today.

**Both would break programs that follow the manual of `b3742c03`.** It allows these functions in a transaction that writes nothing, "as for monitoring", and says that they describe one member. K22's script makes that very call.
A monitor subtracts `relfrozenxid` or `backend_xmin` from the answer, or passes it to `pg_xact_status`, so it must be the member's real id. A group's count in the upper half alone would keep casts to `xid`, but not those uses.
What is left is to move each member's real counter past the group's last answer. One call could then age all tables by as much as another member has drifted, up to a stop for wraparound. A second reader found that this holds for the default settings.

**The manual of `a630f14d` leaves no fix either,** by a third reading. It has the same sentence, for every role. The script's first transaction is that allowed call, and its second inserts an ordinary number.
- To refuse the call to roles without `pg_monitor` would refuse what the manual allows.
- To refuse a later write on a connection that has read an id would stop a monitor that stores its samples, and miss an id that is stored through another connection.
- To refuse only a stored number that equals such an id has both faults, and would also refuse a sale whose key is that number by chance.
- With a group's count in the upper half, the difference of two answers would no longer be the member's number of transactions, which is what monitors chart.

**Test.** `open::local_numbers`.

**A procedure meets it too.** After its `COMMIT`, its variables and loops keep the former OIDs of what it had just created. An independent test so stored `9999` for a table's name (`procedure-stores-a-wrong-name-after-its-commit.py`).
To refuse such commits would also refuse loops that never use the OID.

**An attempt failed.** `19784d4c` found the new objects again by their names after each `COMMIT` in PL/pgSQL, and gave their numbers to the variables and `FOR` loops of all running procedures.
An independent test then had a long argument stored as 59 bytes of another variable, since it pointed into a record that had been replaced. It also crashed PostgreSQL in two ways, and stopped an ordinary migration that had an unused `%ROWTYPE` variable.
Those are worse than this bug, and PL/pgSQL does not say what points into a variable, so the code was deleted.
