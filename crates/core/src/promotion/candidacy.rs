//! A standby's part in a promotion. The host saves it after each change, before it answers.
//!
//! | From | By | To |
//! |---|---|---|
//! | Any but `Joined` | A forced pledge | `Held`, at its last entry |
//! | Any but `Joined` | `Follow`, with a limit that is new or higher | `Held`, there |
//! | `Held` | `Claim`, if the archive has later entries | `Held`, at the last of those |
//! | `Held` | `Claim`, if it has none | `Level` |
//! | `Held` or `Level` | `Follow` without a limit, or a successor that serves | `Free` |
//! | `Held` or `Level` | `Begin`, at that very entry | `Joined` |
//! | Any | A membership that names this disk | `Joined` |
//! | `Joined` | A membership of a cluster that has replaced that successor | `Free` |

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{Candidate, DiskId, Handover, Membership, Successor};

use super::Pledge;

/// A standby remembers so many runs that have named different standbys.
const PLEDGES_MAX: usize = 32;
const OUTBID: &str = "another `tidemark promote` has asked it since. Let that one finish";

/// What a standby has promised, and the successor that it has joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub struct Candidacy {
    disk: DiskId,
    /// Every promotion that may yet win, the latest last.
    pledges: Vec<Pledge>,
    /// Whether the latest has yet to tell this standby to follow, which each run does before it makes a successor.
    is_latest_idle: bool,
    fresh_start: u64,
    state: State,
}

#[derive(Clone, Debug, PartialEq, Eq)]
enum State {
    /// It takes whatever its sources give.
    Free,
    /// It takes no entry beyond this one.
    Held(Index),
    /// Nor from the archive, since other standbys may be told to begin there.
    Level(Index),
    /// It is a voter of this successor, and joins no other of the same cluster.
    Joined(Handover),
}

/// The form in the file, which earlier releases read too.
#[derive(Serialize, Deserialize)]
struct Stored {
    disk: DiskId,
    pledges: Vec<Pledge>,
    #[serde(default)]
    is_latest_idle: bool,
    hold: Option<Index>,
    #[serde(default)]
    is_level: bool,
    #[serde(default)]
    fresh_start: u64,
    begun: Option<Handover>,
}

impl From<Stored> for Candidacy {
    fn from(stored: Stored) -> Self {
        let Stored { disk, pledges, is_latest_idle, hold, is_level, fresh_start, begun } = stored;
        let held = hold.map(if is_level { State::Level } else { State::Held });
        let state = begun.map(State::Joined).or(held).unwrap_or(State::Free);
        Self { disk, pledges, is_latest_idle, fresh_start, state }
    }
}

impl From<Candidacy> for Stored {
    fn from(it: Candidacy) -> Self {
        let (hold, begun) = (it.hold(), it.begun().cloned());
        let Candidacy { disk, pledges, is_latest_idle, fresh_start, state } = it;
        let is_level = matches!(state, State::Level(_));
        Self { disk, pledges, is_latest_idle, hold, is_level, fresh_start, begun }
    }
}

impl Candidacy {
    /// That of a standby which has promised nothing. `disk` must be random.
    pub fn new(disk: DiskId) -> Self {
        Self {
            disk,
            pledges: Vec::new(),
            is_latest_idle: false,
            fresh_start: 0,
            state: State::Free,
        }
    }

    /// The id that the disk has as a voter.
    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// The only ballot that it obeys.
    pub fn ballot(&self) -> u64 {
        self.pledges.last().map_or(0, |it| it.successor.ballot)
    }

    /// The last entry that the standby may take, if it is held. It must not install a later state either.
    pub fn hold(&self) -> Option<Index> {
        match self.state {
            State::Held(index) | State::Level(index) => Some(index),
            State::Free | State::Joined(_) => None,
        }
    }

    /// The ballot of the latest run that has given up all earlier forced successors, or zero.
    pub(crate) fn fresh_start(&self) -> u64 {
        self.fresh_start
    }

    /// The successor of which it is to be a voter.
    pub fn begun(&self) -> Option<&Handover> {
        if let State::Joined(handover) = &self.state { Some(handover) } else { None }
    }

    /// The other standbys of its pledges. They may have entries that the old cluster can no longer send.
    pub(crate) fn fellows(&self) -> impl Iterator<Item = &Candidate> {
        let voters = self.pledges.iter().rev().flat_map(|it| &it.successor.voters);
        voters.filter(|it| it.disk != self.disk)
    }

    /// Fails unless a standby whose state is of `cluster_id` may give this pledge, or has just given it.
    pub(crate) fn check_pledge(&self, pledge: &Pledge, cluster_id: u64) -> Result<(), String> {
        if self.pledges.last() == Some(pledge) {
            return Ok(());
        }
        if !pledge.successor.has(self.disk) || pledge.predecessor != cluster_id {
            return Err("it has changed since the command began. Run that again".to_owned());
        }
        if pledge.successor.ballot <= self.ballot() {
            return Err(OUTBID.to_owned());
        }
        if let Some(rival) = self.open_beside(pledge).find(|it| it.is_rival_of(pledge)) {
            return Err(format!(
                "an earlier promotion of {} may still win, or may have won. Name at least half of those standbys",
                rival.successor.names()
            ));
        }
        if self.open_beside(pledge).filter(|it| !pledge.stands_in_for(it)).count() >= PLEDGES_MAX {
            return Err(format!(
                "it has been asked with {PLEDGES_MAX} different sets of standbys. Name one of those"
            ));
        }
        Ok(())
    }

    /// The promotions that may still win once the standby has given a `new` pledge. An idle one then never gets any further.
    fn open_beside<'a>(&'a self, new: &'a Pledge) -> impl Iterator<Item = &'a Pledge> {
        let open = &self.pledges[..self.pledges.len().saturating_sub(self.is_latest_idle.into())];
        open.iter().filter(|it| it.predecessor == new.predecessor)
    }

    /// Gives a pledge that has been [checked](Self::check_pledge). The standby has taken the entries up to `taken`.
    ///
    /// A forced pledge holds it there. A, B and C are pledged to be forced, and C then takes a last entry that names C, D
    /// and E. If C joined those, each successor would have a majority.
    pub(crate) fn pledge(&mut self, pledge: Pledge, taken: Index) {
        assert!(self.begun().is_none(), "a voter gives no pledge");
        if self.pledges.last() == Some(&pledge) {
            return;
        }
        assert!(pledge.successor.ballot > self.ballot(), "ballots only rise");
        if pledge.is_forced {
            self.state = State::Held(taken);
        }
        if self.pledges.last().is_some_and(|it| it.predecessor != pledge.predecessor) {
            self.fresh_start = 0;
        }
        let open = self.open_beside(&pledge).cloned().collect::<Vec<_>>();
        self.pledges = open.into_iter().chain([pledge]).collect();
        self.is_latest_idle = true;
    }

    /// The pledge to the run with this ballot, if a standby whose state is of `cluster_id` still obeys that.
    ///
    /// Two runs get the pledges of A, B and C in turn. If A still obeyed the first, it would join a successor that no
    /// other joins, and which the second run had no way to know of.
    pub(crate) fn obeyed(&self, ballot: u64, cluster_id: u64) -> Result<&Pledge, String> {
        let mut pledge = self.pledges.last().filter(|it| it.successor.ballot == ballot);
        mutant!(ObeyEarlierBallot => pledge = self.pledges.last());
        let pledge = pledge.take().ok_or(OUTBID)?;
        if pledge.predecessor != cluster_id {
            return Err(format!(
                "another promotion has made cluster {cluster_id:x} meanwhile, which it now follows"
            ));
        }
        Ok(pledge)
    }

    /// Raises or lifts the hold, for the run that it [obeys](Self::obeyed). A late order lowers none.
    pub(crate) fn follow(&mut self, until: Option<Index>, starts_afresh: bool) {
        assert!(self.begun().is_none(), "a voter follows nobody");
        // A run that finishes a forced successor makes none, and the pledge to that one's maker binds already.
        let only_finishes = until.is_some() && !starts_afresh;
        if !only_finishes && std::mem::take(&mut self.is_latest_idle) {
            let latest = self.pledges.pop().expect("it obeys a run");
            self.pledges.retain(|it| !latest.stands_in_for(it));
            self.pledges.push(latest);
        }
        match until {
            None => self.state = State::Free,
            Some(index) if Some(index) > self.hold() => self.state = State::Held(index),
            Some(_) => {}
        }
        if starts_afresh {
            self.fresh_start = self.ballot();
        }
    }

    /// The run that it obeys has had all its standbys start afresh, so it forgets the promotions that this has ended.
    pub(crate) fn note_all_afresh(&mut self) {
        let latest = self.pledges.last().expect("it obeys a run").clone();
        if self.fresh_start == latest.successor.ballot {
            self.pledges.retain(|it| !latest.has_ended(it));
        }
    }

    /// Whether it may take what the archive has after this entry.
    ///
    /// A's read of the archive times out, and the run tells A, B and C to begin. If a repeat of the earlier order then took B
    /// and C further, that successor could never get a majority.
    pub(crate) fn may_read_archive_after(&self, last: Index) -> bool {
        self.state == State::Held(last)
    }

    /// It has read the archive, and has then taken the entries up to this one.
    pub(crate) fn note_archive_read(&mut self, taken: Index) {
        let State::Held(hold) = self.state else { unreachable!("it may not read the archive") };
        assert!(taken >= hold, "it was level before");
        self.state = if taken > hold { State::Held(taken) } else { State::Level(hold) };
    }

    /// Joins a forced successor, with a state that has `applied` so far.
    pub(crate) fn begin(&mut self, handover: Handover, applied: Position) -> Result<(), String> {
        assert!(self.begun().is_none(), "a disk joins one successor");
        let is_level = applied == handover.last && self.hold() == Some(applied.index);
        if !(is_level && handover.is_forced && handover.successor.has(self.disk)) {
            return Err(format!(
                "it is at {applied}, and the successor begins after {}",
                handover.last
            ));
        }
        self.state = State::Joined(handover);
        Ok(())
    }

    /// A successor of the standby's cluster serves, and has kept the entries up to `kept`. So no hold has a purpose any more.
    ///
    /// If the standby was held to be one of its voters, only its order to begin is missing.
    pub(crate) fn note_successor(&mut self, (cluster_id, kept): (u64, Index), applied: Position) {
        if self.hold().is_none() {
            return;
        }
        let is_own = |it: &&Pledge| it.is_forced && it.successor.cluster_id == cluster_id;
        let own = self.pledges.iter().find(is_own).filter(|_| kept == applied.index);
        let own = own.map(|it| it.successor.clone());
        let handover = own.map(|successor| Handover { successor, last: applied, is_forced: true });
        if handover.is_none_or(|it| self.begin(it, applied).is_err()) {
            self.state = State::Free;
        }
    }

    /// Takes the last membership that the state has applied. The standby may have joined a successor by that.
    ///
    /// It is the last entry of a planned promotion. Or the standby was away, and has fetched a later state of the successor.
    pub(crate) fn note_membership(&mut self, membership: &Membership) {
        let waits_for = match &self.state {
            State::Joined(handover) => Some(handover.successor.cluster_id),
            _ => self.pledges.last().map(|it| it.predecessor),
        };
        if waits_for.is_some_and(|it| membership.succession.predecessors.contains(&it)) {
            self.state = State::Free;
        }
        let of_own_cluster = || {
            let lineage = membership.member(self.disk).and(membership.seeded)?;
            let voters = membership.members.iter().cloned().map(Candidate::from).collect();
            let successor =
                Successor { cluster_id: membership.cluster_id()?, ballot: self.ballot(), voters };
            Some(Handover {
                successor,
                last: lineage.seed_last,
                is_forced: membership.continues().is_none(),
            })
        };
        let handover = match Handover::of_last_entry(membership) {
            Some(handover) => Some(handover).filter(|it| it.successor.has(self.disk)),
            None => of_own_cluster(),
        };
        if let Some(handover) = handover.filter(|_| self.begun().is_none()) {
            self.state = State::Joined(handover);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::promotion::Order;

    const SUCCESSOR: &str = r#"{"cluster_id":9,"ballot":5,"voters":[{"disk":7,"name":"s1","peer_address":"a:1","client_address":"a:2"}]}"#;

    #[test]
    fn the_file_and_the_orders_of_cluster_version_12_are_still_read_and_written() {
        let pledge = format!(
            r#"{{"successor":{SUCCESSOR},"predecessor":1,"is_forced":true,"is_resumed":false}}"#
        );
        let file =
            format!(r#"{{"disk":7,"pledges":[{pledge}],"hold":40,"fresh_start":5,"begun":null}}"#);
        let read: Candidacy = serde_json::from_str(&file).unwrap();
        assert_eq!(
            (read.ballot(), &read.state, read.is_latest_idle),
            (5, &State::Held(Index(40)), false)
        );
        let written = serde_json::to_value(read).unwrap();
        let fields: serde_json::Map<_, _> = serde_json::from_str(&file).unwrap();
        assert!(fields.iter().all(|(name, value)| written[name] == *value), "{written}");

        for order in [format!(r#"{{"HandOver":{SUCCESSOR}}}"#), format!(r#"{{"Pledge":{pledge}}}"#)]
        {
            let read: Order = serde_json::from_str(&order).unwrap();
            assert_eq!(serde_json::to_string(&read).unwrap(), order);
        }
    }
}
