# A withdrawn password read on a member that was cut off

**State:** mended

**Scripts:** none. It is what remains of [withdrawn-password-writes](withdrawn-password-writes.md).

**How it showed.** A password was changed while a member was cut off. The old one still logged in there with `interlock.consistency = local`, and read (D62, K221).

**Cause.** That member cannot know of the change. It sees the same whether or not there was one, so it must admit both a right and a withdrawn password, or neither.

**Fix.** Neither: a login that has passed no barrier gets `57P03`, or waits as others do. Sessions that are open go on reading. `clients.unchecked_logins` brings the former behaviour back.

**Test.** `rights::sessions::a_withdrawn_password_reads_nothing_on_a_member_that_is_cut_off`. Other tests run under that setting, since they look into members that are cut off.

**Cost.** By default no new `local` reader gets into a member that is cut off, lagging or stuck. That is why this refusal was first built and dropped. An operator still has `interlock inspect` there.

| Option that lost | Why |
|---|---|
| A limit on the time since the last barrier | It refuses right passwords in a long cut all the same, and admits wrong ones in a short one. |
| That limit for all but superusers | It leaves the most dangerous passwords. |
| `ALTER ROLE` waits for all members | No password could be withdrawn while one is down. |

**On PostgreSQL 15** a standby without its primary admitted the old password and gave its rows, as a member does with that setting.
