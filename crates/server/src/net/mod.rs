//! What the client, peer and HTTP ports have in common: listening, TLS and a bound on open
//! connections.

pub(crate) mod connection_pool;
pub mod listen;
pub mod tls;
