//! The async runtimes of a test: one for its clients and status polls, and one for its network.
//!
//! A test directs its cluster from a plain thread, so that it reads like a script. Everything that
//! has to go on meanwhile runs here.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// The shared runtime, started on first use.
pub fn runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| start("lab"));
    &RUNTIME
}

/// The runtime of the proxies between the nodes.
///
/// On the clients' runtime, a heartbeat would queue behind thousands of their calls. That would be
/// a partition which no test has asked for.
pub fn network_runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| start("network"));
    &RUNTIME
}

fn start(thread_name: &str) -> Runtime {
    let cores = std::thread::available_parallelism().map_or(2, usize::from);
    Builder::new_multi_thread()
        .worker_threads(cores.clamp(2, 8))
        .thread_name(thread_name)
        .enable_all()
        .build()
        .expect("a runtime needs only threads and an epoll descriptor")
}
