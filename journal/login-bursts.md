# A burst of logins

## The problem

The yardstick opens 960 connections at once, each with a limit of 2 s, and gives up when one has timed out at all five members. [On a quiet machine](lane-on-five-members.md) that happened in 11 of 12 runs,
and in 1 of 3 with `de37ec2`. We took it that logins had become slower in the server.

## The cause

The time goes in the driver. Its libpq spends 13 to 19 ms of processor time on a login, so 960 need 2 s or more of seven cores. If all get their SCRAM challenges together, they share the cores and
finish together, too late. They then go to the next member together, and do the work again. With a single address and five cores, 480 clients failed with both builds alike, after the driver had used 8 s of processor time.

## The options

| Option | Verdict |
|---|---|
| A quicker server | It would only send the challenges closer together |
| Fewer rounds of stretching for generated passwords | Helps no other role, and SCRAM's standard asks for 4,096 |
| **Challenge 32 clients of a host at a time** | Chosen. The first get in early, and one that times out while it waits has spent nothing |

A turn is kept for 900 ms at most. It is waited for no longer either, unless the host has meanwhile proved 32 passwords in their turns. So somebody who never answers delays the logins from that address by that much, and keeps nobody out.

## Figures

Five members and the driver shared five cores of a very busy machine. This is the driver's processor time for a run that only connects, in seconds. What exceeds the lowest is mostly logins done twice.

| Clients | `de37ec2` | Before | In turn |
|---|---|---|---|
| 960 | 17.7, 21.1, 19.5, 22.2, 18.7, 19.3 | 24.4, 21.8, 24.8, 27.0, 23.3, 28.7 | 18.8, 16.8, 17.2, 18.2, 17.9, 21.3 |
| 1,500 | | 39.3, 31.5 | 20.1, 24.4 |

**With five addresses every one of those runs started, so this does not show that the failure is gone.** We could not bring it about on a busy machine, even by pausing the members while the driver made its threads.
Nor do we know why `de37ec2` wasted less. A host that has one address to try, and more clients than it can serve within their limit, still fails, as it would with PostgreSQL.

## Bursts of more than 900 ms

At first every login gave up its wait for a turn after 900 ms. So all that were left were challenged together after all. Now they wait for as long as the queue moves.

These are 960 libpq threads against one member, on a machine with a load of 200 to 370. The builds were not optimized fully, and the driver got little more than one core. Times are in seconds, from three runs each.

| | Before | While the queue moves |
|---|---|---|
| Median login, without a timeout | 7.0, 6.7, 7.0 | 4.0, 4.3, 4.4 |
| Slowest login | 8.0, 7.6, 8.1 | 9.0, 8.0, 7.0 |
| The driver's processor time | 8.9, 9.6, 8.9 | 8.5, 7.3, 7.5 |
| With a timeout of 2 s: the driver's processor time | 4.4, 11.3, 7.5 | 3.1, 2.8, 3.5 |
| With that timeout: logins that failed | 807, 773, 826 | 770, 807, 729 |

So less is wasted before a client tries its next host, but **the slowest login is no quicker.** With three members and a driver that got still less time, no gain showed.
That time is the driver's: with a password that is stretched only once, the slowest of 960 logins to three members took 0.8 to 1.2 s, at a load of 80.
The yardstick was not run again. The test is `a_long_burst_stays_in_turn_only_if_its_passwords_are_right`.
