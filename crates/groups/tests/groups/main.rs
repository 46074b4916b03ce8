//! What the log of many groups promises, on a disk that fails.

mod bounds;
mod crash;
mod hostile;
mod model;
mod promises;
mod reopening;
mod rig;
