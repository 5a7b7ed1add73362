//! Optimizations of PostgreSQL itself. No answer depends on any of them, and each has a
//! [switch](switches). `README.md` lists them.

pub mod busy_rows;
pub mod executors;
pub mod memory;
pub mod pacing;
pub mod small_tables;
pub mod switches;
pub mod wal_writer;

/// Defines the switches, and sets up the optimizations that are on. Call it in the postmaster.
pub fn install() {
    switches::define();
    busy_rows::install();
    executors::install();
    memory::install();
}

/// Asks for shared memory. Call it after all other requests, since it also places that memory.
pub fn request_memory() {
    busy_rows::request_memory();
    wal_writer::request_memory();
    executors::request_memory();
    memory::after_requests();
}

/// Creates what [`request_memory`] has asked for.
pub fn attach_memory() {
    busy_rows::attach_memory();
    wal_writer::attach_memory();
    executors::attach_memory();
}
