//! Runs a cluster on one machine.
//!
//! The [`network`] module emulates links with a round trip, jitter, loss and a bandwidth cap.

pub mod network;
