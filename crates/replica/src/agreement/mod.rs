//! Elects a leader, commits its entries, and confirms its reads.
//!
//! | Module | What it decides or holds |
//! |---|---|
//! | `counting` | What a follower may commit before its leader has said so |
//! | `distance` | When the members are too far apart for the timeouts |
//! | `election` | When to campaign, and whose votes count |
//! | `extension` | Which entries a log takes while no leader can be elected |
//! | `log_stream` | Which old entries are read for a follower that lags, and when they are sent |
//! | `log_writer` | In which order changes go to the log, and when it syncs |
//! | `outbox` | When a Raft message may leave |
//! | `pulse` | Whether a leader has lately stood still, for the log |
//! | `read_index` | The leader's work for reads |
//! | `replication` | The leader's work for writes |
//! | `term_check` | Whether a majority confirms the leader's term, for a read on any node |

pub(crate) mod counting;
pub(crate) mod distance;
pub(crate) mod election;
pub(crate) mod extension;
pub(crate) mod log_stream;
pub(crate) mod log_writer;
pub(crate) mod outbox;
pub(crate) mod pulse;
pub(crate) mod read_index;
pub(crate) mod replication;
pub(crate) mod term_check;
