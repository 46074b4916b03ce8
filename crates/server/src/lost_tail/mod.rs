//! Gives a node back the entries that damage has cut off its log, if no leader sends them.
//!
//! A, B and C each find another bad entry in their last segments. Every log then ends below its ack mark, and
//! nobody can be elected, although each entry has two good copies.
//!
//! A node takes back exactly what its own log had, and all of it or nothing. While it runs, it
//! [fetches](crate::peer::tail) what lies in the gaps, [proves](proof) that, and stages the whole tail beside its
//! log. It then restarts, and the tail is attached before there is a replica. No rule of voting knows of this: the
//! node stays in doubt, but now has a log that reaches its ack mark.
//!
//! This file decides whether anything that the node did while its log was short forbids that.

pub(crate) mod proof;

use tidemark_kv::kind;
use tidemark_log::{Entry, Found, Index, Mode, Position, Term, Terms};
use tidemark_replica::{Identity, Membership};

/// A leader that sends nothing for this long may have a bad entry itself, of which this node has a good copy.
pub(crate) const LEADER_WAIT_MAX: std::time::Duration = std::time::Duration::from_secs(3);

/// What [`may_take_back`] needs to know of a tail.
#[derive(Clone, Debug)]
pub(crate) struct Outline {
    /// The end of the log without it.
    after: Position,
    last: Position,
    memberships: Vec<Position>,
}

impl Outline {
    pub fn of(after: Position, entries: &[Entry]) -> Self {
        let memberships = entries.iter().filter(|entry| entry.kind == kind::MEMBERSHIP);
        Self {
            after,
            last: entries.last().map_or(after, Entry::position),
            memberships: memberships.map(Entry::position).collect(),
        }
    }
}

/// Attaches the tail that the last process has staged, if there is one and the disk's identity allows it.
pub(crate) fn attach(found: &mut Found) {
    let Ok(identity) = Identity::decode(&found.meta.host) else { return };
    let (term, after) = (found.meta.term, found.terms.last());
    if found.attach_tail(|entries| may_take_back(&identity, term, &Outline::of(after, entries))) {
        let (first, last) = (after.index + 1, found.terms.last().index);
        tracing::info!("the log has its entries {first} to {last} again");
    }
}

/// Whether a node with this identity, which is in `term`, may have `tail` in its log again.
pub(crate) fn may_take_back(identity: &Identity, term: Term, tail: &Outline) -> bool {
    identity.doubt.ack_mark().is_some_and(|mark| mark <= tail.last)
        && identity.halt.is_none()
        && identity.rejoin.is_none()
        && !may_have_voted_for_less(identity, term, tail)
        && !may_be_one_of_a_pair(identity)
        && !has_met_another_history(identity, tail.after)
        && knows_memberships(identity, tail)
}

/// A strict node in doubt votes only for a log that reaches its ack mark. A relaxed one votes for shorter ones too.
///
/// C loses entry 10, and helps to elect D, which reports that entry as lost. C must not bring it back.
fn may_have_voted_for_less(identity: &Identity, term: Term, tail: &Outline) -> bool {
    identity.mode() != Some(Mode::Strict) && term > tail.last.term
}

/// While three voters shrink to two, a candidate does without the vote of one that is in doubt beyond its log.
///
/// C is elected in term 5 without A, for that reason. B boots on a snapshot from before its vote. If A had its
/// tail again, A and B would elect a second leader of term 5. Two voters that have never had a third member are safe.
fn may_be_one_of_a_pair(identity: &Identity) -> bool {
    let is_pair = |membership: &Membership| membership.voters().count() == 2;
    let Membership { members, vacancies, former_names, former_seats, .. } = &identity.membership;
    let has_had_third =
        members.len() + vacancies.len() + former_names.len() + former_seats.len() > 2;
    (is_pair(&identity.membership) && has_had_third) || identity.pending.iter().any(is_pair)
}

/// Such a node notes where its log ended. Commits beyond that would tell a recovery that its side has gone on since.
fn has_met_another_history(identity: &Identity, last: Position) -> bool {
    identity.first_uncertain(&Terms::new(last), last, last) == Index(1)
}

/// A node never searches its log for memberships, but lists them in its identity.
///
/// A leader's first append makes C drop those that its short log lacks, and C crashes before it has stored the
/// entries. With its tail back, C would count the voters of an earlier membership.
fn knows_memberships(identity: &Identity, tail: &Outline) -> bool {
    tail.memberships.iter().all(|position| {
        position.index <= identity.membership.position.index
            || identity.pending.iter().any(|pending| pending.position == *position)
    })
}

#[cfg(test)]
mod tests {
    use tidemark_replica::{ClusterConfig, DiskId, Halt, Member, Rejoin, WINDOW_DEFAULT};

    use super::*;

    fn at(index: u64) -> Position {
        Position { term: Term(1), index: Index(index) }
    }

    fn membership(mode: Mode, voters: u64, index: u64) -> Membership {
        let voter = |id| Member::voter(DiskId(id), format!("n{id}").parse().unwrap(), "n:1".into());
        Membership {
            cluster: Some(ClusterConfig { cluster_id: 7, mode, window: WINDOW_DEFAULT, epoch: 0 }),
            members: (1..=voters).map(voter).collect(),
            position: at(index),
            ..Membership::default()
        }
    }

    /// The tail has the entries 10 to 20 of term 1, and a membership at 15.
    fn allows(mode: Mode, term: u64, change: fn(&mut Identity)) -> bool {
        let mut identity = Identity::blank("n1".into(), DiskId(1), true);
        identity.membership = membership(mode, 3, 1);
        identity.pending = vec![membership(mode, 4, 15)];
        identity.doubt.restore_ack_mark(Some(at(20)));
        change(&mut identity);
        let tail = Outline { after: at(9), last: at(20), memberships: vec![at(15)] };
        may_take_back(&identity, Term(term), &tail)
    }

    #[test]
    fn only_a_strict_node_takes_its_tail_back_in_a_later_term() {
        assert!(allows(Mode::Strict, 2, |_| {}) && allows(Mode::Relaxed, 1, |_| {}));
        assert!(!allows(Mode::Relaxed, 2, |_| {}));
    }

    #[test]
    fn one_of_two_that_have_always_been_two_takes_its_tail_back() {
        assert!(allows(Mode::Strict, 1, |it| it.membership = membership(Mode::Strict, 2, 1)));
    }

    #[test]
    fn each_rule_keeps_a_tail_out_by_itself() {
        let changes: [fn(&mut Identity); 8] = [
            |it| it.doubt.restore_ack_mark(None),
            |it| it.doubt.restore_ack_mark(Some(at(21))),
            |it| it.halt = Some(Halt::Replaced("n2".into())),
            |it| it.rejoin = Some(Rejoin::NewId),
            |it| {
                let former_names = vec!["n3".into()];
                it.membership = Membership { former_names, ..membership(Mode::Strict, 2, 1) };
            },
            |it| it.pending = vec![membership(Mode::Strict, 2, 15)],
            |it| it.pending.clear(),
            |it| {
                let contested = [br#"{"contested_at":9,"#, &it.encode()[1..]].concat();
                *it = Identity::decode(&contested).unwrap();
            },
        ];
        for (row, change) in changes.into_iter().enumerate() {
            assert!(!allows(Mode::Strict, 1, change), "{row}");
        }
    }
}
