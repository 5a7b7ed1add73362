# An import dropped `client_encoding`, and a restore `interlock.portable_types`

**State:** mended

**Scripts:** none

**Found by** an independent test of the operator's tools, by reading.

**How it showed.** The text of a client that names no encoding was read as UTF-8. After a restore, values of a type that the operator had vouched for were refused.

**Cause.** Neither was on the list of settings that are carried, nor was `interlock.trial_patience`.

**Fix.** Two become settings of the database. `interlock.portable_types` cannot, so `init` writes it into the founder's settings, and says that further members need it.

**Test.** `operations::import_settings`: `an_import_keeps_the_encoding_…` and `a_restore_keeps_the_types_…`.

**Cost.** None.
