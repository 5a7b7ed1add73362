# SIGTERM ended a transaction after ten seconds

**State:** mended

**Scripts:** `drain-ends-a-transaction-after-ten-seconds.py` (K201)

**Found by** an independent test of the operator's tools.

**How it showed.** The guide said that transactions finish, and the systemd unit allowed 120 s. One of 15 s was rolled back.

**Cause.** A fixed limit in the gateway, which no guide named.

**Fix.** After SIGTERM the member goes on being supervised, and waits for 90 s in all (`member/src/drain.rs`). It waits only 10 s more once it could commit nothing anyway, or gets SIGINT. The guide names both limits.

**Options.** Without any limit, one forgotten transaction would have systemd kill the member, and cost a crash recovery.

**Test.** `operations::changes::a_transaction_outlasts_sigterm_by_more_than_ten_seconds`.

**Cost.** A stop can take 80 s longer.

**Upgrades.** A trial of an older build had counted ten lost connections in each rolling upgrade, and we listed that as a defect. An upgrade's restart is this same drain. `operations::rolling_upgrades::a_member_that_restarts_for_an_upgrade_lets_its_open_transactions_commit` passed without any change, for six kinds of transaction. A connection still ends between two transactions, with `57P01`.
