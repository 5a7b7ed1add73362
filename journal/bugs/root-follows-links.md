# PostgreSQL's user made a member that ran as root overwrite any file

**State:** mended

**Scripts:** `postgres-user-makes-root-overwrite-any-file.py`

**How it showed.** A link that was left in `pg` was written through during the next state transfer. By reading, a link in place of the settings also kept an operator's command from giving up root.

**Cause.** `files::replace` followed links, and a transfer followed those to directories. `Owner::of` looked only at where a link led.

**Fix.** A draft is created exclusively. A transfer opens each part of a path without following links, and a tree is pruned or given away through open directories. The owner of a link on the way to the settings, or of their directory, counts as their owner.

**Test.** `replacing_a_file_follows_no_link` and `a_walk_is_not_led_out_of_its_tree` in `member/src/storage/files.rs`, and the test in `owner.rs`, which shows its bug only to root.

**Cost.** None.

**Independent attack.** Reading found four more places. Root wrote its note of the flushed WAL through a link in `pg`, and would have emptied the target of one in a spool's place.
A donor, and `init --from`, read any file for PostgreSQL's user, through a linked directory or any link. The first two now follow no link, and the others only to that user's own files
(`files::open_within`), so a source with a link to a file of root's is refused. The tests are in `wal.rs`, `spool.rs` and `files.rs`.
