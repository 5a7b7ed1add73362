# What PL/pgSQL has compiled for one client runs for another

**State:** mended

**Scripts:** `guest-gets-another-clients-schema-right.py` (K162), `new-login-keeps-a-schema-right-that-was-revoked.py` (K163),
`new-connection-rounds-a-fare-by-the-type-before-a-migration.py` (K165), `function-fails-over-another-clients-record.py` (K166)

**Found by** an independent test of clients and connectors.

**How it showed.** A guest read from a schema through a function that staff had called before. New logins kept a right after `REVOKE`. After a migration, new connections stored 12.00 for 12.49.
A tenant got `42804` over another tenant's record.

**Cause.** PL/pgSQL looks up types, names and the rights to schemas once for each backend. We compiled a function again only when the path or the role at its entry had changed.

**Fix.** The gateway tells a backend whenever it passes to another client, and each function is then compiled anew. So are the expressions of indexes and domains that call a user's function.
The statements of the protocol are still shared, since each client's own Parse checks its rights. They are invalidated when a role changes. A plan that inlines a function now depends on its role:
we found by reading that it leaked in the same way, and a test confirmed that.

**Options.** The report named one more trigger for each of the four cases. That is how the earlier bugs of this kind were mended, and each search found more.

**What else a backend keeps,** from PostgreSQL's source:

| State | Settled by |
|---|---|
| Catalog, relation, type, role and text search caches | Invalidation messages, as for any connection |
| Plans of foreign keys | They run as the table's owner, with qualified names. |
| PL/pgSQL's casts | They are invalidated with the cached statements. |
| Compiled regular expressions, record types, the unseeded `random()` | No client can tell whose they are. |
| Large object descriptors, snapshots of statistics | They end with the transaction. |
| Globals of other interpreters and libraries | [A private backend](dblink-connection-passes-to-another-client.md) |

**Test.** The first five of `clients::caches`. Each failed on `b3742c03`.

**Cost.** One more function call in the first write to a backend that has changed hands. A PL/pgSQL function or trigger is compiled and planned again in most transactions of a busy member.

**Two more of the kind** were found at `b3742c03` by an independent test of clients, and passed with this fix as it stood: `function-uses-another-clients-time-zone.py` and `new-connection-stores-the-wrong-enum-label.py`.
