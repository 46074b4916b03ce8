//! Runs a cluster on one machine, with a process for each node.
//!
//! This is the only launcher in the project. `tidemark dev`, `tidemark sweep`, the end-to-end
//! tests, the fault runner and the benchmarks all start their nodes through it.
//!
//! - A [`NodeSpec`] holds one node's addresses and paths, and turns them into a command line.
//! - A [`Process`] is a running node, which is killed when the value is dropped.
//! - A [`Cluster`] gives several nodes addresses of their own, and starts and stops them.
//! - The [`network`] module emulates links with a round trip, jitter, loss and a bandwidth cap.
//!
//! ```no_run
//! use tidemark_cluster::{Cluster, ClusterSpec, System};
//!
//! let mut cluster = Cluster::new(ClusterSpec::new(System::Tidemark, "/tmp/example"))?;
//! cluster.start_new()?;
//! println!("{:?}", cluster.endpoints());
//! cluster.kill(0);
//! cluster.start(0)?;
//! # anyhow::Ok(())
//! ```

mod addresses;
mod cluster;
mod init;
pub mod network;
mod node;
mod process;

pub use addresses::PortRange;
pub use cluster::{Cluster, ClusterSpec, Route, remove_dir_if_present, runtime_root};
pub use init::Init;
pub use node::{Mode, NodeSpec, System, node_name};
pub use process::{Process, command_that_dies_with_parent};
