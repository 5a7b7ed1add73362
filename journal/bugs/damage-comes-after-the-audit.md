# A test of the benchmark's audit failed now and then

**State:** mended

No script covers it. The fault was in a test, and CI failed on it.

**How it showed.** `every_workload_passes_its_audit_at_read_committed_unless_its_tables_are_damaged` failed in 2 runs of 72 on a busy machine: the audit of `quota` found no violation.

**Cause.** The test damaged the tables from a second connection while a run of three seconds went on. Its `UPDATE` wanted the one row that all six clients want, and
plain PostgreSQL does not serve the waiters for a changing row in order. Timed, it often waited until the load had ended, and in each of ten failures it had waited over 2.8 s. So it came after the audit.

**Fix.** `interlock bench` has a hidden option `--damage SQL`, which it runs between the load and the audit. The test uses that, with the same workloads, damages and assertions, and has no race left.
`the_audit_misses_no_lost_payment` had the same race, and uses it too. `make test` now repeats the failures' messages last, since CI's log had lost this one.

**Test.** Those two.

**Cost.** None.

**Independent attack.** The change was read by someone who did not write it. The old test did have the race. The new one has the same workloads, damages and assertions, and a damage that touched no row would fail it.
The lost payment is now the first that exists, and still must count as exactly one violation.
