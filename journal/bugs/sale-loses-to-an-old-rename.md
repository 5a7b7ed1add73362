# A sale got `40001` for a schema's rename that had long been over

**State:** mended

**Scripts:** none. It came with [another fix](migration-loses-an-open-sale.md), and was found by attacking that.

**How it showed.** A backend was idle during the rename. Its next writer lost if any other schema was created or changed while it was open.

**Cause.** The backend noted only that its caches had heard of some schema, and then distrusted all since its last transaction.

**Fix.** It notes which.

**Test.** `a_sale_does_not_lose_to_a_swap_of_schemas_that_came_before_it`, in `transactions/snapshots.rs`.

**Cost.** None. Such a first writer still loses if the renamed schema itself is granted on meanwhile, or the caches are reset.

**Independent attack.** After a swap that its backend had slept through, a sale committed into the right table beside the creation, rename and drop of another schema. Beside a second swap it got `40001`, and left no row.
