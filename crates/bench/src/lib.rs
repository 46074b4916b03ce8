//! Measuring a cluster from outside, through etcd's API alone.
//!
//! Three commands, each an `Args` and a blocking `run`:
//! - [`bench`](mod@bench) offers a [`Load`] and prints its [`Report`].
//! - [`floor`] measures what the hardware allows: a bare quorum of flushes and an empty call.
//! - [`sweep`] starts clusters and draws latency against load.

pub mod attack;
pub mod bench;
pub mod chart;
mod crew;
pub mod floor;
mod latency;
mod load;
mod pace;
mod report;
mod sizes;
pub mod sweep;

pub use latency::Percentiles;
pub use load::{Load, Plan, Traffic};
pub use report::{Check, Event, Figures, Outcome, Point, Report};
pub use sizes::{SizeDistribution, Workload};
