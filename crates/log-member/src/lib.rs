//! What `tidemark-log-raft-rs` and `tidemark-log-openraft` share, and an adapter for another Raft
//! library would need too.
//!
//! - [`Start`] refuses a directory that may have forgotten a vote.
//! - [`MemberLog`] is a strict log whose changes show in its [`View`] as soon as they are
//!   submitted, as Raft libraries expect.

mod error;
mod log;
mod start;
mod view;

pub use error::{Error, Result};
pub use log::MemberLog;
pub use start::Start;
pub use view::View;
