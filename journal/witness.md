# Restarting without suspicion

The rule is in [the core's README](../crates/consensus/README.md#a-restart-without-suspicion).

## The problem

Every start made a suspect. With one of five members dead, one stopped in good order and one crashed,
the group waited for an operator although four were up with sound disks. **The assumption** was that
restarts are rare enough for the trusted to clear them one at a time. **Our checks missed it** because
they took that waiting for correct behaviour, and asserted it.

## Options

All were weighed on paper.

| Option | Verdict |
|---|---|
| A note of a clean shutdown in the data directory | A copy of the disk brings its own note. Planted in the simulation as `witness-on-disk`. |
| A random token for each run, on disk and in memory | A copy from the same run has the same token. |
| A token left with the peers at shutdown | It does nothing for a crash, and the peers that hold it are the ones that may be missing. It would survive a reboot, which the witness does not. |
| The end of the log in memory, written after each flush | A busy member spends most of its time inside a flush, so most crashes would leave the disk ahead of the record, and the member a suspect. |
| **The same, with the write under way noted beforehand** | Chosen. Either state passes, since nobody has heard of the second. |

We first meant to tie the record to the kernel's boot id. That would let it lie on a disk, where a
snapshot could take it along with the log and be restored without a reboot. So it must be on a tmpfs,
which the member checks, and the boot id adds nothing.

**The cost to a sale** is two writes of 256 bytes to a tmpfs for each flush of the log, which many sales
share. One such write took 0.7 µs, on a busy machine; we did not measure a whole group. A start that may be
trusted reads the checkpoint, and the log after it, once more.

## Traps

- **A second start must not launder the first.** An old disk that starts as a suspect is, from then on,
  exactly what was last written. So the witness also says whether the member was trusted.
- **The true disk can become the old one.** A member that has run on a copy has made promises there.
  So every start replaces the witness, before anything else.
- **With `disk_never_rolled_back`, a reboot forgets that a member was wiped.** Half caught up, its log
  looks sound. Hence the marker on disk, written before a repair hides the damage. It also tells status when
  not to advise `interlock vouch`.
- **A right end does not make a whole log.** We first checked only the hard state and the last entry. In
  seeds 997 and 1969, a member with a flipped bit in an earlier segment was trusted at once, the simulation took it for mended
  and damaged others, and the group was stuck, without a wrong answer. Counting the faults differently would
  have made them pass, but a member that cannot read what it needs should be a suspect. It now reads those
  entries before it is trusted.
- **A member that has run on another machine** leaves a matching disk and witness behind. Its peers cannot help: the
  dangerous quorum is the one made of members that never heard it there. This is a documented limit.

## Can the checks fail?

The model refutes a witness that ignores the log, one that ignores the vote, and one that ignores suspicion.
Planted in the simulation, and caught by how many of 1,000 seeds:

| Bug | Seeds |
|---|---|
| The witness is restored with the disk | 121 |
| The witness ignores the end of the log | 53 |
| A suspect that restarts is trusted | 63 |

At first none of 500 seeds caught the second, because nearly every old copy was also of an old term. A
rollback to a copy from moments ago became a fault of its own. The same weakening, made in the real code, fails
`a_copy_from_the_same_run_is_a_suspect_after_an_orderly_stop_and_after_the_next_start`.

The witness also took coverage away, without failing any test. A test that killed a member used to get a
suspect back, and now got a trusted member; one that put back an old disk now got a member that could tell.
Those stories are told both ways, with a reboot and without, and `interlock verify` draws both.

## A wiped member advised vouching

Status counted a leader as in touch for 3 s after its last word, but reported no quorum after 1.5 s. In
between, a suspect that was cut off from everyone seemed to be part of a majority with too many restarts.
Now only a word that came after the leader was lost counts, and a member that has lost data is named as such.

## A full disk at the first start

A first failure of PostgreSQL was taken for a mistake in the settings, and ended the member, unless the disk
was full. But that was asked before the start, and the disk filled during it. Our test filled the disk only
under a running member. The member now goes by what the error says, as well as by the disk afterwards. Writing the
data directory's first files had the same flaw, and is now tried again too. A sale pays nothing.
