//! Reads the pages of a B-tree.

use pgrx::pg_sys;

use crate::pg::sys;

/// The item that is a page's upper bound. The last page of each level has none.
///
/// # Safety
/// `page` is a locked page of a B-tree.
pub unsafe fn high_key(page: pg_sys::Page) -> Option<pg_sys::OffsetNumber> {
    // SAFETY: as the caller promises.
    let special = unsafe { &*pg_sys::PageGetSpecialPointer(page).cast::<sys::BTPageOpaqueData>() };
    (special.btpo_next != sys::P_NONE).then_some(sys::BT_HIGH_KEY)
}

/// A page of a B-tree that is above the leaves.
pub struct BtreePage {
    /// Leaves are at 0.
    pub level: u32,
    /// The items that link to children.
    pub children: std::ops::RangeInclusive<pg_sys::OffsetNumber>,
}

impl BtreePage {
    /// Reads a page, unless it is a leaf, deleted or empty.
    ///
    /// # Safety
    /// `page` is a locked page of a B-tree.
    pub unsafe fn inner(page: pg_sys::Page) -> Option<Self> {
        // SAFETY: as the caller promises.
        unsafe {
            let special = &*pg_sys::PageGetSpecialPointer(page).cast::<sys::BTPageOpaqueData>();
            let is_inner = u32::from(special.btpo_flags) & (sys::BTP_LEAF | sys::BTP_DELETED) == 0;
            let first = high_key(page).unwrap_or(0) + 1;
            let children = first..=pg_sys::PageGetMaxOffsetNumber(page);
            (is_inner && !children.is_empty())
                .then_some(Self { level: special.btpo_level, children })
        }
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

/// The leaf where a key belongs, pinned and locked for writing, with any split of it finished.
///
/// # Safety
/// `index` is a B-tree of `table`, both are open for writing, and the key was made for it.
pub unsafe fn lock_leaf(
    #[cfg_attr(pg_before = "16", expect(unused_variables))] table: pg_sys::Relation,
    index: pg_sys::Relation,
    key: sys::BTScanInsert,
) -> pg_sys::Buffer {
    let mut leaf = 0;
    // SAFETY: as the caller promises. The snapshot served only `old_snapshot_threshold`.
    unsafe {
        sys::_bt_search(
            index,
            #[cfg(not(pg_before = "16"))]
            table,
            key,
            &mut leaf,
            pg_sys::BUFFER_LOCK_EXCLUSIVE as _,
            #[cfg(pg_before = "17")]
            std::ptr::null_mut(),
        );
    }
    leaf
}
