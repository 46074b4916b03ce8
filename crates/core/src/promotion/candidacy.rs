//! A standby's part in a promotion. The host saves it after each change, before it answers or takes another entry.

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{Candidate, DiskId, Handover, Membership, Successor};

use super::Pledge;

/// A standby remembers so many runs that have named different standbys.
const PLEDGES_MAX: usize = 32;

/// What a standby has promised, and the successor that it has joined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidacy {
    disk: DiskId,
    /// Every promotion that may yet win, the latest last.
    pledges: Vec<Pledge>,
    hold: Option<Index>,
    #[serde(default)]
    fresh_start: u64,
    begun: Option<Handover>,
}

impl Candidacy {
    /// That of a standby which has promised nothing. `disk` must be random.
    pub fn new(disk: DiskId) -> Self {
        Self { disk, pledges: Vec::new(), hold: None, fresh_start: 0, begun: None }
    }

    /// The id that the disk has as a voter.
    pub fn disk(&self) -> DiskId {
        self.disk
    }

    /// The only ballot that it obeys.
    pub fn ballot(&self) -> u64 {
        self.pledges.last().map_or(0, |it| it.successor.ballot)
    }

    /// The last entry that the standby may take, if there is a limit. It must not install a later state either.
    pub fn hold(&self) -> Option<Index> {
        self.hold
    }

    /// The ballot of the latest run that has set out to force a successor of its own, or zero.
    pub fn fresh_start(&self) -> u64 {
        self.fresh_start
    }

    /// The successor of which it is to be a voter. That is final.
    pub fn begun(&self) -> Option<&Handover> {
        self.begun.as_ref()
    }

    /// The other standbys of its last pledge. They may have entries that the old cluster can no longer send.
    pub fn fellows(&self) -> impl Iterator<Item = &Candidate> {
        let voters = self.pledges.last().into_iter().flat_map(|it| &it.successor.voters);
        voters.filter(|it| it.disk != self.disk)
    }

    /// Pledges a standby whose state is of `cluster_id`, and that has taken the entries up to `taken`.
    ///
    /// A forced pledge holds it there. A, B and C are pledged to be forced, and C then takes a last entry that names C, D
    /// and E. If C joined those, each successor would have a majority.
    pub fn pledge(&mut self, pledge: Pledge, cluster_id: u64, taken: Index) -> Result<(), String> {
        if self.begun.is_some() || self.pledges.last() == Some(&pledge) {
            return Ok(());
        }
        if !pledge.successor.has(self.disk) || pledge.predecessor != cluster_id {
            return Err("it has changed since the command began. Run that again".to_owned());
        }
        if pledge.successor.ballot <= self.ballot() {
            return Err(OUTBID.to_owned());
        }
        let is_open = |it: &Pledge| it.predecessor == cluster_id && !is_repeated_by(it, &pledge);
        let mut open: Vec<Pledge> = self.pledges.iter().filter(|it| is_open(it)).cloned().collect();
        if let Some(rival) = open.iter().find(|it| is_rival(it, &pledge)) {
            return Err(format!(
                "an earlier promotion of {} may still win, or may have won. Name at least half of those standbys",
                rival.successor.names()
            ));
        }
        if open.len() >= PLEDGES_MAX {
            return Err(format!(
                "it has been asked with {PLEDGES_MAX} different sets of standbys. Name one of those"
            ));
        }
        if pledge.is_forced {
            self.hold = Some(taken);
            mutant!(FollowWhilePledged => self.hold = None);
        }
        if self.pledges.last().is_some_and(|it| it.predecessor != cluster_id) {
            self.fresh_start = 0;
        }
        open.push(pledge);
        self.pledges = open;
        Ok(())
    }

    /// Moves or lifts the hold.
    pub fn follow(
        &mut self,
        ballot: u64,
        until: Option<Index>,
        starts_afresh: bool,
    ) -> Result<(), String> {
        if self.begun.is_none() {
            self.check_obeys(ballot)?;
            self.hold = until;
            if starts_afresh {
                self.fresh_start = ballot;
            }
        }
        Ok(())
    }

    /// Fails if a standby whose state is of `cluster_id` has left the cluster that its pledge would replace.
    ///
    /// Two planned promotions share no standby. The first wins, and the standbys of the second follow its successor between
    /// two orders. The second command would never see a last entry, and would wait for one.
    pub fn check_still_follows(&self, cluster_id: u64) -> Result<(), String> {
        let has_left = self.pledges.last().is_some_and(|it| it.predecessor != cluster_id);
        if has_left && self.begun.is_none() {
            return Err(format!(
                "another promotion has made cluster {cluster_id:x} meanwhile, which it now follows"
            ));
        }
        Ok(())
    }

    /// Joins a forced successor, with a state that has `applied` so far.
    pub fn begin(
        &mut self,
        ballot: u64,
        handover: Handover,
        applied: Position,
    ) -> Result<(), String> {
        if let Some(begun) = &self.begun {
            let other = || format!("it has joined cluster {:x}", begun.successor.cluster_id);
            let is_same = begun.successor.cluster_id == handover.successor.cluster_id;
            return if is_same { Ok(()) } else { Err(other()) };
        }
        self.check_obeys(ballot)?;
        let is_level = applied == handover.last && self.hold == Some(applied.index);
        if !(is_level && handover.is_forced && handover.successor.has(self.disk)) {
            return Err(format!(
                "it is at {applied}, and the successor begins after {}",
                handover.last
            ));
        }
        self.begun = Some(handover);
        Ok(())
    }

    /// Takes the last membership that the state has applied. The standby may have joined a successor by that.
    ///
    /// It is the last entry of a planned promotion. Or the standby was away, and has fetched a later state of the successor.
    pub fn note_membership(&mut self, membership: &Membership) {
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
        self.begun = self.begun.take().or(handover);
    }

    /// A standby obeys only the run that it last pledged itself to.
    ///
    /// Two runs get the pledges of A, B and C in turn. If A still obeyed the first, it would join a successor that no
    /// other joins, and which the second run had no way to know of.
    fn check_obeys(&self, ballot: u64) -> Result<(), String> {
        mutant!(ObeyEarlierBallot => return Ok(()));
        if ballot == self.ballot() && ballot > 0 { Ok(()) } else { Err(OUTBID.to_owned()) }
    }
}

const OUTBID: &str = "another `tidemark promote` has asked it since. Let that one finish";

/// Whether the `new` pledge stands in for an `old` one, in every later check for rivals.
fn is_repeated_by(old: &Pledge, new: &Pledge) -> bool {
    let (old_voters, new_voters) = (&old.successor.voters, &new.successor.voters);
    let is_same = old_voters.len() == new_voters.len()
        && old_voters.iter().all(|it| new.successor.has(it.disk));
    is_same && (new.is_forced || !old.is_forced)
}

/// A new promotion must take so many standbys from each earlier one that this has no majority left. The old cluster decides
/// between two planned ones.
///
/// A to E are promoted, and the command is killed once A, B and C serve. If D and E could then be forced by themselves, both
/// clusters would sell the same slots.
fn is_rival(earlier: &Pledge, new: &Pledge) -> bool {
    mutant!(PledgeBesideRival => return false);
    (earlier.is_forced || new.is_forced) && earlier.successor.can_win_without(&new.successor)
}
