//! The inside of a B-tree.

use pgrx::pg_sys::{self};

use crate::pg::sys;

/// A page of a B-tree that is above the leaves.
pub struct BtreePage {
    /// Leaves are at 0.
    pub level: u32,
    /// The items that link to children.
    pub children: std::ops::RangeInclusive<pg_sys::OffsetNumber>,
}

impl BtreePage {
    /// # Safety
    /// `page` is a locked page of a B-tree.
    pub unsafe fn inner(page: pg_sys::Page) -> Option<Self> {
        // SAFETY: as the caller promises.
        let (trailer, last) = unsafe {
            (
                &*pg_sys::PageGetSpecialPointer(page).cast::<sys::BTPageOpaqueData>(),
                pg_sys::PageGetMaxOffsetNumber(page),
            )
        };
        // A page with a right neighbour keeps its upper bound as its first item.
        let children = if trailer.btpo_next == sys::P_NONE { 1 } else { 2 }..=last;
        (u32::from(trailer.btpo_flags) & (sys::BTP_LEAF | sys::BTP_DELETED) == 0
            && !children.is_empty())
        .then_some(Self { level: trailer.btpo_level, children })
    }
}

/// The root of a B-tree, pinned and locked for reading. It is the invalid buffer if the tree is empty.
///
/// # Safety
/// `index` is an open B-tree.
pub unsafe fn read_root(index: pg_sys::Relation) -> pg_sys::Buffer {
    // SAFETY: as the caller promises. The table is needed only to create a root.
    unsafe {
        sys::_bt_getroot(
            index,
            #[cfg(not(pg_before = "16"))]
            std::ptr::null_mut(),
            pg_sys::BUFFER_LOCK_SHARE as _,
        )
    }
}
