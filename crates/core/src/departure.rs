//! Takes a node that has been told to stop out of its cluster, so that no client sees an error.

use tidemark_replica::Replica;

use crate::call::CALL_TICKS_MAX;
use crate::output::Output;
use crate::router::Router;

/// How long a former leader stays after its successor's first commit. Calls that were forwarded to it
/// are still on their way, and a sender that is behind cannot find out soon what became of a lost one.
const LINGER_TICKS: u64 = 2;

pub(crate) struct Departure {
    ticks: u64,
    /// The ticks of lingering that are left before [`Output::SteppedDown`].
    linger_ticks: u64,
}

impl Departure {
    pub fn begin(replica: &mut Replica, router: &mut Router) -> Self {
        replica.prepare_to_stop();
        router.stop_batching();
        hand_over(replica, router);
        if replica.is_handing_over() {
            return Self { ticks: 0, linger_ticks: LINGER_TICKS };
        }
        router.outbox().push(Output::SteppedDown);
        Self { ticks: 0, linger_ticks: 0 }
    }

    pub fn tick(&mut self, replica: &mut Replica, router: &mut Router) {
        self.ticks += 1;
        // The first successor may have hung, or this node may have been elected since.
        hand_over(replica, router);
        let is_succeeded = !replica.is_leader() && replica.committed().term == replica.term();
        if is_succeeded && self.linger_ticks > 0 {
            self.linger_ticks -= 1;
            if self.linger_ticks == 0 {
                router.outbox().push(Output::SteppedDown);
            }
        }
    }

    /// Whether open calls are still worth waiting for. They are not without a leader, as when all
    /// members stop at once.
    pub fn awaits_calls(&self, replica: &Replica) -> bool {
        replica.leader().is_some() && self.ticks <= CALL_TICKS_MAX
    }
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
