# A row that named a dropped overload could not be deleted by itself

**State:** mended

**Scripts:** none; what was left of [this](row-that-names-a-dropped-table.md)

**How it showed.** `0A000`, for rows that differed only in overloads that one statement had dropped, in indexes that were dropped concurrently, or in two objects of one name that one message had dropped.

**Cause.** An epitaph was made of a bare name and the time of the client's message. A concurrent drop wrote none.

**Fix.** It is made of the name, the types of the arguments, and a random number that each logged statement and each step on an index carries.

**Test.** `data::values::dropped_objects_are_told_apart_although_they_had_one_name`. `rows_that_differ_only_in_dropped_objects_…` had used overloads to show the refusal.
It now deletes their epitaphs, and asserts what it did.

**Cost.** A new field in the log. Objects that an older build had dropped before its backup was restored have no epitaph, and still get the refusal.

**Independent attack.** `data::values` passed across a real wraparound of OIDs. Rows that named tables which were dropped before an import got the refusal, and could be deleted together.
