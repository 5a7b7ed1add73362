# The decisions of state transfer

**The problem.** The simulation handed a member another's state in one step, from anyone who ran. The real rules were
spread over the supervisor, the donor and the recipient, and nothing but a few stories tested them. A search of `cd0657a` and
the [independent check](independent-check.md) found five faults in them:

| Old rule | What came of it |
|---|---|
| After 3 s in which nobody claimed a database, keep a doubtful copy | A slow link looked the same. A torn copy went online and sold a seat twice. |
| Only an online member gives | A leader could not commit without the recipient, so it was not online, so it gave nothing. |
| Ask the members in one's own log | They had all been replaced. |
| Any directory `pg` counts as a database until a transfer begins | A torn copy was cleared as a voter. |
| Wait 60 s for an offer, then choose again at random | A stuck donor cost a minute, and could be chosen again. |

The rules are now `consensus/src/transfer.rs`, and the simulated members use it.

## Keeping a doubtful database

| Option | Verdict |
|---|---|
| Keep it once a majority has *said* that it has nothing | Wrong for a torn copy. Members whose PostgreSQL hangs for a moment say just that, and it says nothing about the copy. |
| Look for the tear | A page from before a checkpoint that fell inside the copy looks sound. |
| **An operator's word** | Chosen. It is needed on one member only, and the others then copy that one, so they are at least identical. |

We had taken "keep my own" for one decision, and it is two. A database on which recovery or an applier *failed* will fail again if
the fault is still there, so trying it again risks nothing, and is how a group gets past a fault that all share. That stays automatic.

The price: a group whose disks were all copied after a crash used to start by itself, and now waits. Its test was changed to say so.

## Who gives

| Option | Verdict |
|---|---|
| The leader may give though it is not online | Not enough: the leader may itself have a log and no database. |
| Anyone whose PostgreSQL runs | A member that is far behind gives a database that the leader's log does not reach, and 800 GB are copied for nothing. |
| **Anyone who is online, or has applied all that its leader calls committed** | Chosen. While the group stands still, every sound member gets there. |

Asking one member after another took up to 6 s for each silent one. The question is now separate from the request for an offer,
and goes to all at once.

## What the simulation shows

Transfers now take time, discard the database first, and are cut short. There are three new faults (a torn copy, a failed
database, a donor that makes no offer), and two new endings in which progress is asserted while some members stay dead.
Each of the first four old rules is a planted bug, which `make test` requires 500 seeds to catch:

| `--plant` | Caught as |
|---|---|
| `silence-is-evidence` | "member 7 diverges at entry 30" |
| `only-online-donors` | "no commit" |
| `only-logged-donors` | "no commit" |
| `copy-counts` | "member 4 is counted without a database" |

The fifth has a story of its own.

## A loosened test hid a loss of data

Once transfers took time, we saw that a member which had given up its database still counted towards commits. Two of three could be in that state while the
log moved on, and one failed disk would then take the only database. We wrote that down as an assumption, and had the simulation withhold such faults.
A reviewer said, rightly, that this was the test bent around a defect. (It had also kept a member from healing its log, in seed 5040.)
The faults are now limited as they were before, and the system is mended.

| Option | Verdict |
|---|---|
| Keep the old database until the new one is whole | Twice the disk, and of no use: no log reaches it. |
| Let such a member count, but trim no log past what a majority's databases need | Sales resume at once. But the log grows without bound, and a second recipient restarts its log further on, which with five members leaves a gap. |
| **An entry commits only on a majority that have a database** | Chosen. One rule, in the leader's count. The price is that a majority which needs the recipient waits for the whole copy. |

The simulation checks this at every commit, and `--plant log-alone-counts` is the old rule. Since that wait can be long, a recipient
that restarts meanwhile must not become a suspect. It now stores the donor's checkpoint first, and its witness holds.

## Recognizing a copy

One file's `ctime` missed two cases: `rsync` skips that file, and a member that is shut down in the middle of a copy gives it a
control file that says "shut down". And it took `chown -R` for a copy, which would now stop a group after a power cut.

| Option | Verdict |
|---|---|
| No page may be newer than the end of the WAL | Reads 800 GB, and misses the commoner tear: a page that is too *old*. |
| The witness | Gone after a reboot, and knows only the log. |
| **The times of all files** | Chosen. PostgreSQL's writes leave `ctime` equal to `mtime`; a tool that keeps times cannot. A digest of all sizes and times, taken at shutdown, says whether a copy is whole. |

It is still evidence about tools, not about contents. What it misses is in [known defects](../docs/known-defects.md). `interlock verify` uses
one of those gaps to imitate a snapshot.
