//! Lets the store fetch the values that it cannot read from the other members.
//!
//! A client may be waiting, so a member that is slow to reply is not waited for alone. Each member is
//! asked one thing at a time.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tidemark_replica::DiskId;
use tidemark_store::{Answered, Peers, StateReply, StateRequest, ValueReply, ValueRequest, Waiter};
use tokio::runtime::Handle;
use tokio::time::timeout;

use super::frame::invalid;
use super::handshake::{Handshake, Purpose};
use super::state_call::{self, DiskReplaced, framed};
use crate::config::Config;

/// If a member has not replied by then, the next one is asked as well.
const NEXT_MEMBER_AFTER: Duration = Duration::from_millis(20);
/// A call that takes longer than this is given up, with its connection.
const CALL_TIME_MAX: Duration = Duration::from_secs(10);

/// The other members, as the store's repairs see them.
pub(crate) struct ValueClient {
    handshake: Handshake,
    runtime: Handle,
    /// How long a client's read waits. It is a third of the time after which a read counts as hung.
    read_wait_max: Duration,
    links: Mutex<BTreeMap<DiskId, Arc<Link>>>,
}

/// The way to one member.
struct Link {
    member: state_call::Link,
    turn: tokio::sync::Mutex<()>,
    /// It has failed to reply in time, and has not replied since. It is still asked, but last, and
    /// nobody waits long for it.
    is_silent: AtomicBool,
}

impl ValueClient {
    pub fn new(config: &Config, handshake: Handshake, runtime: &Handle) -> Self {
        let read_wait_max = config.election_timeout;
        Self { handshake, runtime: runtime.clone(), read_wait_max, links: Mutex::default() }
    }

    /// The links to the present members, in the order in which to ask them.
    fn links(&self) -> Option<Vec<Arc<Link>>> {
        let partners = self.handshake.roster.borrow().value_partners(self.handshake.disk)?;
        let mut links = self.links.lock();
        let mut former = std::mem::take(&mut *links);
        for (disk, name, address) in partners {
            let kept = former.remove(&disk).filter(|link| link.member.address == address);
            let (turn, is_silent) = Default::default();
            let member = state_call::Link::new((disk, name, address), Purpose::Values);
            let new = || Arc::new(Link { member, turn, is_silent });
            links.insert(disk, kept.unwrap_or_else(new));
        }
        let mut links: Vec<_> = links.values().cloned().collect();
        fastrand::shuffle(&mut links);
        links.sort_by_cached_key(|link| link.is_silent.load(Relaxed));
        Some(links)
    }

    /// Starts a call, whose outcome arrives in `outcomes` unless the node stops first.
    fn start(&self, link: &Arc<Link>, request: &Bytes, outcomes: &Outcomes) {
        let (link, request, outcomes) = (link.clone(), request.clone(), outcomes.clone());
        let handshake = self.handshake.clone();
        self.runtime.spawn(async move {
            let reply = timeout(CALL_TIME_MAX, link.call(&handshake, &request)).await;
            let reply = reply.unwrap_or_else(|elapsed| Err(elapsed.into()));
            if !link.is_silent.swap(reply.is_err(), Relaxed)
                && let Err(error) = &reply
            {
                tracing::warn!("cannot fetch values from {}: {error}", link.member.name);
            }
            let is_replaced = |error: &std::io::Error| {
                error.get_ref().is_some_and(|cause| cause.downcast_ref::<DiskReplaced>().is_some())
            };
            let outcome = match reply {
                Ok(reply) => Outcome::Reply(reply),
                Err(error) if is_replaced(&error) => Outcome::DiskReplaced,
                Err(_) => Outcome::Silence,
            };
            let _ = outcomes.send((link.member.disk, outcome));
        });
    }
}

type Outcomes = mpsc::Sender<(DiskId, Outcome)>;

/// How a call has ended.
enum Outcome {
    Reply(ValueReply),
    DiskReplaced,
    Silence,
}

impl Peers for ValueClient {
    fn ask(
        &self,
        request: &ValueRequest,
        waiter: Waiter,
        take: &mut dyn FnMut(ValueReply) -> ControlFlow<()>,
    ) -> Answered {
        let Some(links) = self.links() else { return Answered::NotByAll };
        let wait_max = if waiter == Waiter::Client { self.read_wait_max } else { CALL_TIME_MAX };
        let request = framed(&StateRequest::Values(0, request.clone()).encode());
        let deadline = Instant::now() + wait_max;
        let (sender, outcomes) = mpsc::channel();
        let mut sender = Some(sender);
        let mut unasked = links.iter();
        let mut awaited = Vec::new();
        let (mut replies, mut replaced) = (0, 0);
        loop {
            if let (Some(link), Some(sender)) = (unasked.next(), &sender) {
                self.start(link, &request, sender);
                awaited.push(link);
            }
            let is_all_asked = unasked.len() == 0;
            sender.take_if(|_| is_all_asked);
            let is_hopeful = awaited.iter().any(|link| !link.is_silent.load(Relaxed));
            let wait = if is_all_asked && is_hopeful {
                deadline.saturating_duration_since(Instant::now())
            } else {
                NEXT_MEMBER_AFTER
            };
            let Ok((disk, outcome)) = outcomes.recv_timeout(wait) else {
                if is_all_asked {
                    break;
                }
                continue;
            };
            awaited.retain(|link| link.member.disk != disk);
            replies += usize::from(matches!(outcome, Outcome::Reply(_)));
            replaced += usize::from(matches!(outcome, Outcome::DiskReplaced));
            if let Outcome::Reply(reply) = outcome
                && take(reply).is_break()
            {
                return Answered::NotByAll;
            }
        }
        for link in awaited {
            link.is_silent.store(true, Relaxed);
        }
        if replies + replaced < links.len() {
            Answered::NotByAll
        } else if replaced > 0 {
            Answered::ByAllButReplaced
        } else {
            Answered::ByAll
        }
    }
}

impl Link {
    async fn call(&self, handshake: &Handshake, request: &[u8]) -> std::io::Result<ValueReply> {
        let _turn = self.turn.lock().await;
        match self.member.call(handshake, request).await?.0 {
            StateReply::Values(reply) => Ok(reply),
            StateReply::Declined(reason) => Err(invalid(reason)),
            _ => Err(invalid("its reply does not fit the request")),
        }
    }
}
