//! The types in which a replica's messages travel. The codec in `tidemark-core` turns them into bytes.
//!
//! The encoding is positional: a field is known by its place, and a variant by its place in its list. So
//! any change in this folder, other than a new last variant, is a new version of the peer protocol. The
//! types that the replica works with, and those that it stores, can change without one.
//!
//! Only numbers, ids, names, positions and lists of those travel as they are. To add a field to a
//! message, name it in its type here too, and then give it a value in the samples of `tests.rs`.
//!
//! | Module | What it is for |
//! |---|---|
//! | `carry` | Converting between a type and its form on the wire |
//! | `membership` | A membership, and a change to one |
//! | `status` | The status that nodes exchange |
//! | `message` | A whole message, and the checks on one that has arrived |

mod carry;
mod membership;
mod message;
mod status;
#[cfg(test)]
mod tests;

pub use carry::{Carries, WireError};
pub use membership::{Change, Membership};
pub use message::{Electorate, MessageHeader, ReadBounds, WireEntry};
pub use status::Sample;
