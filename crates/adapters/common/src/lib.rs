#![doc = include_str!("../README.md")]

mod error;
pub mod generation;
mod log;
pub mod moves;
mod start;
mod view;

pub use error::{Error, Result};
pub use log::MemberLog;
pub use start::Start;
pub use view::View;
