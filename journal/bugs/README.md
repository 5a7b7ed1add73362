# Bugs

A file for each bug, with these parts:

- **State:** mended, or open. An open bug has a test in `tests/groups/open`, and a line in the README's known issues.
- **Scripts:** the reproductions that first showed it.
- **Found by:** who saw it first. An entry without this says so under **Scripts**, or came from the review of `ed69019`, whose scripts and notes it names.
- **How it showed**, **Cause** and **Fix**.
- **Test:** what fails without the fix.
- **Cost:** speed, availability, formats and protocols.
- **Tried and failed**, and what an **independent attack** on the fix found.
