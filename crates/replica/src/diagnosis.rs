//! Works out why a node cannot serve from its own state, if it cannot.

use crate::agreement::election::{Forecast, awaiting_more_voters};
use crate::cluster::bootstrap;
use crate::cluster::status_exchange::StatusExchange;
use crate::ids::Name;
use crate::node::context::Context;
use crate::safety::{known_commit, quorum, sole_voter, trust};
use crate::serving::catch_up::StateTracker;
use crate::serving::fetch::Fetch;
use crate::serving::fitness::Fitness;
use crate::serving::headway::Headway;
use crate::serving::waiting::Waiting;

/// The most basic thing that this node is waiting for, if there is any.
pub(crate) fn waiting(
    cx: &Context,
    (state, fetch): (&StateTracker, &Fetch),
    (fitness, headway): (&Fitness, &Headway),
    exchange: &StatusExchange,
    may_answer: bool,
) -> Option<Waiting> {
    let stranger = || exchange.stranger().map(Waiting::Stranger);
    if let Some(halt) = &cx.identity.halt {
        return Some(Waiting::Halted(halt.clone()));
    }
    // A restart waits for a save, so a disk that hangs or is full says more.
    let cannot_save =
        fitness.stall().is_some() || fitness.is_sitting_out(cx) || Headway::has_hung_log(cx);
    if cx.is_rejoining() && !cannot_save {
        return Some(Waiting::Rejoining);
    }
    if let Some(successor) = cx.membership().successor() {
        return Some(Waiting::HandedOver(successor.clone()));
    }
    if !cx.has_cluster() {
        return Some(match why_no_cluster(cx, exchange, state) {
            Waiting::IncompleteSeed => Waiting::IncompleteSeed,
            waiting => stranger().unwrap_or(waiting),
        });
    }
    if !cx.has_seat_in(cx.membership()) {
        return Some(no_seat(cx, cx.membership().vacant_addresses()));
    }
    if let Some(stall) = fitness.stall() {
        return Some(Waiting::Stalled(stall));
    }
    if fitness.is_sitting_out(cx) {
        return Some(Waiting::DiskFull);
    }
    if Headway::has_hung_log(cx) {
        return Some(Waiting::LogHangs);
    }
    let leader = cx.leader().map(|it| &it.name);
    if let Some(name) = cx.peers.forked(cx.now).find(|it| leader.is_none_or(|leader| leader == *it))
    {
        let waiting = if leader.is_some() { Waiting::ForkedFromLeader } else { Waiting::Forked };
        return Some(waiting(name.clone()));
    }
    if cx.leader().is_none() {
        let (awaited, record) = (sole_voter::awaited(cx), sole_voter::later_record(cx));
        return Some(match Forecast::new(cx).why_no_leader(cx) {
            waiting @ Waiting::NoMajority { .. } => {
                let moved =
                    cx.identity.left_address().map(|own| Waiting::UnknownHere(own.to_owned()));
                stranger().or(moved).unwrap_or(waiting)
            }
            waiting @ Waiting::DisksGone { .. } => {
                cx.identity.left_address().map_or(waiting, |own| Waiting::Moved(own.to_owned()))
            }
            // The advice to vouch would otherwise hide what speaks against that.
            waiting @ Waiting::Unconfirmed { .. } => {
                known_commit::lacked_by_all(cx).map_or(waiting, Waiting::BehindCommit)
            }
            Waiting::Election if record.is_some() => {
                let members = record.into_iter().flat_map(|it| it.others().cloned()).collect();
                Waiting::BehindRecord { members }
            }
            Waiting::Election if !awaited.is_empty() && cx.now >= cx.config.listen_ticks => {
                let waiting =
                    Waiting::MayNotBeAlone { awaited: awaited.into_iter().cloned().collect() };
                known_commit::lacked_by_all(cx).map_or(waiting, Waiting::BehindCommit)
            }
            Waiting::Election if cx.me().is_none() => Waiting::Joining,
            Waiting::Election => (known_commit::lacked_by_all(cx).map(Waiting::BehindCommit))
                .or_else(|| why_no_pair(cx))
                .unwrap_or(Waiting::Election),
            waiting => waiting,
        });
    }
    if let Some(waiting) = why_no_pair(cx) {
        return Some(waiting);
    }
    if quorum::needs_one_more(cx) {
        return Some(awaiting_more_voters(cx, Vec::new()));
    }
    if !state.is_complete(cx) {
        let at_least = Fetch::wanted(cx, state);
        return Some(Waiting::Fetching { at_least, donor: fetch.current_donor(cx, at_least) });
    }
    if !may_answer {
        return Some(Waiting::Joining);
    }
    let voters_min = cx.membership().voters_min;
    if voters_min > 0 {
        return Some(Waiting::Regrowing { voters_min });
    }
    // A rolling reboot that waits for each node to be ready thus never costs the cluster its quorum.
    if !cx.identity.doubt.is_confirmed() {
        return Some(Waiting::Confirming);
    }
    if !cx.membership().is_established() {
        return Some(Waiting::Election);
    }
    headway.why_stuck(cx)
}

/// What to add to the reason for waiting, if this disk's own count of the voters may be wrong.
pub(crate) fn advice_on_old_copy(cx: &Context, waiting: &Waiting) -> &'static str {
    let is_old_copy = cx.identity.former.as_ref().is_some_and(|it| it.is_outdated);
    if !is_old_copy || !matches!(waiting, Waiting::DisksGone { .. }) {
        return "";
    }
    ". But first see the other nodes' status, since this disk is known to be an old copy or a \
     clone's. If they serve, put its real volume back, or run `tidemark recover --rejoin` here"
}

fn no_seat(cx: &Context, vacant: Vec<String>) -> Waiting {
    Waiting::NoSeat { address: cx.peer_address().to_owned(), vacant }
}

/// Whether this is the wait of a new disk outside a cluster that may be serving. If the node knows that
/// no other serves either, it is not left out, and its reason is the best answer that a client can get.
pub(crate) fn is_left_out(cx: &Context, waiting: &Waiting) -> bool {
    match waiting {
        Waiting::NeedsInit { missing } => 2 * missing.len() > cx.config.initial_cluster.len(),
        Waiting::Claimed { has_leader, .. } => *has_leader,
        Waiting::Joining => cx.membership().is_established(),
        Waiting::Orphaned
        | Waiting::UnknownCaller(_)
        | Waiting::Stranger(_)
        | Waiting::UnknownHere(_)
        | Waiting::NoSeat { .. }
        | Waiting::NoMajority { .. } => !cx.identity.has_joined && cx.identity.seed.is_none(),
        _ => false,
    }
}

/// Nothing commits while three voters shrink to two, unless both of those answer.
fn why_no_pair(cx: &Context) -> Option<Waiting> {
    let missing = cx.pending_pair()?.voters().find(|voter| !cx.is_up(voter))?;
    let names = vec![missing.name.clone()];
    Some(if cx.peers.is_gone(missing, cx.now) {
        Waiting::DisksGone { gone: names }
    } else {
        Waiting::NoMajority { silent: names }
    })
}

fn why_no_cluster(cx: &Context, exchange: &StatusExchange, state: &StateTracker) -> Waiting {
    let claim = exchange.claims(cx).into_iter().max_by_key(|it| (it.has_leader, it.has_seat));
    match (&cx.identity.seed, claim) {
        (Some(seed), _) if !bootstrap::is_whole(seed, state) => Waiting::IncompleteSeed,
        (Some(seed), claim) => {
            let live_caller = claim.filter(|it| it.has_leader).map(|it| it.caller);
            Waiting::Seed { last: seed.last.index, live_caller }
        }
        (None, Some(claim)) if claim.has_seat => match unknown_caller(cx, exchange) {
            Some(caller) => Waiting::UnknownCaller(caller),
            None => Waiting::Claimed { caller: claim.caller, has_leader: claim.has_leader },
        },
        (None, Some(claim)) if cx.config.initial_cluster.contains_key(&claim.caller) => {
            no_seat(cx, exchange.vacant_addresses(&claim.caller))
        }
        _ if bootstrap::offer(cx, exchange, state).is_some() => {
            Waiting::NeedsInit { missing: bootstrap::missing_initial_members(cx) }
        }
        _ => Waiting::Orphaned,
    }
}

/// A caller whose cluster has admitted this empty disk, which has listened and does not believe it.
fn unknown_caller(cx: &Context, exchange: &StatusExchange) -> Option<Name> {
    let dialled = exchange.addresses(cx);
    let mut admitting =
        cx.peers.occupants(cx.now).filter(|(_, it)| it.membership.member(cx.disk()).is_some());
    let (name, _) = admitting.find(|caller| !trust::may_admit_us(cx, &dialled, *caller))?;
    (cx.now >= cx.config.listen_ticks).then(|| name.clone())
}
