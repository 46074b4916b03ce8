//! The gateway's thread. Most nodes never see JSON, so it starts when it is first needed.

use std::sync::{Arc, OnceLock, Weak};

use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::runtime_thread::RuntimeThread;

type Owner = Mutex<Option<RuntimeThread>>;

/// Ends the thread when it is dropped.
pub(in crate::api) struct GatewayThread {
    _owner: Arc<Owner>,
}

/// Runs tasks on that thread.
#[derive(Clone)]
pub(in crate::api) struct Gateway(Arc<Shared>);

struct Shared {
    owner: Weak<Owner>,
    started: OnceLock<Handle>,
    standby: Handle,
}

impl Gateway {
    /// Tasks run on `standby` while the system refuses a thread.
    pub fn new(standby: Handle) -> (Self, GatewayThread) {
        let owner = Arc::default();
        let shared = Shared { owner: Arc::downgrade(&owner), started: OnceLock::new(), standby };
        (Self(Arc::new(shared)), GatewayThread { _owner: owner })
    }

    pub fn spawn(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.0.started.get().or_else(|| self.start()).unwrap_or(&self.0.standby).spawn(task);
    }

    fn start(&self) -> Option<&Handle> {
        let owner = self.0.owner.upgrade()?;
        let mut thread = owner.lock();
        if thread.is_none() {
            *thread = RuntimeThread::start("gateway").ok();
        }
        let handle = thread.as_ref()?.handle();
        Some(self.0.started.get_or_init(|| handle.clone()))
    }
}
