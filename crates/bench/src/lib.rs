//! Measures a cluster from outside, through etcd's API alone.
//!
//! The crate provides three subcommands of `tidemark`. Each has an `Args` and a blocking `run`.
//!
//! - [`bench`](mod@bench) offers a [`Load`] to a running cluster and prints its [`Report`].
//! - [`floor`] measures the *floor*: the least latency that this hardware allows for a replicated,
//!   durable write.
//! - [`sweep`] starts clusters of Tidemark and of etcd, and plots their latency against load.
//!
//! The *budget* is the set of latency targets in [`Report::budget`].

pub mod attack;
pub mod bench;
pub mod chart;
pub mod floor;
mod latency;
mod lean;
mod load;
mod report;
mod schedule;
mod senders;
mod sizes;
pub mod sweep;

pub use latency::Percentiles;
pub use load::{Answer, Backend, Call, ComputedKeys, Load, Mix, Operation, Plan, Traffic};
pub use report::{Check, Event, Outcome, Point, Report, RequestStats};
pub use sizes::{SizeDistribution, Workload};
