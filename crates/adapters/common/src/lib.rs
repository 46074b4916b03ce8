#![doc = include_str!("../README.md")]

mod awaited;
mod claim;
mod confirmation;
mod error;
pub mod generation;
mod history;
mod log;
mod start;
mod view;

pub use awaited::Awaited;
pub use claim::{Claim, Reaction};
pub use confirmation::{Confirmation, LEASE, SIT_OUT};
pub use error::{Error, Result};
pub use history::{Contradiction, History};
pub use log::MemberLog;
pub use start::Start;
pub use view::View;
