//! Tidemark's own methods, served on the client port beside etcd's.

use bytes::Bytes;

/// Takes an [`Empty`] and returns a [`StatusReply`].
pub const STATUS: &str = "/tidemark.Node/Status";
/// Takes a [`BackupRequest`] and returns a [`BackupReply`].
pub const BACKUP: &str = "/tidemark.Node/Backup";
/// Takes an [`InitRequest`] and returns an [`InitReply`]. `FAILED_PRECONDITION` is a refusal.
pub const INIT: &str = "/tidemark.Node/Init";
/// Takes a [`VouchRequest`] and returns an [`Empty`]. It is safe to repeat. `FAILED_PRECONDITION` is a refusal.
pub const VOUCH: &str = "/tidemark.Disk/Vouch";
/// Takes an [`Empty`] and returns a [`FinishUpgradeReply`]. It is safe to repeat. `FAILED_PRECONDITION` is a refusal.
pub const FINISH_UPGRADE: &str = "/tidemark.Upgrade/Finish";
/// Takes a [`ReleaseSpans`](tidemark_kv::ReleaseSpans) and returns the [`Quarantine`](tidemark_kv::Quarantine). It is safe to repeat.
pub const RELEASE_SPANS: &str = "/tidemark.Rescue/ReleaseSpans";
/// Takes a [`ChangeStandbys`](tidemark_kv::ChangeStandbys) and returns the [`Standbys`](tidemark_kv::auth::Standbys) before it.
pub const CHANGE_STANDBYS: &str = "/tidemark.Standbys/Change";
/// Takes and returns a [`PromoteMessage`]. It is safe to repeat. `FAILED_PRECONDITION` is a refusal.
pub const PROMOTE: &str = "/tidemark.Promotion/Order";

/// An [`Order`](tidemark_core::promotion::Order) of `tidemark promote`, or the [`Report`](tidemark_core::promotion::Report) that answers it.
#[derive(Clone, PartialEq, prost::Message)]
pub struct PromoteMessage {
    /// Its JSON.
    #[prost(bytes = "bytes", tag = "1")]
    pub json: Bytes,
}

/// A request without fields.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Empty {}

/// The same as HTTP's `/status`.
#[derive(Clone, PartialEq, prost::Message)]
pub struct StatusReply {
    /// A [`Status`](tidemark_core::status::Status) as JSON.
    #[prost(bytes = "bytes", tag = "1")]
    pub json: Bytes,
}

/// What `tidemark init` repeats until the cluster exists.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct InitRequest {
    /// Random, not zero, and the same in every repetition. It is the upper half of the cluster's id.
    #[prost(uint32, tag = "2")]
    pub token: u32,
    /// Whether to refuse unless one member is a seed.
    #[prost(bool, tag = "3")]
    pub from_seed: bool,
}

/// Whether the request has to be repeated.
#[derive(Clone, PartialEq, prost::Message)]
pub struct InitReply {
    /// Why the request has to be repeated. This is absent once the node durably belongs to the
    /// cluster that was created for that token.
    #[prost(string, optional, tag = "1")]
    pub waiting: Option<String>,
}

/// The operator's word that one process runs on the latest copy of its disk.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct VouchRequest {
    /// That process, as its status names it.
    #[prost(fixed32, tag = "1")]
    pub process: u32,
}

/// What has come of finishing an upgrade.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct FinishUpgradeReply {
    /// The cluster's version from now on.
    #[prost(uint32, tag = "1")]
    pub cluster_version: u32,
}

/// One of the many requests of `tidemark backup`.
#[derive(Clone, PartialEq, prost::Message)]
pub struct BackupRequest {
    /// Take this node's state as it is, though it may lack acknowledged writes. It needs no
    /// majority.
    #[prost(bool, tag = "1")]
    pub local: bool,
    /// An encoded [`StateRequest`](tidemark_store::StateRequest). Earlier releases used tags 2 and 3.
    #[prost(bytes = "bytes", tag = "4")]
    pub request: Bytes,
    /// The name of the node that the backup is taken from. A balancer may pass the call to another,
    /// which does not have the checkpoint. Without a name, any node answers.
    #[prost(string, optional, tag = "5")]
    pub node: Option<String>,
    /// That node's cluster, or 0 for any. A rehearsal's nodes have the names of production's.
    #[prost(fixed64, tag = "6")]
    pub cluster_id: u64,
    /// The backup is whole. This request has no other purpose than to say so, for the metrics.
    #[prost(bool, tag = "7")]
    pub is_finished: bool,
}

/// The reply to a [`BackupRequest`].
#[derive(Clone, PartialEq, prost::Message)]
pub struct BackupReply {
    /// An encoded [`StateReply`](tidemark_store::StateReply). Earlier releases used tags 1 to 3.
    #[prost(bytes = "bytes", tag = "4")]
    pub reply: Bytes,
    /// The request was for another node, and must be sent again. This is no error, because a balancer
    /// would count errors against a sound node.
    #[prost(bool, tag = "5")]
    pub is_misdirected: bool,
}
