# Any role could keep every member from starting again

**State:** mended

**Scripts:** none. It came with the fix for [members-with-other-locales](members-with-other-locales.md).

**How it showed.** `CREATE COLLATION ... (version = '1')` and a domain on it. At its next start a member stayed `stopped`, before it could apply a `DROP`.

**Cause.** Where we had no note of a locale, PostgreSQL's own version decided. That was meant for an adopted database, but a collation that no key uses has no note either.

**Fix.** PostgreSQL's versions count once, when the table of notes is made.

**Test.** `operations::locales::no_role_stops_a_member_with_a_collation_of_another_version`. A test in `operations::import` shows that an adopted index is still caught.

**Cost.** `init --from` needs the database's locales on its machine, as the member did.

**Independent attack.** 16 odd ICU and libc collations were accepted: false or empty versions, an empty name, quotes and line feeds, reordered scripts, mixed categories. Each got a domain and a key, beside indexes that name odd time zones, one of them temporary.
Two members were then killed. Both came back, and all agreed.
