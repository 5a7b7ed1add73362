# `interlock check` reported differences if one member had `quote_all_identifiers`

**State:** mended

**Scripts:** none

**Found by** an independent tester of the operator's tools.

**How it showed.** Members with the same data were said to differ.

**Cause.** The check compares names and definitions as PostgreSQL prints them, and fixed the other settings for printing but not this one.

**Fix.** It turns that off. A second tester found the same with `standard_conforming_strings`, which is now fixed too; seven other settings made no difference.

**Test.** `operations::operator::a_member_that_quotes_all_names_does_not_differ`.

**Cost.** None.

**Independent attack.** Members agreed with `quote_all_identifiers` and six other settings changed on one. `standard_conforming_strings = off` gave the same false alarm for any definition with a backslash; on b4 it no longer does.

**Independent attack.** The script for `standard_conforming_strings` passes, and the changed test keeps its old case. Nothing new was tried.
