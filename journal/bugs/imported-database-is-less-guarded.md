# An imported database had no page checksums, and took Interlock's own tables for a user's

**State:** mended

**Scripts:** none

**How it showed.** `data_checksums` stayed off, as `initdb` leaves it, so neither a read nor a donor could notice a damaged page.
A superuser's `TRUNCATE interlock.applied` was logged, and had to be voided.

**Cause.** Only a new database got checksums. And the extension knows its own objects by OIDs below 16384, which they got only in a new database.

**Fix.** `init --from` runs `pg_checksums --enable` on its copy, and turns the counter of OIDs back while it makes our objects.

**Test.** `operations::import::an_imported_database_is_guarded_like_a_new_one`.

**Cost.** `init` writes a database without checksums once more. A group that was founded before gets them when a backup of it is restored, and keeps its OIDs.

**Independent attack.** A member that joined had checksums too. A superuser could neither update nor drop Interlock's tables, but could [truncate them](truncation-of-our-table-stops-a-member.md).
