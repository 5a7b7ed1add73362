//! Turns what a client's transaction does into a write set, and hands that off to the member.
//!
//! An ordinary commit passes [`rows`], which notes the written rows and later encodes them, then
//! [`claims`], which works out the keys that they claim, and then [`hand_off`]. [`transaction`]
//! holds the write set meanwhile.

pub mod claims;
pub mod convoy;
pub mod hand_off;
pub mod lock_client;
pub mod pg_cron;
pub mod rows;
pub mod transaction;
