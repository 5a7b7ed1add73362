# A prepared statement stored other text after a `SET`

**State:** mended

**Script:** prepared-statement-changes-its-text-after-a-set.py

**Cause.** The gateway keeps the client's bytes, and had them parsed again under the present `client_encoding` and `standard_conforming_strings`.

**Fix.** The backend reports by which of those it reads each statement. If one that is not ASCII, or has a backslash, would now be read differently, it is refused with `0A000`
before it runs. That holds for the unnamed statement too. It is a refusal and not PostgreSQL's answer, because programs set these two when they connect, and hardly ever
between preparing such a statement and running it.

**Test.** `a_prepared_statement_never_changes_its_text`.

**Cost.** That refusal, and a new report from the extension to its gateway.

**Independent attack.** Some 5,000 random sessions, many of which changed these settings between pipelines and within them, were compared with plain PostgreSQL while their backends changed. No text was read differently,
and the settings made no difference but this refusal and one warning that a Parse of a duplicate name left out. By reading, an unnamed statement that a convoy had parsed escaped the check, since its rider never learned how it was read. Such a transaction now runs alone if the statement is not ASCII
or has a backslash: `an_unnamed_statement_whose_reading_matters_does_not_ride`. The bodies of functions [were read by another client's setting](constant-of-another-client.md).
