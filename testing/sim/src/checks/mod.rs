//! The checks.

pub mod calls;
pub mod healing;
pub mod history;
pub mod replicas;
pub mod votes;
pub mod watchers;
