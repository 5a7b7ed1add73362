# A member closed its only client after its overload had ended

**State:** mended

**Scripts:** `quiet-member-closes-its-only-client-as-overloaded` (K357).

**Found by** an independent test of `move-in` in 0.2.0.

**How it showed.** Ten seconds after a crowd had left, with nothing queued, a client got `57P01`, "This member is overloaded".

**Cause.** `Balancer::should_close` asked for a queue only to begin closing, and then went on until the load was even. One busy client keeps it uneven for good.

**Fix.** It stops once no transaction has waited for a backend for half a second.

**Test.** `the_clients_that_a_crowd_leaves_behind_are_left_alone`.

**Cost.** Clients are spread only until nothing queues, and no longer until all members have the same load.
