//! What a node tells its operator: its status and its metrics. Nothing here affects what the node
//! does.

pub mod metrics;
pub(crate) mod reporter;
pub(crate) mod set_aside;
pub(crate) mod shared_status;
pub(crate) mod stage_timer;
pub(crate) mod write_trace;
