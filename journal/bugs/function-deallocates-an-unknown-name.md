# `DEALLOCATE` of an unknown name succeeded inside a function

**State:** mended

**How it showed.** PostgreSQL says `26000`. So it does for a name that the same query string or pipeline has just deallocated, which succeeded here too. No data was affected.

**Cause.** Only the gateway knows the names of statements that were prepared through the protocol. It marked the unknown ones in the text that it sent, and cannot see a function's.

**Fix.** The backend asks its gateway (`session/deallocate.rs`), which answers as of that message of the pipeline. Only the first `DEALLOCATE` of a simple query
goes unasked, if the gateway has marked no doubt. PDO, DBD::Pg and psqlODBC send it so and ignore its answer, so a timeout must have no wait there to fail.

**Test.** `a_name_is_deallocated_only_once_in_a_function_a_string_or_a_pipeline`.

**Cost.** A round trip within the member for every other `DEALLOCATE` of one name, and a new report from the extension.

**Independent attack.** Random sessions were compared with plain PostgreSQL, with functions that deallocate and that catch the error. `DEALLOCATE` itself never differed.
A pipeline [could still use](pipeline-outruns-a-deallocation.md) a statement that a function earlier in it had deallocated. That has been mended since.
