# An Execute of a portal that was never bound got `55000` or `25P02`, and not `34000`

**State:** mended

**Scripts:** none.

**Cause.** The gateway runs a deferred `BEGIN` in the unnamed portal, and left that portal behind. PostgreSQL has one there only if the client bound its `BEGIN` itself.

**Fix.** The gateway closes it, unless the client did bind it and has not closed it.

**Test.** `clients::leftovers::a_begin_leaves_a_portal_only_if_its_client_bound_one`. Four unit tests of the conversation script a backend's side of that `BEGIN`. They now have the Close and its reply, and nothing else in them changed.

**Cost.** One more small message, and no more round trips, for a `BEGIN` that came as a Query.

**Independent attack.** 1,160 random sessions of 20 pipelines each, with chains, savepoints, errors and `COPY`, got plain PostgreSQL's replies, but for [one SQLSTATE](stray-execute-crashes-postgres.md).
18 clients on three members made 7,845 sales of two hot rows with such a `BEGIN`, and each was counted once.
