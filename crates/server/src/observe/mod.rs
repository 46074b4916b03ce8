//! What a node tells its operator: its status and its metrics. Nothing here affects what the node
//! does.

pub(crate) mod calls;
mod histogram;
pub(crate) mod log_limit;
pub mod metrics;
mod process;
pub(crate) mod reporter;
pub(crate) mod set_aside;
pub(crate) mod shared_status;
pub(crate) mod slow_log;
pub(crate) mod stage_timer;
pub(crate) mod state_gauges;
pub(crate) mod write_trace;
