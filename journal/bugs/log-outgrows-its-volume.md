# The log filled a volume that was smaller than `log_retention`, and a lower setting freed nothing

**State:** mended

**Scripts:** none.

**Cause.** The log was trimmed only past its retention, whatever room there was. And a member that had restarted trimmed nothing until its next checkpoint, which does not
come on a quiet group, or on a full disk.

**Fix.** The retention is at most a third of what the volume holds beyond 64 MB. A member releases the log up to its stored checkpoint as soon as it has opened it.

**Test.** `faults::supervision::a_log_is_trimmed_to_fit_a_volume_…`, where the user may mount one, and `faults::restarts::a_log_is_trimmed_at_once_when_its_retention_is_lowered`.

**Cost.** On a small volume, members that were away need a state transfer sooner than the setting says.

**Limit.** The volume's size counts, not what else is on it. A disk that others fill is [a full disk](full-disk-counts-as-a-crash.md).

**Independent attack.** Read only, and its tests run again. The stored checkpoint is written after PostgreSQL's flush, and that of a copy is not released to, so nothing is trimmed that recovery needs.
