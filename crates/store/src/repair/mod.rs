//! Finds damage and rows that differ, and rescues what can be read.

pub(crate) mod compare;
pub(crate) mod loss;
pub(crate) mod readable;
pub(crate) mod scrub;
