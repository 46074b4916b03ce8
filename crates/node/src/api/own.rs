//! Tidemark's own methods, served on the client port beside etcd's.

use bytes::Bytes;

/// Takes an [`Empty`] and returns a [`StatusReply`].
pub const STATUS: &str = "/tidemark.Node/Status";

/// A request with nothing to say.
#[derive(Clone, Copy, PartialEq, prost::Message)]
pub struct Empty {}

/// The same as HTTP's `/status`.
#[derive(Clone, PartialEq, prost::Message)]
pub struct StatusReply {
    /// A [`Status`](crate::status::Status) as JSON.
    #[prost(bytes = "bytes", tag = "1")]
    pub json: Bytes,
}
