//! The gRPC services, one to a file. Each has a function `method`, which finds a method by its path.
//!
//! To add a service, give it a file here and a line in `route`.

pub(super) mod auth;
pub(in crate::api) mod backup;
pub(super) mod batch;
pub(super) mod cluster;
pub(in crate::api) mod handler;
pub(in crate::api) mod hash;
pub(super) mod health;
pub(super) mod kv;
pub(in crate::api) mod leaderless;
pub(super) mod lease;
pub(super) mod locks;
pub(super) mod maintenance;
pub(super) mod node;
pub(super) mod promotion;
pub(super) mod snapshot;
pub(super) mod standbys;
pub(super) mod upgrade;
pub(super) mod vouch;
pub mod watch;
