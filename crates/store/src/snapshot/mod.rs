//! Copies a snapshot of the state to another node.

pub(crate) mod checkpoint;
pub(crate) mod incoming;
pub(crate) mod listing;
