//! A made-up next version, which only a build with the feature `next-version` has.
//!
//! It lets a test roll a cluster between two programs that really differ. Each difference is marked by a call of
//! [`is_in`], at the place where a real change of that format would choose its encoding.

use crate::{ClusterVersion, Format};

/// Whether this build has it.
pub const IS_BUILT: bool = cfg!(feature = "next-version");

/// Whether that version of a format is the made-up one.
pub const fn is_in(format: Format, version: u32) -> bool {
    IS_BUILT && version > format.written_at(ClusterVersion::RELEASED)
}
