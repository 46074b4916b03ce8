//! What the log of many groups promises, on a disk that fails.

mod bounds;
mod compatibility;
mod crash;
mod hostile;
mod model;
mod promises;
mod reopening;
mod rig;
