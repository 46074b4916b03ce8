//! Runs real clusters under load and faults, and checks what their clients saw.

pub mod check;
pub mod fleet;
pub mod history;
pub mod load;
pub mod runner;
pub mod trial;
