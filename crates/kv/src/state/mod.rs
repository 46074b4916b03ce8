//! A state as the entries make it: its views, the writes that advance it, and the changes that lie over it.

pub(crate) mod changed_rows;
pub(crate) mod layer;
pub(crate) mod memory;
pub(crate) mod progress;
pub(crate) mod unstored;
pub(crate) mod view;
pub(crate) mod writes;
