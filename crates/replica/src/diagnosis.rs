//! Works out why a node cannot serve from its own state, if it cannot.

use crate::catch_up::StateTracker;
use crate::context::Context;
use crate::election::Forecast;
use crate::fitness::Fitness;
use crate::rivals::Rivals;
use crate::status_exchange::StatusExchange;
use crate::waiting::Waiting;
use crate::{bootstrap, fetch};

/// The most basic thing that this node is waiting for, if there is any.
pub(crate) fn waiting(
    cx: &Context,
    state: &StateTracker,
    fitness: &Fitness,
    exchange: &StatusExchange,
    rivals: &Rivals,
    may_answer: bool,
) -> Option<Waiting> {
    let stranger = || exchange.stranger().map(Waiting::Stranger);
    if cx.is_rejoining() {
        return Some(Waiting::Rejoining);
    }
    if !cx.has_cluster() {
        return Some(stranger().unwrap_or_else(|| why_no_cluster(cx, exchange)));
    }
    let is_held_back = !cx.membership().is_established() || !rivals.lets_serve(cx);
    if let Some(dispute) = rivals.dispute(cx).filter(|_| is_held_back) {
        return Some(Waiting::Disputed(dispute));
    }
    if !cx.has_seat_in(cx.membership()) {
        return Some(Waiting::Removed);
    }
    if let Some(stall) = fitness.stall() {
        return Some(Waiting::Stalled(stall));
    }
    if fitness.is_sitting_out(cx) {
        return Some(Waiting::DiskFull);
    }
    if cx.leader().is_none() {
        return Some(match Forecast::new(cx).why_no_leader(cx) {
            waiting @ Waiting::NoMajority { .. } => stranger().unwrap_or(waiting),
            Waiting::Election if !may_answer => Waiting::Joining,
            waiting => waiting,
        });
    }
    if !state.is_complete(cx) {
        let at_least = state.needed(cx);
        return Some(Waiting::Fetching { at_least, donor: fetch::current_donor(cx, at_least) });
    }
    if !may_answer {
        return Some(Waiting::Joining);
    }
    let voters_min = cx.membership().voters_min;
    (voters_min > 0).then_some(Waiting::Regrowing { voters_min })
}

fn why_no_cluster(cx: &Context, exchange: &StatusExchange) -> Waiting {
    if let Some(caller) = exchange.claimant() {
        Waiting::Claimed { caller }
    } else if bootstrap::offer(cx, exchange).is_some() {
        Waiting::NeedsInit { missing: bootstrap::missing_initial_members(cx) }
    } else {
        Waiting::Orphaned
    }
}
