//! What the client, peer and metrics ports have in common: TLS and a bound on open connections.

pub(crate) mod connection_pool;
pub mod listen;
pub mod tls;
