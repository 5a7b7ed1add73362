//! `interlock dev`, `bench` and `verify` themselves.

mod bench;
mod command_line;
mod verify;
