//! Tidemark's state machine: requests to effects, effects to RocksDB, checkpoints.

mod refusal;
mod request;
mod response;
mod span;
mod validate;

pub use refusal::Refusal;
pub use request::Request;
pub use response::Response;
pub use span::Span;
