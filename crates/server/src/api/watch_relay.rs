//! Passes the node's watch limit on to every stream, so that the driver wakes one task however
//! many streams there are, and none if there are none.

use std::time::Duration;

use parking_lot::Mutex;
use tidemark_core::Failure;
use tidemark_replica::{WatchLimit, WatchRefusal};
use tokio::sync::watch;

use super::call::shutting_down;
use crate::api::backend::Backend;

/// Under load, watchers get what came in this long in one response.
const PAUSE: Duration = Duration::from_millis(1);

/// How far streams may read the log, or the error with which they must end.
pub(super) type Access = Result<WatchLimit, Failure>;

/// The channel on which streams receive their [`Access`], while any stream is open.
#[derive(Default)]
pub(super) struct Relay(Mutex<Option<watch::Sender<Access>>>);

impl Relay {
    /// Call this on the streams' thread, where the relaying task is to run.
    pub(super) fn subscribe(&self, backend: &Backend) -> watch::Receiver<Access> {
        let mut running = self.0.lock();
        if let Some(relay) = running.as_ref().filter(|relay| !relay.is_closed()) {
            return relay.subscribe();
        }
        let mut source = backend.watch_limit.clone();
        let (relay, receiver) = watch::channel(access(*source.borrow_and_update()));
        *running = Some(relay.clone());
        tokio::spawn(async move {
            loop {
                let changed = tokio::select! {
                    changed = source.changed() => changed,
                    () = relay.closed() => return,
                };
                if changed.is_err() {
                    // The driver has ended, so no limit will ever follow.
                    drop(relay.send_replace(Err(shutting_down())));
                    return;
                }
                drop(relay.send_replace(access(*source.borrow())));
                tokio::time::sleep(PAUSE).await;
            }
        });
        receiver
    }
}

/// Stock clients take `UNAVAILABLE` as a cue to resume the watch, silently and for ever. That is
/// right for a node that will be back, and would hide the error of one that will not.
pub(super) fn access(limit: Result<WatchLimit, WatchRefusal>) -> Access {
    limit.map_err(|refusal| match refusal {
        WatchRefusal::NotAMember => Failure::Rejected(
            "this node is not a member of the cluster, so it has no events: watch a member".into(),
        ),
        WatchRefusal::Joining => Failure::Unavailable("this node has not caught up yet".into()),
        WatchRefusal::CatchingUp => {
            Failure::Unavailable("this node is fetching the state from another member".into())
        }
        WatchRefusal::Stalled => Failure::Unavailable("this node's disk is hung or full".into()),
    })
}
