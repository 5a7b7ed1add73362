# PostgreSQL 15 to 18

**The problem.** Interlock ran only on PostgreSQL 15, whose support ends in November 2027. Debian 12, on which we build and test, has no other
version. And a member that is upgraded with `pg_upgrade` needs two versions on its machine at once. This entry is about everything but [the extension's own port](porting.md).

## Where a PostgreSQL comes from

| Option | Versions | Time | What it lacks |
|---|---|---|---|
| The system's packages | 15 on Debian 12; all, with the PostgreSQL project's repository | None | We will not add a repository to somebody's machine. |
| Debian's source packages, from later releases | 17 and 18 | 49 s on 32 cores, six minutes of processor time | JIT, Perl and Tcl, which we leave out. No release has 16. |
| Wheels on PyPI | 16 and 18 | Seconds | ICU, LZ4, XML and TLS. The one for 16 lacks contrib too. |

`scripts/install-postgres` tries them in that order. The wheels would have been the least work, but the tests of collations and of exclusion constraints need ICU and contrib, and those are where
a wrong claim would hide. A source package cannot be pinned, since Debian replaces it at each minor release, so apt's signature is the check. A wheel is pinned by its checksum.
Building from source also gave us a server with assertions for one more flag.

## One executable

| Option | Why not |
|---|---|
| A target directory for each version, with its own executable | Each version compiles the whole workspace again, and no executable could run `pg_upgrade`, which needs both. |
| One executable, and the version in the settings | The settings could disagree with the data, after an upgrade, a restore or a state transfer. |
| **One executable, and the version from `PG_VERSION`** | Chosen. |

Only the extension depends on the version, so only it is compiled again: about a minute for the tests, and two and a half optimized, on a busy machine. The tests' executable is the same for all.
One test checks that a group runs the version that was asked for, since otherwise a mistake in the lookup would have the suite pass on 15 twice.

A state transfer copies files, so a recipient takes its donor's version. The offer names it, and a recipient that lacks it declines before it gives up its own database.

The extension is in a Debian package of its own for each version. We did not want to ship a PostgreSQL, but a package that depends on `postgresql-18` cannot be installed on the machine that built
it if that is plain Debian 12. So in that case alone it carries the server.

## What differed

Less than we expected. We had guessed at the control file, checksums, base backups and `initdb`'s flags, and none of them needed a change: the member already asked for checksums, and lets PostgreSQL read its own files.
Its one setting that failed was `wal_compression = lz4`, on a wheel. Outside the tests of data, schema changes and transactions, 239 of 241 passed on 18 at the first try.

- **18 loses a transaction that ends in a Query and then a Sync.** It keeps a pipeline's implicit block open through a simple Query. A Sync with no statement before it then says "idle" and commits nothing, and the
  next statement gets an internal error. On a plain server that hurts only the client that did it. Behind our pool it ended another client's session. The test that compares random conversations with a plain
  server found it in its 43rd round. The gateway now puts an empty Parse before such a Sync.
- **The fuzzer crashed a member on 18, and the defect was in 15 too.** Our workaround for `SET STORAGE` on a trigram index mended the catalog while the index was open, so the backend kept the wrong
  description until its transaction ended. The fuzzer's seed had simply never drawn a write right after it.
- **About twenty tests expected 15's behaviour**: what `CREATEROLE` may do (16), the search path while an index is built (17), `23001` from `RESTRICT` (18), and some names.
  We took one more failure for such a change, a constraint that was missing after `DETACH CONCURRENTLY`, and had already changed the test when PostgreSQL's source showed that the fault was ours.
- **Clients of 17 and 18** can begin with TLS, and ask for protocol 3.2. The gateway already talked such a client down to 3.0, but one that insisted could not connect. It now offers both on every version.

[compatibility.md](../docs/compatibility.md#other-versions-of-postgresql) has what was run on each version.
