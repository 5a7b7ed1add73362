//! What a member does together with the others, apart from commits and state transfer.

pub mod certificates;
pub mod enrolment;
pub mod extensions;
pub mod peer_rpc;
pub mod removal;
pub mod silence;
pub mod slots;
pub mod switch;
pub mod take_over;
pub mod upgrade;
