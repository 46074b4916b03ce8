//! The state's files: where they lie, and how they are written, checked and deleted.

pub(crate) mod checksum;
pub(crate) mod deleter;
pub(crate) mod directory;
pub(crate) mod durable;
pub(crate) mod objects;
pub(crate) mod space;
