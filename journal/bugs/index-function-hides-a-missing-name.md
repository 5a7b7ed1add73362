# An index's function hid a missing name, and a seat was sold twice

**State:** mended

**Scripts:** none

**Found by** reading [this fix](fixed-path-changes-an-index.md).

**How it showed.** The function calls one in `public` by a name that its text does not show, and returns null `WHEN OTHERS`. Its unique index took every duplicate.

**Cause.** The fixed path lacks that name, and PostgreSQL's error for it can be caught.

**Fix.** The backend notes the name in each such error. Once the function has returned, the call gets `0A000` if a trusted object of that name is in another schema.

**Options.** To make those errors uncatchable would refuse a function that only tests whether a name exists.

**Cost.** Such a function now needs `SET search_path`, and its index must be created again. The name is read from the message, so a language of `lc_messages` with other quotation marks hides all but functions and operators.

**Test.** `rights::key_names::a_function_cannot_hide_that_the_fixed_path_lacks_one_of_its_names`.
