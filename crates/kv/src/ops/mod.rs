//! The operations of a request, each by itself: their checks, their compares and their ranges.

pub(crate) mod add;
pub(crate) mod compare;
pub(crate) mod contender;
pub(crate) mod op;
pub(crate) mod quarantine;
pub(crate) mod range;
pub(crate) mod survey;
pub(crate) mod txn;
pub(crate) mod validate;
