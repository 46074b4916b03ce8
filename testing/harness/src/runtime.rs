//! The one async runtime that proxies, clients and status polls share.
//!
//! A test directs its cluster from a plain thread, so that it reads like a script. Everything that
//! has to go on meanwhile runs here.

use std::sync::LazyLock;

use tokio::runtime::{Builder, Runtime};

/// The shared runtime, started on first use.
pub fn runtime() -> &'static Runtime {
    static RUNTIME: LazyLock<Runtime> = LazyLock::new(|| {
        let cores = std::thread::available_parallelism().map_or(2, usize::from);
        Builder::new_multi_thread()
            .worker_threads(cores.clamp(2, 8))
            .thread_name("lab")
            .enable_all()
            .build()
            .expect("a runtime needs only threads and an epoll descriptor")
    });
    &RUNTIME
}
