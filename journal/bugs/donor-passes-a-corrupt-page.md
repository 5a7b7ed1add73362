# A donor passed on a corrupt page whose header was garbage

**State:** mended

**Scripts:** none; it was suspected from reading.

**Cause.** A page was excused from its checksum if its LSN lay after the start of the backup, or if two bytes said that it was new.

**Fix.** Only a page of zeros is excused. One that is read in the middle of a write is read again, as before.

**Test.** `transfer::pages::tests::damage_to_a_pages_header_does_not_excuse_it`.

**Cost.** A page that is caught in a write delays the transfer by 20 ms.

**Independent attack.** The fix was read, and taken out for a run. That failed the test.
