//! Takes a node that has been told to stop out of its cluster, so that no client sees an error.

use tidemark_replica::{ELECTION_TICKS, Replica};

use crate::call::CALL_TICKS_MAX;
use crate::output::Output;
use crate::router::Router;

pub(crate) struct Departure {
    ticks: u64,
    /// How much longer it would wait for a leader.
    patience_ticks: u64,
    /// Whether the host waits for [`Output::SteppedDown`].
    is_stepping_down: bool,
}

impl Departure {
    pub fn begin(replica: &mut Replica, router: &mut Router) -> Self {
        replica.prepare_to_stop();
        router.stop_batching();
        hand_over(replica, router);
        let is_stepping_down = replica.is_handing_over();
        if !is_stepping_down {
            router.outbox().push(Output::SteppedDown);
        }
        Self { ticks: 0, patience_ticks: patience_ticks(replica), is_stepping_down }
    }

    pub fn tick(&mut self, replica: &mut Replica, router: &Router) {
        self.ticks += 1;
        self.patience_ticks = match replica.leader() {
            Some(_) => patience_ticks(replica),
            None => self.patience_ticks.saturating_sub(1),
        };
        // The first successor may have hung, or this node may have been elected since.
        hand_over(replica, router);
    }

    /// A former leader stays while calls may be on their way to it. A sender that is behind cannot soon
    /// find out what became of a lost one, and a new disk never can.
    pub fn poll(&mut self, replica: &Replica, router: &mut Router) {
        let has_successor = !replica.is_leader() && replica.leader().is_some();
        if self.is_stepping_down && has_successor && !router.is_needed_by_peers() {
            self.is_stepping_down = false;
            router.outbox().push(Output::SteppedDown);
        }
    }

    /// Whether open calls are still worth waiting for. They are not if no leader is elected, as when all
    /// members stop at once.
    pub fn awaits_calls(&self, replica: &Replica) -> bool {
        (replica.leader().is_some() || self.patience_ticks > 0) && self.ticks <= CALL_TICKS_MAX
    }
}

/// A follower that loses its leader waits for an election, and for a second if that fails. A leader that is left without
/// a successor has no majority to wait for.
fn patience_ticks(replica: &Replica) -> u64 {
    if replica.is_leader() { 0 } else { 4 * ELECTION_TICKS }
}

/// A voter that has just stopped still seems to answer. Writes would pause for an election timeout if
/// it were asked, so only those that are connected are.
fn hand_over(replica: &mut Replica, router: &Router) {
    if replica.is_leader() && !replica.is_handing_over() {
        let voters = replica.identity().membership.voters();
        let connected: Vec<_> =
            voters.filter(|it| router.is_connected_to(&it.name)).map(|it| it.disk).collect();
        replica.hand_over_to_any(&connected);
    }
}
