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

A turn is waited for, and kept, for 900 ms at most. So somebody who never answers delays the logins from that address by that much, and keeps nobody out.

## Figures

Five members and the driver shared five cores of a very busy machine. This is the driver's processor time for a run that only connects, in seconds. What exceeds the lowest is mostly logins done twice.

| Clients | `de37ec2` | Before | In turn |
|---|---|---|---|
| 960 | 17.7, 21.1, 19.5, 22.2, 18.7, 19.3 | 24.4, 21.8, 24.8, 27.0, 23.3, 28.7 | 18.8, 16.8, 17.2, 18.2, 17.9, 21.3 |
| 1,500 | | 39.3, 31.5 | 20.1, 24.4 |

**With five addresses every one of those runs started, so this does not show that the failure is gone.** We could not bring it about on a busy machine, even by pausing the members while the driver made its threads.
Nor do we know why `de37ec2` wasted less. A host that has one address to try, and more clients than it can serve within their limit, still fails, as it would with PostgreSQL.
