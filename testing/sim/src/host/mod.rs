//! The simulator's host for the core. It makes the same calls as the server's driver, and plays the
//! server's other threads with events on the agenda.

pub mod boot;
pub mod evidence;
pub mod log;
pub mod process;
pub mod reads;
pub mod state;
pub mod trail;

/// Several rounds of status exchange, as in the server.
const LISTEN_TICKS: u64 = 12;
