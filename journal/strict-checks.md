# Checks that were made strict

`make test` passed at `ed69019` with over 140 failing reproductions beside it. These checks could not fail, or had been loosened after they did.

| Check | What it let through | Now |
|---|---|---|
| The interleavings | Any wrong outcome that did not come again | A run is excused only if a patient replay shows that one of its statements was taken for blocked and was not. The replay is then judged in its place. |
| `interlock bench` | A run with one commit. Every `57…` was lost contact, and `40P01` a conflict. | It fails a pause of over 5 s, buyers who are shed or given up, and commits that go unanswered without a fault. `57P01` must mean "not committed", and other `57…` and `40P01` are unexpected. Tests, which share their machine, pass `--any-speed`, except the one that shows this check to fail. |
| `outrun_the_log` | Inserts that fail | Every insert must succeed. |

## One check that was wrong

`interlock verify` took the snapshot of a transaction that had met only silence for something that its client had seen. Such a statement may run after its client
has gone on through another member, as on PostgreSQL, so the check could fail on a sound group, and once did on a very busy machine. It now binds a client's later
transactions only to those of which the client heard something. The change and its test are from [the work that was set aside](set-aside-work.md), where a second
reader judged it as strict as promise 7.

## One test that was staged anew

`a_large_schema_change_that_fails_only_at_its_commit_is_voided_and_saved_whole` held its trial up with a reader of a sequence, and so relied on a sequence's lock not being
passed on to the trial. That was a bug, and is mended. The test now uses an index's lock, and asserts what it did.
