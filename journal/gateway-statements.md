# Prepared statements across pooled backends

**The problem.** A client prepares a statement on one backend and runs it on another, which may have
the same text from another client, prepared before a schema change. Poolers that share by text alone
give new clients "cached plan must not change result type" for a change that came before they
connected, and old parameter types with no error at all (PgBouncer 845).

**Options**, all weighed on paper.

| | Why not |
|---|---|
| No sharing: each client's statement is prepared on each backend it meets | Thousands of clients times dozens of backends, and no plan ever gets warm. |
| Share by text, and drop everything at each schema change | The gateway would have to hear of every change before any backend shows it. An old client would silently get a new result shape. |
| Answer a Parse from the cache | Cheap for reconnections, but a missing table would be reported at Bind, and parameter types could be stale. |

**Chosen: share by what PostgreSQL made of the statement.** Every Parse really runs, with a hidden
Describe. The key is the text, the resolved parameter types, the result's shape and a hash of the
settings that affect parsing. A backend that lacks the statement prepares it, and the shapes are
compared before the Bind goes out. That costs one more local round trip on a miss and nothing on a
hit, and needs no news of schema changes.

Two cases are kept apart on purpose: a text with a literal that is parsed after a `SET` that has not
been reported yet, and a text with `'now'`, which PostgreSQL reads while parsing.

**Known gaps.** A change of collation alone is not in a RowDescription, so a new client can get the
error once on each backend. A `set_config` in the same pipeline as a Parse goes unnoticed.
