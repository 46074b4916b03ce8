//! Connections that this node dials, and the bounded queue in front of each.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use parking_lot::Mutex;
use tidemark_replica::Name;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::sync::Notify;
use tokio::task::AbortHandle;

use super::{Greeter, NetEvent, Purpose, frame};
use crate::clerk::Letter;
use crate::event::{Event, Inbox};
use crate::tls::Stream;

const REDIAL_MIN: Duration = Duration::from_millis(10);
const REDIAL_MAX: Duration = Duration::from_millis(200);
/// A buffer that a burst made larger than this is given back.
const KEPT_BYTES_MAX: usize = 2 << 20;

/// The connections to every other member.
pub(crate) struct Links {
    greeter: Greeter,
    inbox: Inbox,
    queue_bytes_max: usize,
    by_name: BTreeMap<Name, Link>,
}

struct Link {
    address: String,
    /// Control, then bulk.
    lanes: Arc<[Lane; 2]>,
    task: AbortHandle,
}

#[derive(Default)]
struct Lane {
    /// `None` while there is no connection, or once it has overflowed.
    queue: Mutex<Option<BytesMut>>,
    wake: Notify,
}

impl Links {
    pub fn new(greeter: Greeter, inbox: Inbox, queue_bytes_max: usize) -> Self {
        Self { greeter, inbox, queue_bytes_max, by_name: BTreeMap::new() }
    }

    /// Keeps connections to exactly these names, on the current runtime.
    pub fn connect_to(&mut self, addresses: BTreeMap<Name, String>) {
        let stale = |name: &Name, link: &mut Link| addresses.get(name) != Some(&link.address);
        for (name, link) in self.by_name.extract_if(.., stale) {
            link.task.abort();
            self.inbox.post(Event::Net(NetEvent::Down(name)));
        }
        for (name, address) in addresses {
            self.by_name.entry(name.clone()).or_insert_with(|| {
                let lanes = Arc::<[Lane; 2]>::default();
                let (greeter, inbox) = (self.greeter.clone(), self.inbox.clone());
                let keep = keep_up(greeter, inbox, name, address.clone(), lanes.clone());
                Link { address, lanes, task: tokio::spawn(keep).abort_handle() }
            });
        }
    }

    /// Cuts short the pause before the next attempt to connect to this name.
    pub fn hurry(&self, name: &Name) {
        if let Some(link) = self.by_name.get(name) {
            link.lanes[0].wake.notify_one();
        }
    }

    /// Queues a letter. A peer that lets its queue fill loses the connection, since no later
    /// letter may arrive without the clerk hearing that an earlier one did not.
    pub fn send(&self, to: &Name, letter: &Letter) {
        let Some(link) = self.by_name.get(to) else { return };
        let lane = &link.lanes[usize::from(letter.is_bulk())];
        let mut queue = lane.queue.lock();
        let Some(bytes) = queue.as_mut() else { return };
        let was_empty = bytes.is_empty();
        if bytes.len() > self.queue_bytes_max {
            *queue = None;
        } else {
            frame::put(bytes, |out| letter.encode(out));
        }
        if was_empty || queue.is_none() {
            lane.wake.notify_one();
        }
    }
}

async fn keep_up(
    greeter: Greeter,
    inbox: Inbox,
    name: Name,
    address: String,
    lanes: Arc<[Lane; 2]>,
) {
    let (mut pause, mut told) = (REDIAL_MIN, String::new());
    loop {
        let dialled = async {
            let (control, _) = greeter.dial(&name, &address, Purpose::Control).await?;
            let (bulk, _) = greeter.dial(&name, &address, Purpose::Bulk).await?;
            io::Result::Ok((control, bulk))
        };
        let error = match dialled.await {
            Err(error) => error,
            Ok((control, bulk)) => {
                tracing::info!("connected to {name} at {address}");
                (pause, told) = (REDIAL_MIN, String::new());
                lanes.iter().for_each(|lane| *lane.queue.lock() = Some(BytesMut::new()));
                inbox.post(Event::Net(NetEvent::Up(name.clone())));
                let Err(error) = tokio::try_join!(lanes[0].pump(control), lanes[1].pump(bulk));
                lanes.iter().for_each(|lane| *lane.queue.lock() = None);
                inbox.post(Event::Net(NetEvent::Down(name.clone())));
                error
            }
        };
        if told != error.to_string() {
            told = error.to_string();
            tracing::info!("no connection to {name} at {address}: {told}");
        }
        drop(tokio::time::timeout(pause, lanes[0].wake.notified()).await);
        pause = REDIAL_MAX.min(2 * pause);
    }
}

impl Lane {
    /// Writes the queue out until the connection fails.
    async fn pump(&self, mut stream: Stream) -> io::Result<std::convert::Infallible> {
        let mut sending = BytesMut::new();
        loop {
            match self.queue.lock().as_mut() {
                Some(queued) => std::mem::swap(queued, &mut sending),
                None => return Err(io::Error::other("it does not keep up with what is sent")),
            }
            if !sending.is_empty() {
                stream.write_all(&sending).await?;
                stream.flush().await?;
                sending.clear();
                if sending.capacity() > KEPT_BYTES_MAX {
                    sending = BytesMut::new();
                }
                continue;
            }
            tokio::select! {
                biased;
                () = self.wake.notified() => {}
                // The peer never writes here, so this ends only when the connection does.
                read = stream.read_u8() => return read.and(Err(io::ErrorKind::InvalidData.into())),
            }
        }
    }
}
