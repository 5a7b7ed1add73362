# A manual, and not a test record

**The problem.** An operator's review found the manual candid but hard to use. README.md and docs/ had since grown to 45,900 words. They mixed
instructions with commit hashes and old runs, and put paragraphs into table cells. They had no reference for settings or metrics, and no glossary. In
the package, 364 of 446 links were dead at the time of the review.

## Where the rest went

| What | Where it is now |
|---|---|
| Old runs | [scenario-runs](scenario-runs.md), [separate-machine-runs](separate-machine-runs.md), [compatibility-runs](compatibility-runs.md) |
| Sources, checks and records of the promises | [promise-checks](promise-checks.md) |
| Measurements of defects, and counts of fuzzing | [observed-defects](observed-defects.md) |
| Exact thresholds and rare differences | [The extension's corner cases](../crates/extension/corner-cases.md) |
| The verbs of `dev`, the scenarios of `bench`, the scripts | READMEs in `tools/dev`, `tools/bench` and `scripts` |
| Changing a format, and running tests | [formats/README.md](../formats/README.md), [CONTRIBUTING.md](../CONTRIBUTING.md) |

The 85 promises keep their numbers and their words. Four open bugs became [limits](../docs/limits.md#when-writes-stop), after a second reading of
their arguments. That mends nothing, so the promises that they broke are still listed as not kept as worded.

## Options

**References: generated, or checked.** Pages could be generated from the settings' template and the metrics' help texts. But those texts lean on
their neighbours ("Their duration."), cannot link to the page that explains them, and would need a step after each change. So the pages are written,
and tests compare their names with the code's in both directions. The tests do not check defaults or meanings.

**Links in the package: ship their targets, point them at the web, or drop them.** The journal links on into the code, so shipping it ends in
shipping the repository. The project has no public address to point at. So `scripts/copy-manual` turns a link into plain text if its target is not in
the package. A reader of the package therefore lacks the corner cases and the tools' READMEs.

**Advisories: in `make test`, or apart.** Their database is fetched from the internet and changes daily, so the same commit could pass today and fail
tomorrow. `make advisories` is a target of its own, which hosted CI runs. `make deny` passed. Neither `make advisories` nor the workflow has been run,
for lack of the internet; the workflow passes `actionlint`.

## Details of operation that the manual leaves out

- A lagging member that stays behind loses its fences, and its locks once others want them.
- A member whose applier is blocked steps aside within two seconds if the group is busy, and after five if not. The others go on even if they are a
  minority. If all are blocked, the one with the lowest id restarts its PostgreSQL.
- A wait for a row or a table on one member is no stall, and nor are writers that wait while other commits go through.
- `interlock check` waits 5 s for a schema change that is under way.
- An interrupted transfer waits for its donor for as long as the copy has taken, or two minutes. An election that needs a very slow member takes some
  tens of its delay.
- A commit that crashes PostgreSQL three times on every member is voided too. While a donor is aside, a commit that no member can apply waits for it.
- A large write set takes several rows of `interlock.voided`, numbered by `part`. In a restored group, earlier rows have a negative `voided_at`.
- After a forced recovery, the group's size is at least the number of voters before it. Three or four members whose directories were moved within
  their machines, with no reboot, resume by themselves.
- `pg_terminate_backend` over a role's rows in `pg_stat_activity` acts as `interlock.terminate_sessions` within an hour of an `ALTER ROLE`, on a member
  that has not restarted since.

## The second cut, for 0.2.0

The manual had grown back to 34,000 words, and many sentences had been squeezed until only their writer could read them. The goal was 28,000, with room for new pages. It came to 25,300 with them.

| Option | Why, or why not |
|---|---|
| Squeeze every sentence further | That is what had made it hard to read. |
| Merge or shorten the promises, which are a fifth of it | Each is cited by number in checks and audits, and a shorter wording is easily a weaker one. They keep their words but for one term in D109, and the glossary explains more of those. |
| **Keep what most readers need, in whole sentences, and move the rest** | Chosen. The cost is that the package, which has only the manual, lacks more of the rare cases. Emergency steps therefore stayed. |

| What | Where it is now |
|---|---|
| Rare cases and thresholds of commands and faults | [The corner cases of operating](../crates/interlock/corner-cases.md) |
| Those of SQL, lanes, SERIALIZABLE, the feed and later versions | [The extension's corner cases](../crates/extension/corner-cases.md) |
| Defects with their old figures, and suspicions | [smaller-defects](smaller-defects.md) |
| Where the design narrows the customer's promises | [promise-audit](promise-audit.md#where-the-documents-weaken-the-customers-promises) |
| The changelog's 300 lines, one for each change | `git show ff31651c:CHANGELOG.md`, and [a file for each bug](bugs/README.md) |

The cut found three statements that were no longer true: that a member two relays from the leader stays out of service, that a transaction is rolled back after one idle second in a
full pool, and that a session which keeps its backend does not queue for a hot row. No test checks what a sentence means.

### Sizing for data larger than memory

These figures
are for each member, with data up to four times memory and sales of three rows. The *opening* sells new seats beside
a large history. The *long haul* also refunds and deletes old rows, which is the worst case.

| A second | [Measured opening](the-opening.md): 14 GB, 7,000 sales | Extrapolated: 800 GB, 30,000 | [Measured long haul](the-hour.md): 9 GB, 4,000 | Extrapolated: 800 GB, 30,000 |
|---|--:|--:|--:|--:|
| Memory | 3 GB | 200 GB | 2 GB | 200 GB |
| Reads | 9,000, or 89 MB | 39,000, or 380 MB | 15,000, or 154 MB | 113,000, or 1.2 GB |
| Writes | 8,400, or 85 MB | 36,000, or 360 MB | 11,500, or 139 MB | 86,000, or 1.0 GB |
| WAL, within those | 13 MB | 54 MB | 35 MB | 260 MB |
| Busy cores | 3.5 | 15 | 3.9 | 29 |

The long haul peaked at 70% of the operations that its disks could give. So at 30,000 sales, allow 200,000 operations a
second for an opening and 400,000 for the worst case, or enough memory for the rows and indexes in use. Nothing has been
tested at that size. Try your own machines with `interlock bench opening` and `long-haul`.

### PostgreSQL's own tests

On PostgreSQL 18, 142 of the regression suite's 231 files matched. The isolation specs ran without SERIALIZABLE. Of the 23 that did not end as on one server, twelve use a refused
feature or inspect one server's internals, and most of the rest wait in another order, or fail a transaction that one server would commit.
