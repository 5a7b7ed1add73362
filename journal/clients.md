# Seeing clients, rules for their addresses, and the log

An operator who tried Interlock could not see an idle client or any address, could not keep a role to one network, and found no trace of a wrong password.
The options below were weighed by reading the code. None but the chosen ones was built, so there are no figures to compare.

## The view

**Where the state is kept.** A conversation belongs to its task, so a listing could wake every task and ask. That costs a sale nothing, but wakes 20,000 tasks, and the last
statement has to be kept anyway. Instead each conversation updates a record that it shares with its own loop, without a lock. Keeping a reference to the prepared statement
would have saved a copy, but would hold a dropped statement of any size outside the memory budget. So up to 1 KB is copied into a buffer that is reused.

**How members are asked.** Through the log, the view would need a majority just when it is wanted most. So each member is asked on a stream of its own, and acknowledges
before it gathers. That tells a frozen member, which gets one second, from one with many clients, which gets five. A missing member is a warning and not a row, which would spoil counts.

With 12,455 idle clients on three members, counting the view took 76 ms, and ending them all took 0.9 s. With one member frozen it took 1.01 s. That was one run of a debug build,
on a busy machine with 32 cores. The cost to a sale was not measured.

**Who checks rights.** The caller's backend does, with PostgreSQL's own functions. OIDs of roles differ between members, so roles travel by name, and the client's member looks up
what the role is called now. The name at login would show one role's queries to another that had taken its name. A gap remains while that member has not applied the rename.

**The negative pids in `pg_stat_activity` stay.** The view does not make them needless: without them, the usual sweep with `pg_terminate_backend` after a leaked password would
seem to work, and leave idle sessions alive.

## The rules

| Where they could be kept | Why not, or why |
|---|---|
| A file on each member | Members drift apart, and a client finds the one that lets it in. |
| A table of ours | Tables that are made at founding are not replicated, and capture relies on that in several places. |
| `ALTER DATABASE ... SET` | The database's owner writes the same catalog row, and could make every login read a gigabyte. |
| `ALTER ROLE ALL SET` | Chosen. Only a superuser writes that row, it is replicated already, and all rules change at once. Its flaw is that any role can read it. |

Logins already share one query after a read barrier, so the rules are read beside it and need no invalidation. A session's defaults travel with it from backend to backend,
and the rules would have gone along with every transaction. They are left out by name.

A PROXY header is required of a listed proxy, and not merely accepted. Otherwise the clients of a proxy that sends none could send their own.

## The log

The limit is for each kind of event, so that a flood of `57P03` does not hide a guessed password. It does not cover PostgreSQL's lines, since an operator who asks for slow statements wants all.

We expected the libraries to do the escaping. `tracing-subscriber` passes a line break in a message through, so the text format writes its own fields. `tracing-journald` leaves fields
out of `MESSAGE`, so plain `journalctl` would have shown errors without their causes. A wrapper repeats them there.

Looking for forged lines found a worse one. The member parsed every line that PostgreSQL printed for the cause of a crash, including the second line of a client's own
`RAISE WARNING`. A client could plant "the control file is damaged" as the cause of the next exit. Continuations are no longer parsed.

## An attempt to break it

Someone who wrote none of it tried rules with groups, names that are too long, line ends of Windows and 20,000 lines, changed from the database `postgres`. Clients were canceled and ended while they slept,
waited for a lock, were idle in a transaction, sent a `COPY` or read nothing, and by themselves. Nothing went wrong, except that `FROM CURRENT` emptied the rules. PROXY headers and journald were not tried.
PostgreSQL's warnings reached the log with the path of the driver's source file, which the text form now leaves out.
