//! The inside of a B-tree.

use std::ffi::{c_int, c_void};

use pgrx::pg_sys::{self};

unsafe extern "C-unwind" {
    /// From 16 on, this takes the table as well.
    pub fn _bt_getroot(index: pg_sys::Relation, lock: c_int) -> pg_sys::Buffer;
    pub fn _bt_mkscankey(index: pg_sys::Relation, entry: pg_sys::IndexTuple) -> *mut c_void;
    pub fn _bt_compare(
        index: pg_sys::Relation,
        key: *mut c_void,
        page: pg_sys::Page,
        item: pg_sys::OffsetNumber,
    ) -> i32;
}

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
        /// `BTPageOpaqueData`.
        #[repr(C)]
        struct Trailer {
            left: pg_sys::BlockNumber,
            right: pg_sys::BlockNumber,
            level: u32,
            flags: u16,
        }
        const LEAF_OR_DELETED: u16 = 0b101;
        // SAFETY: as the caller promises.
        let (trailer, last) = unsafe {
            (
                &*pg_sys::PageGetSpecialPointer(page).cast::<Trailer>(),
                pg_sys::PageGetMaxOffsetNumber(page),
            )
        };
        // A page with a right neighbour keeps its upper bound as its first item.
        let children = if trailer.right == 0 { 1 } else { 2 }..=last;
        (trailer.flags & LEAF_OR_DELETED == 0 && !children.is_empty())
            .then_some(Self { level: trailer.level, children })
    }
}
