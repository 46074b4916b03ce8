//! Lets a standby's store fetch a state, or a value that it cannot read, from a source.

use std::io;
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use tidemark_core::status::TransferStatus;
use tidemark_log::Index;
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{
    Answered, Checked, Donors, Peers, StateReply, StateRequest, ValueRequest, Waiter,
};
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::config::Address;
use crate::peer::standby_link::StandbyLink;
use crate::peer::{Handshake, Purpose};

/// How long a client's read waits for a value, and how long the collector does.
const CLIENT_WAIT_MAX: Duration = Duration::from_secs(1);
const BACKGROUND_WAIT_MAX: Duration = Duration::from_secs(10);

/// The way to one source's state. It dials when it has no idle connection.
pub(super) struct Donor {
    pub handshake: Handshake,
    pub address: Address,
    /// Whoever answers at that address must belong to this cluster.
    pub cluster_id: u64,
    pub runtime: Handle,
    pub idle: Mutex<Vec<StandbyLink>>,
}

impl Donor {
    /// Blocks until the reply has come. It fails at once if the node stops, since the runtime then drops the call.
    fn call(
        self: &Arc<Self>,
        request: StateRequest,
        wait_max: Duration,
    ) -> io::Result<(StateReply, usize)> {
        let (donor, (sender, outcome)) = (self.clone(), mpsc::channel());
        self.runtime.spawn(async move {
            let reply = timeout(wait_max, donor.exchange(&request)).await;
            sender.send(reply.unwrap_or_else(|elapsed| Err(elapsed.into())))
        });
        outcome.recv().unwrap_or(Err(io::ErrorKind::Interrupted.into()))
    }

    async fn exchange(&self, request: &StateRequest) -> io::Result<(StateReply, usize)> {
        loop {
            let kept = self.idle.lock().pop();
            let was_kept = kept.is_some();
            let mut link = match kept {
                Some(link) => link,
                None => self.dial().await?,
            };
            match link.ask(request).await {
                Err(error) if was_kept && error.kind() != io::ErrorKind::TimedOut => {}
                reply => return reply.inspect(|_| self.idle.lock().push(link)),
            }
        }
    }

    async fn dial(&self) -> io::Result<StandbyLink> {
        let (link, standing) =
            StandbyLink::dial(&self.handshake, &self.address, Purpose::StandbyState).await?;
        let is_same = standing.cluster_id == self.cluster_id;
        is_same.then_some(link).ok_or_else(|| io::Error::other("it belongs to another cluster now"))
    }
}

/// What the status shows of the fetches.
#[derive(Default)]
pub(super) struct Progress {
    pub transfer: Option<TransferStatus>,
    pub received_bytes: u64,
}

/// One fetch.
pub(super) struct Fetch {
    pub donor: Arc<Donor>,
    pub scheduler: Scheduler,
    pub progress: Arc<Mutex<Progress>>,
}

impl Donors for Fetch {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        let called = self.donor.call(request.clone(), Duration::MAX);
        let (reply, bytes) = called.map_err(|error| format!("the connection failed: {error}"))?;
        self.scheduler.take(Class::Member, bytes);
        let mut progress = self.progress.lock();
        progress.received_bytes += bytes as u64;
        let transfer = progress.transfer.get_or_insert_default();
        transfer.bytes_done += bytes as u64;
        transfer.bytes_total = transfer.bytes_total.max(transfer.bytes_done);
        Ok(reply)
    }

    fn note_progress(&self, _index: Index, left_bytes: u64) {
        let mut progress = self.progress.lock();
        let transfer = progress.transfer.get_or_insert_default();
        transfer.bytes_total = transfer.bytes_done + left_bytes;
    }

    fn note_checking(&self, checked: Checked) {
        let mut progress = self.progress.lock();
        let transfer = progress.transfer.get_or_insert_default();
        (transfer.bytes_checked, transfer.bytes_to_check) =
            (checked.done_bytes, checked.total_bytes);
    }
}

/// The source whose log has met this standby's, if there is one now, as the store's repairs see it.
#[derive(Default)]
pub(super) struct Repairs(pub Mutex<Option<Arc<Donor>>>);

impl Peers for Repairs {
    /// Only the members can find out that a value is lost everywhere.
    fn ask(
        &self,
        request: &ValueRequest,
        waiter: Waiter,
        take: &mut dyn FnMut(tidemark_store::ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        let wait_max = if waiter == Waiter::Client { CLIENT_WAIT_MAX } else { BACKGROUND_WAIT_MAX };
        let donor = self.0.lock().clone();
        let reply = donor.map(|it| it.call(StateRequest::Values(0, request.clone()), wait_max));
        if let Some(Ok((StateReply::Values(reply), _))) = reply {
            let _ = take(reply);
        }
        Answered::NotByAll
    }
}
