//! Finds the columns of a table that a sequence fills.

use pgrx::pg_sys::{self, Oid};

use crate::pg::backend::text;
use crate::pg::compat;

/// As sql/20-sequences.sql installs it.
pub const NEXTVAL: Oid = Oid::from_u32(9901);

/// The identity columns of a table, and those whose default calls `nextval`.
///
/// # Safety
/// `table` is open.
pub unsafe fn serial_columns(table: pg_sys::Relation) -> Vec<usize> {
    let call = format!(":funcid {} ", NEXTVAL.to_u32());
    // SAFETY: as the caller promises. It has that many defaults, each the text of a tree.
    unsafe {
        let layout = (*table).rd_att;
        let defaults = (*layout)
            .constr
            .as_ref()
            .into_iter()
            .flat_map(|all| (0..all.num_defval.into()).map(move |at| &*all.defval.add(at)));
        let drawn = defaults.filter(|it| text(it.adbin).contains(&call));
        let columns = compat::attributes(layout).iter().enumerate();
        let identities = columns.filter(|it| it.1.attidentity != 0).map(|it| it.0);
        identities.chain(drawn.map(|it| it.adnum as usize - 1)).collect()
    }
}
