//! Tidemark's own methods, served on the client port beside etcd's.

use bytes::Bytes;

/// Takes an [`Empty`] and returns a [`StatusReply`].
pub const STATUS: &str = "/tidemark.Node/Status";
/// Takes a [`BackupRequest`] and returns a stream of [`BackupPiece`].
pub const BACKUP: &str = "/tidemark.Node/Backup";
/// Takes an [`InitRequest`] and returns an [`InitReply`]. `FAILED_PRECONDITION` is a refusal.
pub const INIT: &str = "/tidemark.Node/Init";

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
}

/// Whether the request has to be repeated.
#[derive(Clone, PartialEq, prost::Message)]
pub struct InitReply {
    /// Why the request has to be repeated. This is absent once the node durably belongs to the
    /// cluster that was created for that token.
    #[prost(string, optional, tag = "1")]
    pub waiting: Option<String>,
}

/// How many files a [`BackupRequest`] can name, within the size of a request.
pub const HELD_FILES_MAX: usize = 180_000;

/// What `tidemark backup` asks for.
#[derive(Clone, PartialEq, prost::Message)]
pub struct BackupRequest {
    /// Take this node's state as it is, though it may lack acknowledged writes. It needs no
    /// majority.
    #[prost(bool, tag = "1")]
    pub local: bool,
    /// The [fingerprints](tidemark_store::Listing::fingerprints) of files that the client has.
    /// Tag 2 had fingerprints of an earlier kind, here and in [`BackupPiece::omits_held`].
    #[prost(fixed64, repeated, tag = "3")]
    pub held: Vec<u64>,
}

/// One piece of a backup. The first piece is the list of a checkpoint's files. The others are the
/// contents of those files in order, and no piece spans two files.
#[derive(Clone, PartialEq, prost::Message)]
pub struct BackupPiece {
    /// The next bytes.
    #[prost(bytes = "bytes", tag = "1")]
    pub bytes: Bytes,
    /// Whether the files that the client has are left out. Earlier releases send them all.
    #[prost(bool, tag = "3")]
    pub omits_held: bool,
}
