//! Tests against real groups, a folder for each subject and a module for each topic. The harness
//! is in `../src`.

mod clients;
mod data;
mod ddl;
mod documents;
mod faults;
mod feed;
mod interleavings;
mod open;
mod operations;
mod rights;
mod tools;
mod transactions;
mod versions;
