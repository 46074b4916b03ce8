//! Creates a cluster, when the operator runs `tidemark init`.
//!
//! The initial member with the first name is the *creator*, and the others pass requests on to it.
//! Concurrent requests therefore meet in one place, and make one list of disks and not several.
//!
//! No node stores a request. The command repeats it, and each repetition either creates the cluster
//! on the spot or changes nothing. So a command that has given up leaves no order behind.
//!
//! Empty disks never create a cluster unasked. Suppose that a cluster was started on A alone and
//! grew to five, and that A's disk is replaced. If A concluded that all its initial members are new,
//! it would serve an empty ledger and sell every slot again.

use tidemark_mutant::mutant;

use crate::config::ELECTION_TICKS;
use crate::context::Context;
use crate::ids::Name;
use crate::membership::{ClusterConfig, Member, Membership, Role};
use crate::status::BootstrapOffer;
use crate::status_exchange::StatusExchange;

/// How long the answers to one roll call are trusted.
const ROLL_CALL_TICKS: u64 = 4 * ELECTION_TICKS;

/// Why a request to init has not yielded a cluster.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[expect(missing_docs, reason = "the messages say it")]
pub enum InitError {
    #[error("{name} already belongs to cluster {cluster_id:x}")]
    AlreadyMember { name: Name, cluster_id: u64 },
    #[error("{name} already belongs to a cluster: it is a member of the one that {caller} is in")]
    Claimed { name: Name, caller: Name },
    #[error(
        "{0} is not new: its disk has been used, a cluster claims it, or it has --join. See its \
         status. If it really is meant to start afresh, empty its data directory"
    )]
    NotNew(Name),
    #[error("no answer from {}", .0.join(", "))]
    Missing(Vec<Name>),
    #[error("{0} was started with other names in --initial-cluster")]
    OtherMembers(Name),
    #[error("{0}")]
    Stranger(String),
    #[error("{0} is still listening for a cluster that it may already belong to")]
    Listening(Name),
    #[error("{0}, which creates the cluster, has not heard from every initial member yet")]
    RollCall(Name),
    #[error("{0} is still writing the new cluster to its disk")]
    Saving(Name),
}

impl InitError {
    /// Whether it is pointless to repeat the request.
    pub fn is_final(&self) -> bool {
        matches!(self, Self::AlreadyMember { .. } | Self::Claimed { .. } | Self::NotNew(_))
    }
}

/// The creator's check that the others are new *now*, and that the operator still asks.
///
/// A node that was paused reads old statuses when it resumes, and one of them may carry the request
/// of a command that gave up long ago. So the first request only opens a roll call. Only answers
/// that were written after that count, and only a later request creates the cluster.
#[derive(Default)]
pub(crate) struct RollCall {
    opened_at: Option<u64>,
}

impl RollCall {
    /// Succeeds if the creator may create the cluster on this request. A request that another
    /// member passed on comes with the tick of ours that its status echoed.
    pub fn check(
        &mut self,
        cx: &Context,
        exchange: &StatusExchange,
        request_echoed: Option<u64>,
    ) -> Result<(), InitError> {
        let since = self.open(cx.now);
        check_all_new(cx, exchange)?;
        // Whether a silent member may be left out has been decided above.
        let has_answered =
            |name: &Name| cx.occupant(name).is_none() || cx.peers.has_echoed(name, since);
        let is_current = cx.now >= since && request_echoed.is_none_or(|tick| tick >= since);
        if !is_current || !other_initial_members(cx).all(has_answered) {
            return Err(InitError::RollCall(cx.config.name.clone()));
        }
        Ok(())
    }

    /// Opens a roll call unless a recent one is open. Returns the earliest of our ticks that a
    /// status must echo in order to count as an answer.
    fn open(&mut self, now: u64) -> u64 {
        self.opened_at.take_if(|opened_at| now > *opened_at + ROLL_CALL_TICKS);
        *self.opened_at.get_or_insert(now) + 1
    }
}

pub(crate) fn creator(cx: &Context) -> &Name {
    cx.config.initial_cluster.keys().next().unwrap_or(&cx.config.name)
}

pub(crate) fn is_creator(cx: &Context) -> bool {
    *creator(cx) == cx.config.name
}

/// What this node offers to a request to init, if its disk is new.
pub(crate) fn offer(cx: &Context, exchange: &StatusExchange) -> Option<BootstrapOffer> {
    let is_new = !cx.has_cluster()
        && !cx.identity.ever_used
        && !cx.config.join
        && exchange.claimant().is_none();
    is_new.then(|| BootstrapOffer {
        names: cx.config.initial_cluster.keys().cloned().collect(),
        has_listened: has_listened(cx) && exchange.stranger().is_none(),
    })
}

/// An empty disk is not taken for new until a cluster that counts on it has had time to call.
///
/// In the example at the top, a start-up script also runs `init` on A. A's own command line names
/// nobody who could object, so only a call from the other four prevents a second cluster.
fn has_listened(cx: &Context) -> bool {
    mutant!(InitWithoutListening => return true);
    cx.now >= cx.config.listen_ticks
}

/// Succeeds if every initial member answers, is new, and has listened.
pub(crate) fn check_all_new(cx: &Context, exchange: &StatusExchange) -> Result<(), InitError> {
    let own_name = || cx.config.name.clone();
    if let Some(caller) = exchange.claimant() {
        return Err(InitError::Claimed { name: own_name(), caller });
    }
    let ours = offer(cx, exchange).ok_or_else(|| InitError::NotNew(own_name()))?;
    if let Some(why) = exchange.stranger() {
        return Err(InitError::Stranger(why));
    }
    let mut listening = (!ours.has_listened).then(own_name);
    for name in other_initial_members(cx) {
        let Some(status) = cx.occupant(name) else { continue };
        match &status.bootstrap {
            Some(theirs) if theirs.names != ours.names => {
                return Err(InitError::OtherMembers(name.clone()));
            }
            Some(theirs) if theirs.has_listened => {}
            Some(_) => listening = Some(name.clone()),
            None if status.wants_to_join => return Err(InitError::NotNew(name.clone())),
            // It has a seat in a cluster that it may not speak of yet, perhaps this request's.
            None => return Err(InitError::Saving(name.clone())),
        }
    }
    check_all_present(cx)?;
    listening.map_or(Ok(()), |name| Err(InitError::Listening(name)))
}

/// A cluster is created only if every initial member is present.
///
/// A and B lose their disks while C, which holds the ledger, is cut off. If a majority were enough,
/// `init` would give A and B an empty ledger, and C would be left out for good.
fn check_all_present(cx: &Context) -> Result<(), InitError> {
    let missing = missing_initial_members(cx);
    mutant!(InitWithMajority => if 2 * missing.len() < cx.config.initial_cluster.len() {
        return Ok(());
    });
    if missing.is_empty() { Ok(()) } else { Err(InitError::Missing(missing)) }
}

/// The other initial members that do not answer.
pub(crate) fn missing_initial_members(cx: &Context) -> Vec<Name> {
    other_initial_members(cx).filter(|name| cx.occupant(name).is_none()).cloned().collect()
}

fn other_initial_members(cx: &Context) -> impl Iterator<Item = &Name> {
    cx.config.initial_cluster.keys().filter(|name| **name != cx.config.name)
}

/// A new cluster's membership, which names the disk at each initial member's address.
pub(crate) fn first_membership(cx: &Context, cluster_id: u64) -> Membership {
    let seat = |(name, peer_address): (&Name, &String)| {
        let (disk, client_address) = if *name == cx.config.name {
            (cx.disk(), cx.config.client_address.clone())
        } else {
            let status = cx.occupant(name)?;
            (status.stamp.disk, status.client_address.clone())
        };
        Some(Member {
            disk,
            alias: None,
            name: name.clone(),
            peer_address: peer_address.clone(),
            client_address,
            role: Role::Voter,
            promote: false,
        })
    };
    Membership {
        cluster: Some(ClusterConfig { cluster_id, mode: cx.mode(), window: cx.config.window }),
        members: cx.config.initial_cluster.iter().filter_map(seat).collect(),
        ..Membership::default()
    }
}

/// Whether the first membership may not be on this disk yet. Until it is, nobody is told of it:
/// a creator that crashed and forgot it could create a second cluster from the same disks.
pub(crate) fn is_saving_new_cluster(cx: &Context) -> bool {
    cx.membership().position.index.0 == 0 && cx.durability.is_saving()
}

/// The answer to a request for this cluster id, once it has been acted on.
pub(crate) fn outcome(cx: &Context, cluster_id: u64) -> Result<(), InitError> {
    let name = cx.config.name.clone();
    match cx.membership().cluster {
        Some(ours) if ours.cluster_id != cluster_id => {
            Err(InitError::AlreadyMember { name, cluster_id: ours.cluster_id })
        }
        Some(_) if !is_saving_new_cluster(cx) => Ok(()),
        _ => Err(InitError::Saving(name)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::{blank_context, hear, name};

    #[test]
    fn a_cluster_needs_every_initial_member_to_be_present_and_new_and_to_have_listened() {
        let (mut cx, exchange) = (blank_context(3), StatusExchange::default());
        let early = offer(&cx, &exchange);
        cx.now = cx.config.listen_ticks;
        let ready = offer(&cx, &exchange);
        hear(&mut cx, 1, |status| status.bootstrap.clone_from(&ready));
        assert_eq!(check_all_new(&cx, &exchange), Err(InitError::Missing(vec![name(2)])));
        hear(&mut cx, 2, |status| status.wants_to_join = true);
        assert_eq!(check_all_new(&cx, &exchange), Err(InitError::NotNew(name(2))));
        hear(&mut cx, 2, |status| status.bootstrap = early);
        assert_eq!(check_all_new(&cx, &exchange), Err(InitError::Listening(name(2))));
        hear(&mut cx, 2, |status| status.bootstrap = ready);
        assert_eq!(check_all_new(&cx, &exchange), Ok(()));
    }

    #[test]
    fn no_status_from_before_a_roll_call_answers_it() {
        let mut roll_call = RollCall::default();
        assert_eq!(roll_call.open(10), 11);
        assert_eq!(roll_call.open(10 + ROLL_CALL_TICKS), 11);
    }

    #[test]
    fn a_late_request_needs_new_answers() {
        let mut roll_call = RollCall::default();
        roll_call.open(10);
        assert_eq!(roll_call.open(11 + ROLL_CALL_TICKS), 12 + ROLL_CALL_TICKS);
    }
}
