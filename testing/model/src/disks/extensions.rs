//! Logs that grow without a leader, by an entry of another log.
//!
//! The server does that only while it waits for an election. Here a voter whose log reaches its ack mark may do it whenever it does not lead.

use super::rules::{Mutant, Rules};
use super::state::{Seat, State};
use super::steps::Step;

pub(super) fn possible(state: &State, steps: &mut Vec<Step>) {
    for (to, node) in state.nodes.iter().enumerate().filter(|_| state.budget.extensions > 0) {
        let is_voter = node.membership.is_some_and(|it| state.is_present(&it, to));
        if is_voter && node.leadership.is_none() && node.doubt <= Some(node.last()) {
            let donors = (0..state.nodes.len()).filter(|it| state.nodes[*it].len() > node.len());
            steps.extend(donors.map(|from| Step::Extend { from, to }));
        }
    }
}

pub(super) fn extend(rules: Rules, state: &mut State, from: Seat, to: Seat) -> Option<()> {
    let source = state.nodes[from].log;
    let node = &mut state.nodes[to];
    let follows = source.starts_with(&node.log) || rules.has(Mutant::ExtendAnyLog);
    let entry = *source.get(node.log.len()).filter(|_| follows)?;
    state.budget.extensions -= 1;
    node.enter_term(entry.term);
    node.log.push(entry);
    node.durable = node.len();
    node.marked = node.len();
    Some(())
}
