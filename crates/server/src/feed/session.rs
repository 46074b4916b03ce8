//! Serves one standby's link: its entries, its questions and its calls.
//!
//! A standby that stalls holds one batch of entries here, and the answers to its open calls. Large answers have their room reserved. It
//! is dropped if the others add up to much.

use std::io;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use parking_lot::Mutex;
use tidemark_core::standby::{Feed, Message, Signal, Standing, Step, check_addressee};
use tidemark_core::{Allowance, Answer, Failure, Operation};
use tidemark_kv::Refusal;
use tidemark_log::Mode;
use tokio::sync::{Notify, SemaphorePermit, mpsc};
use tokio::time::sleep;

use super::relayed::ReplyRoom;
use super::source::{Guest, Source};
use crate::peer::standby_link::{StandbyLink, frame_of};

const STANDING_INTERVAL: Duration = Duration::from_millis(500);
/// Under load, a standby gets what came in this long in one message.
const PAUSE: Duration = Duration::from_millis(1);
/// No more entries are read for a standby while so much waits to be sent to it.
const UNSENT_BYTES_MAX: usize = 256 << 10;
/// A standby's calls count as this many connections, since they are those of many clients. Their numbers begin there.
const CONNECTIONS: u64 = 8;
const FIRST_CONNECTION: u64 = 1 << 62;

struct Session<'a> {
    source: &'a Source,
    guest: &'a Guest,
    first_connection: u64,
    feed: Mutex<Feed>,
    /// Is told when the standby has asked for more, or a frame has been sent.
    changed: Notify,
    unsent_bytes: AtomicUsize,
}

/// A frame that counts as unsent until it is dropped, or that keeps the room which was reserved for it.
struct Unsent<'a>(Bytes, &'a Session<'a>, Option<SemaphorePermit<'a>>);

type Outgoing<'a> = mpsc::UnboundedSender<Unsent<'a>>;

impl AsRef<[u8]> for Unsent<'_> {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl Drop for Unsent<'_> {
    fn drop(&mut self) {
        let Self(frame, session, None) = self else { return };
        session.source.unsent_bytes.fetch_sub(frame.len(), Relaxed);
        if session.unsent_bytes.fetch_sub(frame.len(), Relaxed) >= UNSENT_BYTES_MAX {
            session.changed.notify_one();
        }
    }
}

/// `standing` is what the standby has been told so far.
pub(super) async fn run(
    source: &Source,
    link: StandbyLink,
    guest: &Guest,
    standing: Standing,
) -> io::Result<()> {
    let session = &Session {
        source,
        guest,
        first_connection: FIRST_CONNECTION + CONNECTIONS * source.sessions.fetch_add(1, Relaxed),
        feed: Mutex::default(),
        changed: Notify::new(),
        unsent_bytes: 0.into(),
    };
    let (outgoing, frames) = mpsc::unbounded_channel();
    let (requests, arrived) = mpsc::unbounded_channel();
    let mut listing = None;
    let take = |message| {
        match message {
            Message::Signal(Signal::Follow(after)) => {
                listing = Some(source.backend.status.list_as_fed(&guest.hello.name));
                session.feed.lock().follow(after);
            }
            Message::Signal(Signal::Room(weight)) => session.feed.lock().add_room(weight),
            Message::Signal(Signal::Ask { .. }) | Message::Call { .. } => {
                let place = source.calls.admit(&message);
                drop(requests.send((message, place)));
                return Ok(());
            }
            _ => return Err(io::Error::other("it breaks the protocol")),
        }
        session.changed.notify_one();
        Ok(())
    };
    let carry = link.carry(frames, take, || ());
    let serve = async move {
        tokio::select! {
            ended = session.send_entries(&outgoing, standing) => ended,
            ended = session.answer_requests(&outgoing, arrived) => ended,
        }?;
        // The link ends once it has sent the refusal.
        drop(outgoing);
        std::future::pending().await
    };
    tokio::select! {
        ended = carry => ended,
        ended = serve => ended,
    }
}

impl<'a> Session<'a> {
    fn send(&'a self, outgoing: &Outgoing<'a>, frame: Bytes) -> io::Result<()> {
        let own_bytes = self.unsent_bytes.fetch_add(frame.len(), Relaxed);
        let all_bytes = self.source.unsent_bytes.fetch_add(frame.len(), Relaxed);
        drop(outgoing.send(Unsent(frame, self, None)));
        // One batch of entries is never the reason.
        if all_bytes > self.source.unsent_bytes_max && own_bytes > 16 * UNSENT_BYTES_MAX {
            return Err(io::Error::other("it does not read its replies"));
        }
        Ok(())
    }

    /// Returns without an error once the standby has been refused.
    async fn send_entries(&'a self, outgoing: &Outgoing<'a>, mut told: Standing) -> io::Result<()> {
        let Source { backend, stopping, .. } = self.source;
        let (mut limit, mut stopping) = (backend.watch_limit.clone(), stopping.subscribe());
        let mut beat = std::pin::pin!(sleep(STANDING_INTERVAL));
        loop {
            limit.mark_unchanged();
            let offer = match self.source.offer_to(self.guest) {
                Ok(offer) => offer,
                Err(why) => return self.send(outgoing, frame_of(Signal::Refused(why))),
            };
            if beat.is_elapsed() || told.leader.is_some() != self.source.is_live() {
                beat.set(sleep(STANDING_INTERVAL));
                told = self.source.standing(self.guest, offer);
                self.send(outgoing, frame_of(Signal::Standing(told.clone())))?;
            }
            let has_room = self.unsent_bytes.load(Relaxed) < UNSENT_BYTES_MAX;
            let step = has_room.then(|| self.feed.lock().next_step(offer)).flatten();
            if let Some(step) = step {
                let (frame, is_last) = self.take(step, offer.through()).await;
                self.send(outgoing, frame)?;
                if is_last {
                    sleep(PAUSE).await;
                }
                continue;
            }
            // Nothing else tells of a tidemark that has risen.
            let committed = limit.borrow().map(|it| it.position().index);
            let awaits_tidemark = told.mode == Mode::Relaxed && committed != Ok(offer.through());
            tokio::select! {
                () = &mut beat => {}
                () = self.changed.notified() => {}
                _ = stopping.changed() => {}
                () = backend.status.renewed(), if awaits_tidemark => {}
                changed = limit.changed(), if !awaits_tidemark => {
                    changed.map_err(|_| io::ErrorKind::BrokenPipe)?;
                    // One that is stalled, or only on trial, must not wake this thread at every commit.
                    if !self.feed.lock().is_hungry() || !has_room {
                        tokio::select! {
                            () = &mut beat => {}
                            () = self.changed.notified() => {}
                        }
                    }
                }
            }
        }
    }

    /// Returns the frame to send, and whether it has the entry `through`.
    async fn take(&self, step: Step, through: tidemark_log::Index) -> (Bytes, bool) {
        let signal = match step {
            Step::Send(signal) => Some(signal),
            Step::Meet(index) => {
                let entry = self.source.read(index..=index, |mut it| it.swap_remove(0)).await;
                entry.map(|it| self.feed.lock().meet(&it))
            }
            Step::Read(entries) => match self.source.batch(entries).await {
                Some(batch) => {
                    self.feed.lock().note_sent(batch.last, batch.weight);
                    return (batch.frame, batch.last == through);
                }
                None => None,
            },
        };
        (frame_of(signal.unwrap_or_else(|| self.feed.lock().give_up())), false)
    }

    async fn answer_requests(
        &'a self,
        outgoing: &Outgoing<'a>,
        mut arrived: mpsc::UnboundedReceiver<(Message, Option<SemaphorePermit<'a>>)>,
    ) -> io::Result<()> {
        let mut open = FuturesUnordered::new();
        loop {
            tokio::select! {
                Some((request, place)) = arrived.recv() => open.push(self.answer(request, place)),
                Some((answer, room)) = open.next() => match room {
                    ReplyRoom::Reserved(room) => drop(outgoing.send(Unsent(answer, self, Some(room)))),
                    _ => self.send(outgoing, answer)?,
                },
                else => return Ok(()),
            }
        }
    }

    async fn answer(
        &self,
        request: Message,
        place: Option<SemaphorePermit<'_>>,
    ) -> (Bytes, ReplyRoom<'a>) {
        match request {
            Message::Signal(Signal::Ask { id, age_max }) => {
                let found = match place {
                    Some(_) => self.source.read_index(self.first_connection, age_max).await,
                    None => None,
                };
                (frame_of(Signal::ReadIndex { id, found }), ReplyRoom::NotNeeded)
            }
            Message::Call { id, addressee, attempt } => {
                let connection = self.first_connection + id % CONNECTIONS;
                let reply_bytes = attempt.as_ref().map_or(0, |(_, it)| it.reply_bytes);
                let is_read = matches!(&attempt, Some((Operation::Kv(it), _)) if it.is_read_only());
                let room = match place {
                    Some(_) if is_read => ReplyRoom::NotNeeded,
                    Some(_) => self.source.calls.reserve_reply(reply_bytes).await,
                    None => ReplyRoom::Refused,
                };
                let answer = match room {
                    ReplyRoom::Refused => Err(Failure::Overloaded),
                    _ => self.relay(connection, addressee, attempt).await,
                };
                let frame = frame_of(Message::Answer { id, answer });
                if !is_read {
                    return (frame, room);
                }
                match self.source.calls.reserve_for_read(frame.len()) {
                    ReplyRoom::Refused => (
                        frame_of(Message::Answer { id, answer: Err(Failure::Overloaded) }),
                        ReplyRoom::NotNeeded,
                    ),
                    room => (frame, room),
                }
            }
            _ => unreachable!("only these two are requests"),
        }
    }

    async fn relay(
        &self,
        connection: u64,
        addressee: Option<u64>,
        attempt: Option<(Operation, Allowance)>,
    ) -> Answer {
        let (operation, allowance) = attempt.ok_or(Refusal::Malformed)?;
        let refused =
            |why| Failure::Unavailable(format!("this standby's source refuses it: {why}"));
        self.source.offer_to(self.guest).map_err(refused)?;
        if !self.source.backend.status.has_replayed() {
            return Err(refused("it has not caught up yet".to_owned()));
        }
        check_addressee(addressee, self.source.backend.status.latest_cluster())?;
        self.source.backend.relay(connection, operation, allowance).await
    }
}
