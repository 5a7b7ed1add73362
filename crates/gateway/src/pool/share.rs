//! How much of a limited resource one role may take: backends, pinned backends, commits in flight
//! and memory all follow the same rule.
//!
//! It is the dynamic threshold of shared packet buffers (Choudhury and Hahne, 1998). A role may
//! grow while it has less than a fixed multiple of what is still free. One role alone gets eight
//! ninths of the whole, and whoever comes next finds something left. Roles that all want more end
//! up with equal shares. Nothing has to be configured, and nobody has to count the roles.

/// How many times the free remainder one role may have.
const FREE_MULTIPLE: usize = 8;

/// One role's use of a resource.
#[derive(Clone, Copy, Debug)]
pub struct Usage {
    pub own: usize,
    /// Of all roles, this one included.
    pub total: usize,
    pub limit: usize,
}

impl Usage {
    /// Whether the role may take more.
    pub fn may_grow(self) -> bool {
        self.own < FREE_MULTIPLE.saturating_mul(self.limit.saturating_sub(self.total))
    }

    /// Whether the role has so little that it should get more even if others have taken all.
    pub fn is_small(self) -> bool {
        self.own < (self.limit / FREE_MULTIPLE).max(1)
    }
}
