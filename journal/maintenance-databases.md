# The databases `postgres` and `template1`

`psql -l`, `pg_dumpall`, `createuser` and graphical clients connect to one of these first, and could not log in. The options were weighed by reading.

| Option | Against |
|---|---|
| Another name for the group's database | `psql -d postgres -f dump.sql` would write to the live data, and `pg_dumpall` would dump it again as `template1`. |
| Real databases that are read-only | Managing roles is most of what people do there. |
| Real databases, given our SQL objects when the group is founded, as in `b1fc1ab` | A group that exists would not have them, and each migration would visit three databases. |
| **Real databases, given our objects by each member at its first login there** | Each login there costs two connections of the member's own. |

A statement about a role means the same in every database, so appliers replay it in the group's, and the log needs nothing new. Every other schema change is refused,
so these databases never hold a row or a sequence that could be written. That includes temporary tables: their owner is noted in a shared catalog, where it would block a committed
`DROP ROLE`. `DROP OWNED` looks like a statement about a role, but its replay would drop that role's tables in the group's database.

The objects stay in format 8, since the library must work without later ones anyway. The extension's version there is a word and not a number, so a member whose settings
name `postgres` by mistake cannot take it for an empty group's database.

Older groups renamed `initdb`'s `postgres` to make their own. Creating another would change a shared catalog on each member at a different position, so there `template1` answers to both names.

An independent check found two faults. A role without `CONNECT` on the group's database could take its advisory locks from `postgres`, and `pg_replication_slots` there
was empty while the group had a slot. Both are now refused.

## `DISABLE TRIGGER ALL`

`ALL` cannot be passed on, because our capture trigger is among all. It becomes `USER`, with a command by name for each trigger of a foreign key, which each member looks up for itself.
PostgreSQL then asks for a superuser, as it should. The trigger of a deferrable unique key stays on, since appliers may find rows by that key.

It is not tied to a new format. An older release refuses the statement in its trial, and so the group does while such a member runs. A member that goes back to that release
while the triggers are disabled cannot enable them, which the changelog warns of.

Our first version named only the triggers whose own state was to change. PostgreSQL goes on to the partitions either way, so `ENABLE` on a parent left a partition's key disabled, and an orphan was stored.
A trigger now counts if any copy of it is to change.
