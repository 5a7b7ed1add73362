# Optimistic writers passed healthy holders while the lead was slow to move

**State:** mended

**Scripts:** `rival-passes-a-healthy-holder-while-the-lead-is-slow-to-move.py` (K125).

**Found by** the author of screening, who listed it. An independent test of the known bugs first showed it.

**How it showed.** The leader was 500 ms away, and its PostgreSQL kept crashing. Six of six holders on healthy members lost their `COMMIT`.

**Cause.** A manager that had not got the lead after 1.5 s suspended screening. And a leader gave up a hand-over after 500 ms, so a busy one with a longer round trip never completed one.

**Fix.** Screening is never suspended. That state keeps its meaning in old logs. Writers without locks now depend on the lead's moving, so three ways in which it did not are closed:

- A hand-over that follows a failed one gets twice the time, up to 4 s, as long as the successor is heard.
- A manager that lags or is no voter asks for the lead on behalf of an online voter.
- A leader that cannot register, because its PostgreSQL hangs, hands over.

The last two come of reading, and have no test.

**Rejected.** A longer wait before the suspension, which only makes the loss rarer. Asking for the lead even if the leader serves: a former manager that is far behind in the log would keep moving it.

**Test.** `screening_stays_on_while_a_row_is_held_however_long_another_member_leads` in `locks`, and the simulation's `a_busy_leader_hands_over_although_…`. The simulation no longer excuses any holder's loss.

**Cost.** While rows are locked and the leader cannot screen, writers without locks wait until the lead has moved. A hand-over that keeps failing holds up commits for up to 4 s at a time.
