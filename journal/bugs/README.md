# Bugs

A file for each bug, with these parts:

- **State:** mended, open, or a limit. A limit is what a user has asked for by a setting or an order, or what PostgreSQL does too. It is stated in docs/limits.md, once someone else has checked that. An open bug has a test in `tests/groups/open`, and a line in the README's known issues.
- **Scripts:** the reproductions that first showed it.
- **Found by:** who saw it first. An entry without this says so under **Scripts**, or came from the review of `ed69019`, whose scripts and notes it names.
- **How it showed**, **Cause** and **Fix**.
- **Test:** what fails without the fix.
- **Cost:** speed, availability, formats and protocols.
- **Tried and failed**, and what an **independent attack** on the fix found.
