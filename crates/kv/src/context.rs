//! What a request's outcome may depend on besides the rows.

use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Term};

/// The facts about the cluster under which a request is evaluated. The default allows only what every
/// cluster does.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Context {
    /// The version in the committed membership. It says which requests exist.
    pub version: ClusterVersion,
    /// The time. A draft keeps the time at which it was begun, and a read is told no milliseconds.
    pub time: LeaderTime,
    /// In a draft, the weight of keys beyond which it hides them instead of listing them. Only a draft may hide any.
    pub listed_weight_max: Option<usize>,
    /// Whether the users are in [quarantine](crate::Quarantine), as of the last entry applied. Only a write is told.
    pub are_users_locked_out: bool,
}

/// What a leader knows of the time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LeaderTime {
    /// The term that it leads.
    pub term: Term,
    /// It has led for at least this long, as measured after the request arrived.
    pub millis: u64,
    /// The last revision at which the cluster may have lost an acknowledged write, or zero.
    pub lost_through: Index,
}
