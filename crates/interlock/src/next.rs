//! `interlock` once more, under the name that the tests of upgrades use.

include!("main.rs");
