//! `interlock dev`, `bench`, `verify` and `fuzz` themselves.

mod bench;
mod command_line;
mod fuzz;
mod verify;
