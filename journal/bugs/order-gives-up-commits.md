# An operator's order gives up acknowledged commits

**State:** open

**Scripts:** none (K13, K14, K69)

**Found by** an independent review of the documents and the journal.

**How it shows.** A wrong `vouch`, `void --accept-loss`, `accept-copy`, `recover` or a false `disk_never_rolled_back` loses sales. `interlock.outcome()` then says `unknown`.

**Cause.** The members that could tell are out of reach.

**Considered.** Without such orders some outages would never end.

**Test.** `open::unnoticed::a_commit_that_a_wrong_vouch_lost_is_not_called_aborted`.
