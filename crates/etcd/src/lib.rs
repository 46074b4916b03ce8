//! The subset of etcd's v3 API that Tidemark serves, shared by the server and by the tools.
//!
//! - [`pb`]: the messages. [`method`]: the paths that they are sent to.
//! - [`grpc`]: how a message is framed on an HTTP/2 stream. [`Status`]: how a call ends.
//! - [`Client`]: one connection to one node. It never retries, and its [`CallError`] tells whether
//!   a write may have happened.

#[cfg(feature = "client")]
mod answers;
#[cfg(feature = "client")]
pub mod authorities;
#[cfg(feature = "client")]
pub mod certificate;
#[cfg(feature = "client")]
mod client;
#[cfg(feature = "client")]
mod connection;
#[cfg(feature = "client")]
mod error;
pub mod grpc;
mod json_routes;
#[cfg(feature = "client")]
mod login;
pub mod method;
mod status;
#[cfg(feature = "client")]
mod tls;
#[cfg(feature = "client")]
pub mod tls_errors;

#[cfg(feature = "client")]
pub use answers::{Answers, Requests};
#[cfg(feature = "client")]
pub use client::{Client, address_of};
#[cfg(feature = "client")]
pub use error::CallError;
pub use json_routes::JSON_ROUTES;
#[cfg(feature = "client")]
pub use login::{Login, USERS_UNKNOWN};
pub use status::{Code, NOT_APPLIED, OUTCOME_UNKNOWN, Status};
#[cfg(feature = "client")]
pub use tls::{Tls, TlsError};

/// The services and their messages, as an encoded `FileDescriptorSet`.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/descriptors"));

/// The messages, under etcd's names. Every `bytes` field is a [`bytes::Bytes`], so decoding from
/// a `Bytes` copies no key or value.
#[allow(missing_docs, clippy::pedantic, clippy::large_enum_variant)]
pub mod pb {
    include!(concat!(env!("OUT_DIR"), "/etcdserverpb.rs"));
}

// The generated code of the other packages knows it by this name.
use pb as etcdserverpb;

/// The messages of the batched stream.
#[allow(missing_docs, clippy::pedantic, clippy::large_enum_variant)]
pub mod batch {
    include!(concat!(env!("OUT_DIR"), "/tidemark.rs"));
}

/// The messages of the `Lock` service.
#[allow(missing_docs, clippy::pedantic)]
pub mod lock {
    include!(concat!(env!("OUT_DIR"), "/v3lockpb.rs"));
}

/// The messages of the `Election` service.
#[allow(missing_docs, clippy::pedantic)]
pub mod election {
    include!(concat!(env!("OUT_DIR"), "/v3electionpb.rs"));
}
