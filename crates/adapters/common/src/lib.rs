#![doc = include_str!("../README.md")]

mod error;
pub mod generation;
mod log;
mod start;
mod view;

pub use error::{Error, Result};
pub use log::MemberLog;
pub use start::Start;
pub use view::View;
