//! The subset of etcd's v3 API that Tidemark serves.

/// The messages, under etcd's names. Every `bytes` field is a [`bytes::Bytes`], so decoding from
/// a `Bytes` copies no key or value.
#[allow(missing_docs, clippy::pedantic, clippy::large_enum_variant)]
pub mod pb {
    include!(concat!(env!("OUT_DIR"), "/etcdserverpb.rs"));
}
