#![doc = include_str!("../README.md")]

mod awaited;
mod claim;
mod confirmation;
mod error;
pub mod generation;
mod handle;
mod history;
mod log;
mod own_view;
mod place;
mod start;
#[cfg(test)]
mod suite;
mod view;

pub use awaited::Awaited;
pub use claim::{Claim, Reaction};
pub use confirmation::{Confirmation, LEASE, SIT_OUT};
pub use error::{Error, Result};
pub use handle::Handle;
pub use history::{Contradiction, History};
pub use log::MemberLog;
pub use place::{Found, Place};
pub use start::Start;
pub use tidemark_log_groups as groups;
pub use view::View;
