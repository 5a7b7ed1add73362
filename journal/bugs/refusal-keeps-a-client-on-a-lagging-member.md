# A refusal did not say why, and kept its client on a member that had stepped aside

**State:** mended

**Scripts:** none.

**Found by** reading every place that raises `53000`, after [the opening](../the-opening.md#the-hour) had turned 13,643 buyers away.

**How it showed.** All refusals had one text and one metric, so that run cannot be traced. Members had stepped aside 39 times in it.

**Cause.** The gateway raises `53000` for five reasons. The extension raises none.

| `refusals_total{cause}` | The message ends in | Decided in | When |
|---|---|---|---|
| `crowd` | a crowd waits for backends | `pool/queue.rs` | More than a loop's share of 512 wait for a backend or a lane, and one of them for `queue_wait_max_ms`. From then on others are refused after 5 ms. |
| `departures` | others have given up waiting for backends | `pool/patience.rs` | The queue is shorter, but four clients have left it within 30 s. |
| `hot_row` | too many wait for one row | `hot/row_queue.rs` | Either of those holds for a row's queue, or the role is a crowd. |
| `row_wait` | its turn at a row did not come | `shell/waiting.rs` | After 30 s. |
| `logins` | refused clients keep logging in again | `pool/login_throttle.rs` | A login would wait too long for its turn. |

One of them was needless. A member whose disk stalls fills its queue, and then steps aside as `lagging`. Those still in the queue got `53000`, which tells them to wait and keep the connection, while other members had room.

**Fix.** The message and the metric name the cause, and `interlock bench` counts by it. A member that lags gives `25006` or `57P03` to those whom it sheds, as it does to newcomers, so they go elsewhere.

**Not known:** how many of the 13,643 that would have spared. With 625 clients on each member, a stall of half a second is enough for `crowd`, and a member steps aside only later. The run was not repeated.

**Test.** The gateway's `a_member_that_has_stepped_aside_sends_those_whom_it_sheds_elsewhere`, the pool's tests, which name each cause, and `clients::pools::a_crowd_is_shed_before_it_runs_and_a_few_hundred_wait`.

**Cost.** None.
