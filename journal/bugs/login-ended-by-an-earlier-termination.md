# A new session got `57P01` from a termination that had been answered before it logged in

**State:** mended

**Scripts:** none. `the_usual_sweep_after_a_lockout_ends_sessions_on_every_member` failed once, under random pauses.

**How it showed.** After `interlock.terminate_sessions` had returned on one member, a client logged in on another, and was ended at once.

**Cause.** A login notes the count of terminations, and then looks its role up behind a barrier. A member that was behind applied the termination in between, and took it for a later one.

**Fix.** If the count has changed meanwhile, the login notes it and looks its role up once more. The count is still read before the look-up that admits it, so no lock-out is missed.

**Test.** `clients::terminations::a_login_on_a_member_that_is_behind_is_not_ended_by_an_earlier_termination`.

**Cost.** A second look-up for a login that meets a termination.

**Independent attack.** By reading only. A look-up never joins a batch whose barrier has begun, so the second sees every lock-out that its count includes. A termination that comes during the second still ends the login, which is the safe side.
