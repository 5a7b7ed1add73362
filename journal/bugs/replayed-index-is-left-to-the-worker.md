# After a plain `CREATE INDEX`, a member that had been away had the index invalid for a moment

**State:** mended

**Scripts:** none.

**Found by** `an_old_writer_cannot_make_an_index_build_stop_its_member`, which failed once on an overloaded machine.

**How it showed.** The members were compared after a synchronized read, and one of them had the index invalid. That changed no answer.

**Cause.** A build also reads deleted rows that a snapshot may still see, and the index's expression failed on one. The member rolled back the old writer that had kept that row. But the replay's own snapshot
was taken while the writer ran, and kept the row too. So every try failed, and the replay left the index empty for the worker, which is nearly always quicker than the next client.

**Fix.** A replay that has left an index empty adds the live rows itself (`index::finish_in_replay`). The index stays invalid only if one of those fails.

**Test.** `ddl::sabotage::an_index_whose_build_meets_a_deleted_row_is_valid_without_the_members_worker` holds the worker still, and failed before. The test that first showed it is unchanged.

**Cost.** That member applies no later commit until it has read the table once more.
