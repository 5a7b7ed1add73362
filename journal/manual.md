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
