//! The rows of the state, in RocksDB.

pub(crate) mod layout;
pub(crate) mod manifest;
pub(crate) mod repair;
