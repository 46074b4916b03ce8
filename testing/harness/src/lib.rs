//! Tools for putting a cluster of real processes under stress. Nothing in this crate ships.

pub mod cluster;
pub mod mount;
pub mod runtime;
