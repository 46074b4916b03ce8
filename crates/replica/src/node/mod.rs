//! What every component works on: raft-rs, the log's progress, and what the peers have said.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `action` | What the replica asks of its host |
//! | `consensus` | The only user of raft-rs's fields |
//! | `context` | The parts that the components share |
//! | `durability` | How far the log has got, and so what may be acknowledged |
//! | `heard_starts` | Which process of each member has answered, and which starts it knows of |
//! | `links` | Which connections have failed, and whether the leader is dead |
//! | `log_view` | The log as raft-rs sees it |
//! | `peers` | What each peer has last said |
//! | `saved_starts` | Which of the peers' starts are on this disk |

pub(crate) mod action;
pub(crate) mod consensus;
pub(crate) mod context;
pub(crate) mod durability;
pub(crate) mod heard_starts;
pub(crate) mod links;
pub(crate) mod log_view;
pub(crate) mod peers;
pub(crate) mod saved_starts;
