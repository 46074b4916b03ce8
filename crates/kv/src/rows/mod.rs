//! Rows and their tables: how they are named, changed and read, and what reading them costs.

pub(crate) mod attachments;
pub(crate) mod budget;
pub(crate) mod effect;
pub(crate) mod key_set;
pub(crate) mod keys;
pub(crate) mod meter;
pub(crate) mod metered;
pub(crate) mod range_tombstones;
pub(crate) mod span;
pub(crate) mod table;
pub(crate) mod visible;
