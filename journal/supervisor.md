# Supervising PostgreSQL

All figures here are single runs on a 32-core virtual machine that other work kept at a load average
of 45 to 95. They show that something works, and its order of magnitude, and no more.

## Reaching a data directory that PostgreSQL's user cannot

PostgreSQL refuses to run as root, and people try things as root in `mktemp -d` (mode 0700) or under
`/root`. A socket's path may also have only 107 bytes. Rejected on paper:

- Opening up the parents changes the rights on directories that are not ours.
- A bind mount in a private namespace needs a capability that containers usually lack.
- `CAP_DAC_READ_SEARCH` would let PostgreSQL, and so any superuser, read every file on the machine.
- Sockets in `/tmp` solve only the length, and leave litter after a kill.

Instead the member opens the directory and lets PostgreSQL inherit the descriptor, so that
`/proc/self/fd/N/run` means the same in both processes. That grants exactly one directory, is always
short, and needs no quoting. It is used only when the plain path will not do, because it makes `ps`
harder to read. The operator tests all run in such a directory, with a quote and a comma in its name.

## Never unsupervised, never in the way

`PR_SET_PDEATHSIG` sends the postmaster SIGQUIT when the member dies. That leaves the case in which the
postmaster was killed too. Its pid file cannot tell whether backends are left, since pids are reused
and the file travels with copies. So every PostgreSQL process inherits a lock on `run`: whoever gets
that lock knows that none is left, and may delete the pid files. That makes PostgreSQL's own System V
segment needless, so it is marked for removal at once and cannot leak.

## Whose fault is a failed start?

Treating every failure as damage would answer a typo in the settings with an 800 GB transfer. Treating
none so would leave a member down that could heal. The member reads the kind of process and the
SQLSTATE from PostgreSQL's log prefix: a failure of recovery is damage unless it is a lack of disk or
memory, and anything else at the first start ends the member with PostgreSQL's own words.

**Bug, caught by the first run of the test for bad settings.** A misspelt setting made the member retry
for ever, saying only "exit status: 1". The prefix was set in the very file that PostgreSQL had
refused, so its complaint was not recognized, and an exit without a known cause counted as a kill. The
prefix is now on the command line, and only a signal counts as a kill.

## A hang

A query each second, and a knock at the postmaster every five. Silences are counted, not timed, so
that a pause of the whole machine does not restart PostgreSQL on waking. With all of one PostgreSQL's
processes stopped under 8,000 sales a second, its member refused writes after 1.2 s (as lagging),
said that PostgreSQL was silent after 3.7 s, and started a new one after 17 s. The others kept the rate.

## Idle cost

Five members, 30 s: the member's process took 0.45 to 0.60% of a core, the leader the most, and its
PostgreSQL 0.31 to 0.38%. **Wrong guess:** that the watchdog's new connection every five seconds was
PostgreSQL's share. A bare knock in its place gave 0.33 to 0.37%. Two thirds of it is processes that
come and go, which leaves autovacuum's workers; so their interval went from 20 to 30 s.
Nine members, 60 s, after that: PostgreSQL 0.20 to 0.24%, a follower's process 0.57 to 0.65%, and the
leader's 0.89%. So a leader of nine with its PostgreSQL takes 1.1%, and misses the aim of 1%.

## Checkpoints

After a kill under load, PostgreSQL replayed 540 MB of WAL in 5.8 s. So `max_wal_size` is capped at
2 GB, about 20 s. That member had been down for 10 s, and had caught up 4.4 s after PostgreSQL was
ready. A smaller cap costs more full-page writes; how many sales that costs was not measured.

## A rolling restart

SIGTERM to the leader and then to two followers, under 8,000 sales a second: no commit went
unanswered, the longest time without a commit was 49 ms, and the yardstick's check passed. The lead
moved in 8 ms, and each member was gone within 1 s. In the worst second p99 was 549 ms, against about
35 ms before. Why was not found out.
