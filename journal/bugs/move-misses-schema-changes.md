# A move was called complete after some schema changes

**State:** mended

**Found by** an independent trial of `move-in`.

**How it showed.** A view that was changed during a move between two versions kept its old definition. So did a changed cast or parenthesis within one version. Dropped objects stayed, and owners, roles and rarer objects were not looked at.

**Cause.** A dump and a restore change the text of an expression, and so does another version. So expressions were left out, or compared without casts and parentheses.

**Fix.** Where two texts differ, the group reads and prints both, in a transaction that it rolls back, and the results must be equal. The first run notes the pairs that agree, so the pause reads only changed ones again. The comparison goes both ways, and covers owners, roles and the rarer kinds of object. After `--compare`, a table is compared again if its catalog rows or a publication have changed. Not taken: a fingerprint of the old schema at the first run, which would miss a change just after the dump.

**Test.** `feed::moving_in::no_change_to_the_schema_goes_unnoticed`, `feed::moving_in::rows_that_change_unsent_after_the_comparison_are_compared_at_the_finish`, `versions::major_upgrade::a_group_moves_under_load_with_its_roles_settings_and_sequences`.
