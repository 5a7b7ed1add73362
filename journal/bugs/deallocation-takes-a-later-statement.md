# A `DEALLOCATE` took a statement that the pipeline prepared after it

**State:** mended

**Scripts:** none. Random pipelines were compared with plain PostgreSQL.

**How it showed.** A pipeline ran a function with a `DEALLOCATE`, prepared that name anew, and went on to close it. If that Close was skipped after an error, the statement was gone all the same. A second `DEALLOCATE` before the Close got `26000`.

**Cause.** The gateway notes what each message replaced, to undo it. A deallocation cleared that note for all later changes of the name, though only the first had replaced the deallocated statement.

**Fix.** Only the first is cleared. Without a later change, the statement itself is removed.

**Test.** `clients::leftovers::a_deallocation_spares_what_the_pipeline_prepares_after_it`.

**Cost.** None.
