# `upgrade finalize` failed although it had taken effect

**State:** mended

**Found by** an independent test of a rolling upgrade from 0.2.0.

**How it showed.** Now and then the command ended with "could not rename member.new", and the group was in format 11 all the same.

**Cause.** The command and the member's own watch both raise the format in the data directory's label. They shared one draft file, and had no lock. By reading, one could also have renamed the other's draft before it was flushed.

**Fix.** Every change of the label holds a lock from its read to its write.

**Test.** `storage::data_dir::tests::writers_of_the_label_take_turns`.

**Cost.** None.
