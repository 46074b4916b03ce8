//! Pairs the followers into relays and recipients, and gives up a route that does not deliver.
//!
//! Only voters are paired, and a relay serves one recipient. So the leader and the voters that it
//! reaches directly are always a majority, and commits go on even if no relay passes anything on.

use std::collections::BTreeMap;

use raft::eraftpb::MessageType;
use tidemark_log::{Index, Term};
use tidemark_mutant::mutant;

use super::saturation::{Observation, SaturationDetector};
use crate::config::{ELECTION_TICKS, RelayPolicy};
use crate::context::Context;
use crate::ids::DiskId;
use crate::message::{RaftMessage, RelayRequest, position};

/// A route has failed once its recipient has made no progress for this long.
const STALLED_TICKS_MAX: u64 = 3;
/// The same limit while the relay works through a queue, in which the requests may be waiting.
const QUEUED_TICKS_MAX: u64 = 4 * ELECTION_TICKS;
/// A route has also failed once its relay has been slower than the other followers for this long.
const RELAY_BEHIND_TICKS_MAX: u64 = ELECTION_TICKS;
/// How long a route that has failed is not used again.
const BAR_TICKS: u64 = 8 * ELECTION_TICKS;

/// How far the relay and the recipient of a route have synced.
#[derive(Clone, Copy)]
struct Reached {
    relay: Index,
    recipient: Index,
}

/// What a follower that keeps up has synced by now: the leader's log as of the last tick.
#[derive(Clone, Copy, Default)]
struct Expected {
    last: Index,
    committed: Index,
}

struct Route {
    relay: DiskId,
    /// As of the last tick.
    reached: Reached,
    stalled_ticks: u64,
    relay_behind_ticks: u64,
}

impl Route {
    fn new(relay: DiskId, reached: Reached) -> Self {
        Self { relay, reached, stalled_ticks: 0, relay_behind_ticks: 0 }
    }

    /// Takes one tick's progress, and returns whether the route still works.
    ///
    /// Behind a full link every route is slow. Giving one up would only make the link fuller.
    fn tick(&mut self, reached: Reached, expected: Expected, all_lag: bool) -> bool {
        let before = std::mem::replace(&mut self.reached, reached);
        let is_stalled = reached.recipient <= before.recipient && reached.recipient < expected.last;
        self.stalled_ticks = if is_stalled { self.stalled_ticks + 1 } else { 0 };
        let is_behind = reached.relay < expected.committed && !all_lag;
        self.relay_behind_ticks = if is_behind { self.relay_behind_ticks + 1 } else { 0 };

        let has_queue = all_lag || (before.relay < reached.relay && reached.relay < expected.last);
        let stalled_ticks_max = if has_queue { QUEUED_TICKS_MAX } else { STALLED_TICKS_MAX };
        self.stalled_ticks < stalled_ticks_max && self.relay_behind_ticks < RELAY_BEHIND_TICKS_MAX
    }
}

/// The leader's choice of relays. It is dropped with the term.
pub(crate) struct Routes {
    /// Present if the policy is to relay only while the link is full.
    detector: Option<SaturationDetector>,
    by_recipient: BTreeMap<DiskId, Route>,
    /// Until which tick each relay may not serve each recipient.
    barred: BTreeMap<(DiskId, DiskId), u64>,
    /// The size of the entries that have committed since the last tick.
    committed_bytes: u64,
    expected: Expected,
    /// Until this tick, commits count as going on but late, as they are behind a full link.
    all_lag_until: u64,
}

impl Routes {
    pub fn new(policy: RelayPolicy) -> Self {
        let detector = match policy {
            RelayPolicy::WhenSaturated { bytes_per_tick_min } => {
                Some(SaturationDetector::new(bytes_per_tick_min))
            }
            RelayPolicy::Never | RelayPolicy::Always => None,
        };
        Self {
            detector,
            by_recipient: BTreeMap::new(),
            barred: BTreeMap::new(),
            committed_bytes: 0,
            expected: Expected::default(),
            all_lag_until: 0,
        }
    }

    pub fn note_committed(&mut self, bytes: usize) {
        self.committed_bytes += bytes as u64;
    }

    /// The relay for this message and what to ask of it, unless the message should go directly.
    ///
    /// An append without entries is relayed too. It would otherwise overtake the others, and the
    /// recipient would refuse it.
    pub fn divert(&self, cx: &Context, message: &RaftMessage) -> Option<(DiskId, RelayRequest)> {
        let to = DiskId(message.to);
        let route = self.by_recipient.get(&to)?;
        let previous = position(message.log_term, message.index);
        if message.msg_type != MessageType::MsgAppend
            || cx.raft.progress(to)?.is_probing
            || previous.index + 1 < cx.log().first_recent()
        {
            return None;
        }
        let last = message.entries.last().map_or(previous, |it| position(it.term, it.index));
        let (term, commit) = (Term(message.term), Index(message.commit));
        Some((route.relay, RelayRequest { to, term, previous, last, commit }))
    }

    /// `synced` says how far each of the other voters has synced the log.
    pub fn tick(&mut self, cx: &mut Context, synced: &BTreeMap<DiskId, Index>) {
        if self.should_relay(cx) {
            self.barred.retain(|_, until| *until > cx.now);
            self.drop_failed_routes(cx, synced);
            self.add_routes(cx, synced);
        } else {
            self.by_recipient.clear();
        }
        self.expected = Expected { last: cx.last().index, committed: cx.raft.commit_index() };
    }

    fn should_relay(&mut self, cx: &Context) -> bool {
        let bytes = std::mem::take(&mut self.committed_bytes);
        let followers_lag = cx.raft.commit_index() < self.expected.last
            && self.expected.last <= cx.durability.synced().index();
        match &mut self.detector {
            Some(detector) => detector.tick(cx.now, Observation { bytes, followers_lag }),
            None => cx.config.relay == RelayPolicy::Always,
        }
    }

    /// A recipient whose route does not deliver is sent its entries directly again.
    ///
    /// B relays for C, and then B dies or the link between them breaks. C still answers heartbeats,
    /// so nothing else would tell the leader that C gets no entries and can serve no reads.
    fn drop_failed_routes(&mut self, cx: &mut Context, synced: &BTreeMap<DiskId, Index>) {
        mutant!(KeepFailedRelay => return);
        let committed = cx.raft.commit_index();
        if self.expected.committed < committed && committed < self.expected.last {
            self.all_lag_until = cx.now + STALLED_TICKS_MAX;
        }
        let all_lag = cx.now < self.all_lag_until;
        self.by_recipient.retain(|&recipient, route| {
            let (Some(&relay), Some(&reached)) = (synced.get(&route.relay), synced.get(&recipient))
            else {
                return false;
            };
            let works = route.tick(Reached { relay, recipient: reached }, self.expected, all_lag);
            if !works {
                let name = |disk| cx.membership().member(disk).map_or("?", |it| &*it.name);
                tracing::info!(
                    "{} no longer relays for {}: one of them has fallen behind",
                    name(route.relay),
                    name(recipient)
                );
                self.barred.insert((route.relay, recipient), cx.now + BAR_TICKS);
                cx.raft.probe(recipient);
                cx.raft.send_append(recipient);
            }
            works
        });
    }

    /// The voters that are furthest along become the relays of those that are least so.
    fn add_routes(&mut self, cx: &Context, synced: &BTreeMap<DiskId, Index>) {
        let is_free = |disk: DiskId| {
            let is_paired =
                self.by_recipient.iter().any(|(to, it)| disk == *to || disk == it.relay);
            let is_streaming = (cx.raft.progress(disk))
                .is_some_and(|it| !it.is_probing && it.next >= cx.log().first_recent());
            is_streaming && !is_paired
        };
        let mut free: Vec<(Index, DiskId)> =
            synced.iter().filter(|it| is_free(*it.0)).map(|(disk, at)| (*at, *disk)).collect();
        free.sort_unstable();
        while let Some((relay_at, relay)) = free.pop_if(|(at, _)| *at >= self.expected.committed) {
            let is_allowed = |it: &(Index, DiskId)| !self.barred.contains_key(&(relay, it.1));
            if let Some(place) = free.iter().position(is_allowed) {
                let (recipient_at, recipient) = free.remove(place);
                let route = Route::new(relay, Reached { relay: relay_at, recipient: recipient_at });
                self.by_recipient.insert(recipient, route);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{disk, leader_context, message_from, store_new_entries};

    /// The leader of five, whose followers all take entries, and whose log ends at index 11.
    fn leader() -> (Context, Routes) {
        let mut cx = leader_context(Mode::Strict, 5);
        store_new_entries(&mut cx);
        for node in 1..5 {
            let ack = message_from(node, MessageType::MsgAppendResponse, 2);
            cx.raft.step(RaftMessage { index: 10, ..ack });
        }
        cx.config.relay = RelayPolicy::Always;
        (cx, Routes::new(RelayPolicy::Always))
    }

    /// Ticks with nodes 1 to 4 at these indexes, and returns each recipient with its relay.
    fn tick(cx: &mut Context, routes: &mut Routes, synced: [u64; 4]) -> Vec<(DiskId, DiskId)> {
        cx.now += 1;
        routes.tick(cx, &(1..5).map(disk).zip(synced.map(Index)).collect());
        routes.by_recipient.iter().map(|(to, route)| (*to, route.relay)).collect()
    }

    #[test]
    fn two_followers_relay_for_the_other_two_until_a_recipient_stalls() {
        let (mut cx, mut routes) = leader();
        let both = [(disk(1), disk(4)), (disk(2), disk(3))];
        for _ in 0..STALLED_TICKS_MAX {
            assert_eq!(tick(&mut cx, &mut routes, [10, 11, 11, 11]), both);
        }
        assert_eq!(tick(&mut cx, &mut routes, [10, 11, 11, 11]), both[1..]);
        assert!(cx.raft.progress(disk(1)).unwrap().is_probing);
    }

    #[test]
    fn a_queue_on_the_way_to_the_relay_excuses_a_stall_for_a_while() {
        let reached = |relay| Reached { relay: Index(relay), recipient: Index(0) };
        let mut route = Route::new(disk(1), reached(0));
        let expected = Expected { last: Index(1000), committed: Index(900) };
        assert!((1..QUEUED_TICKS_MAX).all(|tick| route.tick(reached(tick), expected, true)));
        assert!(!route.tick(reached(QUEUED_TICKS_MAX), expected, true));
    }

    #[test]
    fn a_relay_that_is_slower_than_the_rest_is_given_up() {
        let reached = |at| Reached { relay: Index(at), recipient: Index(at) };
        let mut route = Route::new(disk(1), reached(0));
        let expected = Expected { last: Index(1000), committed: Index(1000) };
        assert!((1..RELAY_BEHIND_TICKS_MAX).all(|tick| route.tick(reached(tick), expected, false)));
        assert!(!route.tick(reached(RELAY_BEHIND_TICKS_MAX), expected, false));
    }

    #[test]
    fn only_appends_are_diverted() {
        let (mut cx, mut routes) = leader();
        tick(&mut cx, &mut routes, [10, 11, 11, 11]);
        let relay = |msg_type, to| {
            let message = RaftMessage { msg_type, to: disk(to).0, index: 10, ..Default::default() };
            routes.divert(&cx, &message).map(|(relay, _)| relay)
        };
        assert_eq!(relay(MessageType::MsgAppend, 1), Some(disk(4)));
        assert_eq!(relay(MessageType::MsgAppend, 4), None);
        assert_eq!(relay(MessageType::MsgHeartbeat, 1), None);
    }
}
