//! The operator's requests: creating the cluster, vouching for a disk, and changing its members or its leader.

use tidemark_log::Position;
use tidemark_replica::{
    Change, ChangeError, CommitStatus, DiskId, InitRequest, Membership, ProcessTag, Replica,
};

use crate::call::{Answer, Call, Origin, Reply};
use crate::failure::{Failure, MemberError};

/// Asks the replica to create a cluster. The client repeats the call while it is unavailable.
pub(crate) fn init(replica: &mut Replica, request: InitRequest) -> Answer {
    match replica.request_init(request) {
        Ok(()) => Ok(Reply::Members(replica.identity().membership.clone().into())),
        Err(error) if error.is_final() => Err(Failure::Rejected(error.to_string())),
        Err(error) => Err(Failure::Unavailable(error.to_string())),
    }
}

/// Passes on the operator's word for the disk of that process.
pub(crate) fn vouch(replica: &mut Replica, process: ProcessTag) -> Answer {
    replica.vouch(process).map_err(|error| Failure::Rejected(error.to_string()))?;
    Ok(Reply::Members(replica.identity().membership.clone().into()))
}

/// What became of a request to change the membership.
pub(crate) enum ChangeOutcome {
    /// The reply holds once the entry at this position has committed, and a majority knows that.
    Proposed(Position, Reply),
    /// The leader cannot take a change yet, so the call should wait.
    Busy,
    Failed(Failure),
}

pub(crate) fn change_membership(leader: &mut Replica, change: Change) -> ChangeOutcome {
    if moves_own_seat(leader, &change) && (leader.is_handing_over() || leader.hand_over(None)) {
        return ChangeOutcome::Busy;
    }
    match leader.change_membership(change) {
        Ok(next) => ChangeOutcome::Proposed(next.position, Reply::Members(next.into())),
        Err(ChangeError::Busy) => ChangeOutcome::Busy,
        Err(error) => ChangeOutcome::Failed(refusal(&error, &leader.identity().membership)),
    }
}

/// A leader leaves that change to its successor. The others stop calling its old address as they adopt the change, so it
/// would never hear that they have, and could not answer.
fn moves_own_seat(leader: &Replica, change: &Change) -> bool {
    let Change::Move { id, peer_address } = change else { return false };
    let is_taken = leader.identity().membership.seats().any(|(_, it)| it == peer_address);
    is_led_by(leader, *id) && !is_taken
}

/// Gives etcd's error wherever it has one.
fn refusal(error: &ChangeError, membership: &Membership) -> Failure {
    Failure::Member(match error {
        ChangeError::NotFound => MemberError::NotFound,
        ChangeError::AddressExists => MemberError::PeerUrlExists,
        ChangeError::NotLearner => MemberError::NotLearner,
        ChangeError::NotCaughtUp => MemberError::LearnerNotReady,
        ChangeError::WouldLoseMajority if membership.voters().count() == 1 => {
            MemberError::NotEnoughStarted
        }
        ChangeError::WouldLoseMajority => MemberError::Unhealthy,
        _ => return Failure::Rejected(error.to_string()),
    })
}

/// Whether the change at `position` has committed, and too few voters know that for it to be answered.
pub(crate) fn awaits_adoption(replica: &Replica, position: Position) -> bool {
    replica.commit_status(position) == CommitStatus::Committed
        && !replica.is_adopted_by_majority(position)
}

/// Begins a transfer of leadership to the member with this public id.
pub(crate) fn move_leader(leader: &mut Replica, successor: DiskId) -> Result<(), Failure> {
    if !leader.identity().membership.voters().any(|voter| voter.public_id() == successor) {
        return Err(MemberError::BadTransferee.into());
    }
    if is_led_by(leader, successor) || leader.hand_over(Some(successor)) {
        return Ok(());
    }
    Err(Failure::Rejected("that member is silent, or has not caught up".to_owned()))
}

/// Whether the member with this public id is the leader.
pub(crate) fn is_led_by(replica: &Replica, member: DiskId) -> bool {
    replica.leader().is_some_and(|leader| leader.public_id() == member)
}

/// The calls that wait for leadership to reach the member that each of them named.
pub(crate) struct LeaderTransfers {
    waiting: Vec<(DiskId, Call)>,
}

impl LeaderTransfers {
    pub fn new() -> Self {
        Self { waiting: Vec::new() }
    }

    pub fn push(&mut self, successor: DiskId, call: Call) {
        self.waiting.push((successor, call));
    }

    /// Removes the calls whose member now leads or whose time is up, and returns their answers.
    pub fn take_ended(
        &mut self,
        is_leader: impl Fn(DiskId) -> bool,
        membership: &Membership,
        now: u64,
    ) -> Vec<(Origin, Answer)> {
        let has_ended =
            |(successor, call): &mut (DiskId, Call)| is_leader(*successor) || call.is_expired(now);
        let answer = |(successor, call): (DiskId, Call)| {
            if is_leader(successor) {
                return (call.origin, Ok(Reply::Members(membership.clone().into())));
            }
            let why = "that member did not become the leader in time".to_owned();
            (call.origin, Err(Failure::OutcomeUnknown(why)))
        };
        self.waiting.extract_if(.., has_ended).map(answer).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{DEADLINE, write};

    #[test]
    fn a_transfer_succeeds_when_its_member_leads_and_is_unknown_after_its_deadline() {
        let (mut transfers, membership) = (LeaderTransfers::new(), Membership::default());
        transfers.push(DiskId(1), write(1));
        transfers.push(DiskId(2), write(2));
        assert!(transfers.take_ended(|_| false, &membership, DEADLINE - 1).is_empty());
        let ended = transfers.take_ended(|member| member == DiskId(2), &membership, 0);
        assert!(matches!(ended[..], [(Origin::Client(2), Ok(Reply::Members(_)))]));
        let ended = transfers.take_ended(|_| false, &membership, DEADLINE);
        assert!(matches!(ended[..], [(Origin::Client(1), Err(Failure::OutcomeUnknown(_)))]));
    }
}
