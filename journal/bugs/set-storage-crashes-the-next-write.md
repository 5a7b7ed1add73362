# A write right after `SET STORAGE` on a column with a trigram index crashed its member

**State:** mended

**Scripts:** none. The fix is carried over from [the work that was set aside](../set-aside-work.md), where the fuzzer found it.

**How it showed.** `ALTER TABLE station ALTER name SET STORAGE EXTENDED; UPDATE station SET name = 'Leeds'` in one transaction ended in a segmentation fault.

**Cause.** PostgreSQL copies the new storage to the index, whose keys must be plain, and we put that right in the catalog. We did so while the index was open,
and PostgreSQL does not read an open index's columns again. So the backend kept the wrong description until its transaction ended.

**Fix.** The index is closed first.

**Test.** `ddl::fuzzed::setting_a_columns_storage_does_not_make_its_trigram_index_crash_appliers`.

**Cost.** None.

**Independent attack.** Read, and nothing found. The changed test does all that it did, and one more write.
