# A group knows its size

The rule is in [the README of consensus](../crates/consensus/README.md#a-group-knows-its-size).

## The problem

Snapshots of [the founder](bugs/founder-goes-back-with-its-settings.md), or of [the first few members](bugs/first-members-go-back-together.md), served old data. Two tests showed it. We had a proof that no
member can tell such a snapshot from a small group after a power cut. But the proof needs a small group to resume by itself, and only our own D41 asked for that. The customer has five to nine members.

## Options

| Option | Verdict |
|---|---|
| Groups of fewer than five never resume by themselves | A group of three could never say that it is whole |
| One setting for how many disks may be old, with a quorum of a majority plus that many | It also weakens the rule for suspects in whole groups. Not taken |
| **A size, given at the founding and kept in the log** | Taken. It is how etcd and Consul start |

## What the model said

`simulation growth` grows a group from one member, lets any minority of its final disks go back to any snapshot, and asks whether members who lack a commit can elect.

| Rule while the group is short | Size | Grows to | States | Safe |
|---|--:|--:|--:|---|
| None, as before | 5 | 5 | 6 | no |
| It waits only after *all* have rebooted | 5 | 5 | 157 | **no** |
| Half of the voters are trusted | 5 | 5 | 157 | **no** |
| A majority is trusted, or half with no change pending | 3 | 3 | 58 | yes |
| The same | 5 | 5 | 6,420 | yes |
| The same | 7 | 7 | 1,596,054 | yes |
| The same | 3 | 5 | 283 | no: the stated limit |
| The same | 5 | 7 | 45,620 | no: the stated limit |

- **Our plan was the second row, and it is wrong.** A member that is cut off while the group grows stays trusted, and knows nothing. With snapshots of the others it makes "everyone". So more than half
  of the machines rebooting is enough to make a short group wait.
- **Elections are not the only way in.** That member may still believe that it leads, so the roll call and commits have the rule too. `two_snapshots_do_not_serve_with_a_member_that_missed_the_growth` tells both.
- **A trusted majority alone** would be simpler, and safe. But a pair would then need an operator after any one reboot, in the middle of every founding.
- Nine members were not run.

## Smaller decisions

**Replacing a member.** At first every short group waited. But a group of five that has removed a dead member is short for as long as the replacement takes, which is hours for 800 GB, and promise 1 covers a power cut then.
Two snapshots are no majority of its four voters, so we exempted it. We guessed that this was as safe as a whole group, and the model refuted that: a member can be left holding the uncommitted entry that made the group
whole again. So the exemption ends while a change is pending, which is for milliseconds. With that it is safe at 3, 5 and 7.

**The size does not follow the voters.** If it rose with each addition, adding a sixth member and then removing another would leave the group short. If it fell with each removal, shrinking and growing again would open the hole.

**The first start.** A founder has no witness yet, so it is a suspect in a short group, and would wait at once.

| Option | Verdict |
|---|---|
| Exempt a log that has only its first entry | An image of a machine that was made after `init` would serve alone |
| `init` writes the witness | Its directory appears only when the unit starts, and the settings are edited after `init` |
| An order that lasts an hour, like that of a recovery | `init` today and `run` tomorrow would need a `vouch` |
| **`init` notes the boot id, and the first start in that boot is trusted** | Taken |

**The older guards stay.** A sole voter with seeds, and up to four voters with incomplete logs, still wait. They are all that protects a group which outgrows its size, or which took its size from an older build.

## Cost

- A short group needs `interlock vouch` after a power cut. Without a `runtime_dir` a lone founder needs it after every restart, unless it was given `--members 1`. D41 is amended to say so.
- A whole group pays one comparison for each count of heads.
- A membership entry has up to three more bytes. Old entries are read as they are.
