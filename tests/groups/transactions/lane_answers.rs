//! Cases in which a lane could easily answer otherwise than PostgreSQL.

use super::lane_bypasses::{begin, start, tell};

#[test]
fn a_duplicate_is_found_under_a_partial_index_that_was_built_after_its_rows_update() {
    let group = start(2, &[]);
    let (owner, buyer) = (group.session(1), group.session(2));
    tell(&group, 5, |seat| {
        owner.run(&format!("UPDATE {seat} SET n = id"));
        owner.run(&format!("CREATE UNIQUE INDEX ON {seat} (n) WHERE n > 0"));
        let entered =
            begin(&group, 2, &buyer, "BEGIN", &format!("INSERT INTO {seat} VALUES (6, 6)"));
        buyer.fails(&format!("INSERT INTO {seat} VALUES (7, 1)"), "23505");
        buyer.run("ROLLBACK");
        entered
    });
}
