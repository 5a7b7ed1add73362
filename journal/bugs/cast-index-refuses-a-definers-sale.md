# A sale was refused under an index on a cast

**State:** mended

**Scripts:** none.

**Found by** an independent tester of the fix of [rows-that-were-not-compared](rows-that-were-not-compared.md), which caused it.

**How it showed.** Under an index on `(d->>'n')::int`, a transaction got `0A000` if a definer with a schema of its own wrote the table, and its caller or a cascade then did so too.
So did one that wrote the table under 300 paths. A domain, a function in C, a `RETURN` body and a function with its own `SET search_path` did the same.

**Cause.** Both refusals met every index that runs anything but built-in functions, though these keys cannot depend on the path.

**Fix.** Before either refusal, `table/lookups.rs` reads the indexes' expressions for a function that may look a name up by its caller's path. If there is none, the write goes on.

**Test.** `rights::paths::keys_that_look_no_name_up_are_written_by_any_roles_under_any_paths`, which failed before.

**Cost.** None for a transaction that was accepted before.

**Limit.** A function whose body is a string and that has no `SET search_path` still counts, whatever it does, even if a savepoint has taken the definer's row back. So does one with default arguments,
and a `RETURN` body that reads a table or calls a built-in function which is not immutable. A function in C that is declared immutable is believed.

**Independent attack.** A path with `"$user"` in it passed for a fixed one. That is mended, and showed [an older bug](key-depends-on-the-role.md).
