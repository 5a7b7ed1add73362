# Bugs

A file for each bug, with these parts:

- **State:** mended, or open. An open bug has a test in `tests/groups/open`, and a line in the README's known issues.
- **Scripts:** the reproductions that first showed it.
- **How it showed**, **Cause** and **Fix**.
- **Test:** what fails without the fix.
- **Cost:** speed, availability, formats and protocols.
- **Tried and failed**, and what an **independent attack** on the fix found.
