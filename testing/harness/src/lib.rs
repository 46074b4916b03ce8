//! What tests and benchmarks can do to a cluster of real processes. Nothing in this crate ships.
//!
//! - [`mount`] gives a node a disk that can lose power, fill up, fail or hang.
//! - [`partitions`] cuts the links between nodes.
//! - [`cgroup`] limits a node's memory, CPU time or disk writes.
//! - [`certificates`] issues certificates for a cluster under TLS.
//! - [`status`] fetches a node's `/status` page, and [`runtime`] runs such calls.
//!
//! The launcher and the emulated network are in `tidemark-cluster`, and the workload is in
//! `tidemark-bench`, because `tidemark dev`, `sweep` and `floor` ship with them.

pub mod certificates;
pub mod cgroup;
pub mod mount;
pub mod partitions;
pub mod runtime;
pub mod status;
