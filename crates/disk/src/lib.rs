#![doc = include_str!("../README.md")]

mod aligned;
mod anchor;
#[cfg(feature = "test-util")]
mod fault;
mod link;
#[cfg_attr(target_os = "linux", path = "platform/linux.rs")]
#[cfg_attr(not(target_os = "linux"), path = "platform/macos.rs")]
mod platform;
mod real;
mod seam;
mod typed_path;
mod waiting;

pub use aligned::{AlignedBuf, BLOCK};
pub use anchor::{Anchor, name_of, with_escaped_names, with_names};
#[cfg(feature = "test-util")]
pub use fault::{DirImage, Fault, FaultDisk, Restore};
pub use link::{is_link_refused, link_or_copy};
pub use real::RealDisk;
pub use seam::{Disk, File, Lock, OpenMode, Stat};
pub use typed_path::typed_path;
pub use waiting::{OnMiss, may_wait, on_miss, read_cached, without_waiting};
