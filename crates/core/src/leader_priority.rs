//! Brings leadership back to the voter that the operator prefers.
//!
//! A follower with a priority *bids* once it has followed one leader for a while. A leader with a lower priority hands
//! over to the highest bidder that can take over. Elections know nothing of priorities, so none takes longer.
//!
//! This module can only read the replica. If its advice is wrong, that costs an election.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_log::Term;
use tidemark_replica::{ClusterVersion, DiskId, Name, Replica};

use crate::message::PeerMessage;
use crate::outbox::Outbox;
use crate::ping_message::PingMessage;

/// For so long a node follows one leader without trouble before it bids. One that keeps crashing never does.
const SETTLING_TIME: Duration = Duration::from_secs(10);
const BID_INTERVAL: Duration = Duration::from_millis(500);
/// The leader gathers bids for so long, so that it hears every bidder.
const AUCTION_TIME: Duration = Duration::from_secs(2);
/// A hand-over that fails holds up writes for an election timeout, so the next is this much later.
const RETRY_PAUSE: Duration = Duration::from_mins(1);
/// The first and the longest rest of a node that has ceased to lead. Each is twice the one before.
///
/// The preferred node has a slow disk, and gives way. If it bid again at once, leadership would go to and fro.
const REST_TIME: (Duration, Duration) = (Duration::from_mins(1), Duration::from_mins(16));

/// One node's part in this.
#[derive(Default)]
pub(crate) struct LeaderPriority {
    own: u32,
    now: Duration,
    /// The term in which it follows, and since when it has been ready in that.
    following: Option<(Term, Duration)>,
    leading_since: Option<Duration>,
    last_rest: Duration,
    bids_from: Duration,
    /// When the first of the bids came, and the priority of each bidder.
    auction: Option<(Duration, BTreeMap<DiskId, u32>)>,
    takes_bids_from: Duration,
}

impl LeaderPriority {
    pub fn set(&mut self, priority: u32) {
        self.own = priority;
    }

    pub fn set_clock(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn handle_bid(&mut self, replica: &Replica, from: &Name, priority: u32) {
        let bidder = replica.identity().membership.voters().find(|it| it.name == *from);
        if let Some(bidder) =
            bidder.filter(|_| priority > self.own && self.now >= self.takes_bids_from)
        {
            self.auction.get_or_insert((self.now, BTreeMap::new())).1.insert(bidder.disk, priority);
        }
    }

    /// Follows the replica's tick. Returns the voters to which it should now try to hand over, in that order.
    pub fn tick(&mut self, replica: &Replica, outbox: &mut Outbox) -> Vec<DiskId> {
        if !replica.is_leader() {
            self.auction = None;
            if replica.leader().is_some() {
                // Any hand-over has succeeded.
                self.takes_bids_from = Duration::ZERO;
            }
            if self.own > 0 {
                self.follow(replica, outbox);
            }
            return Vec::new();
        }
        self.following = None;
        self.leading_since.get_or_insert(self.now);
        let ended = self.auction.take_if(|(began, _)| self.now >= *began + AUCTION_TIME);
        let mut bids: Vec<_> = ended.into_iter().flat_map(|(_, bids)| bids).collect();
        bids.sort_by_key(|(_, priority)| std::cmp::Reverse(*priority));
        bids.into_iter().map(|(disk, _)| disk).filter(|_| !replica.is_handing_over()).collect()
    }

    /// Notes that its advice has begun a hand-over.
    pub fn note_handing_over(&mut self) {
        self.takes_bids_from = self.now + RETRY_PAUSE;
    }

    fn follow(&mut self, replica: &Replica, outbox: &mut Outbox) {
        let (now, term, identity) = (self.now, replica.term(), replica.identity());
        if let Some(since) = self.leading_since.take() {
            let doubled =
                if now >= since + REST_TIME.1 { Duration::ZERO } else { 2 * self.last_rest };
            self.last_rest = doubled.clamp(REST_TIME.0, REST_TIME.1);
            self.bids_from = now + self.last_rest;
        }
        // A leader of an earlier release could not decode a bid.
        let may_bid = identity.membership.version >= ClusterVersion::THIRD
            && identity.membership.voters().any(|it| it.disk == identity.disk)
            && replica.waiting().is_none();
        let leader = replica.leader().filter(|_| may_bid);
        self.following.take_if(|it| it.0 != term || leader.is_none());
        let Some(leader) = leader else { return };
        let (_, since) = *self.following.get_or_insert((term, now));
        if now >= self.bids_from.max(since + SETTLING_TIME) {
            self.bids_from = now + BID_INTERVAL;
            outbox.send(
                leader.name.clone(),
                PeerMessage::Ping(PingMessage::Bid { priority: self.own }),
            );
        }
    }
}
