//! A standby's side of a [promotion](crate::promotion): it obeys the command, and then leaves its disk as a voter's.

use std::time::Duration;

use tidemark_log::{Index, Op, Position};
use tidemark_replica::{Candidate, DiskId, Handover, Membership, Seed, why_unfit};

use super::{Output, Standby, Standing};
use crate::admission::Client;
use crate::failure::Failure;
use crate::promotion::{Candidacy, Following, Order, Pledge, Report, Stage};

/// A planned promotion stops the writes only while its standbys lag by less than this.
const CLOSE_LAG_MAX: Duration = Duration::from_secs(1);

/// What a standby knows of promotions.
pub(super) struct Prospects {
    candidacy: Candidacy,
    /// The successors to which this very process has been pledged. None of them had begun by then.
    pledged_to: Vec<u64>,
    departure: Departure,
}

/// The steps from joining a successor to restarting as its voter. After a crash they begin again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Departure {
    NotYet,
    Snapshotting,
    Recording,
    Restarting,
}

impl Default for Prospects {
    fn default() -> Self {
        let candidacy = Candidacy::new(DiskId(0));
        Self { candidacy, pledged_to: Vec::new(), departure: Departure::NotYet }
    }
}

impl<C: Client> Standby<C> {
    /// Takes the candidacy that the host has found on the disk, or a new one. Call it before the first input.
    pub fn resume_candidacy(&mut self, candidacy: Candidacy) {
        self.prospects.candidacy = candidacy;
        self.note_succession();
    }

    /// What the host must have saved before it passes on a report.
    pub fn candidacy(&self) -> &Candidacy {
        &self.prospects.candidacy
    }

    /// The address of the source with this number. A promotion adds some to those of `--standby-of`.
    pub fn source_address(&self, source: usize) -> &str {
        &self.config.sources[source]
    }

    /// Carries out an order, apart from what the host does for [`Order::HandOver`] and [`Order::Claim`].
    ///
    /// The standby is `own`, and its state has the running hash `hash`.
    pub fn obey(
        &mut self,
        order: Order,
        own: Candidate,
        hash: u64,
        time_of_day: u64,
    ) -> Result<Report, Failure> {
        let (taken, has_begun) = (self.chain.last(), self.candidacy().begun().is_some());
        if let Some(why) = &self.halt {
            return Err(Failure::Rejected(why.clone()));
        }
        if !self.is_following() && !has_begun {
            return Err(Failure::Unavailable(self.explain_waiting()));
        }
        let (cluster_id, applied) =
            (self.membership.cluster_id().unwrap_or_default(), self.applied_position());
        let Prospects { candidacy, pledged_to, .. } = &mut self.prospects;
        let before = (candidacy.ballot(), candidacy.hold());
        match order {
            Order::Pledge(pledge) => {
                let successor = pledge.successor.cluster_id;
                why_refused(&pledge, &self.membership, applied)
                    .map_or(Ok(()), |why| Err(Failure::Rejected(why)))?;
                candidacy.pledge(pledge, cluster_id, taken.index).map_err(Failure::Rejected)?;
                if candidacy.ballot() != before.0 {
                    pledged_to.push(successor);
                    // The snapshot within the pause is then a small one.
                    self.outputs.push(Output::Snapshot);
                }
            }
            Order::Follow { ballot, until, starts_afresh } => {
                candidacy.check_still_follows(cluster_id).map_err(Failure::Rejected)?;
                candidacy.follow(ballot, until, starts_afresh).map_err(Failure::Rejected)?;
                // A standby of a quiet cluster lags by nothing, although it could not take the last entry.
                if until.is_none() && !has_begun && self.disk.is_full {
                    return Err(Failure::Unavailable("its disk is full: make room".to_owned()));
                }
            }
            Order::Begin { ballot, handover } => {
                candidacy.begin(ballot, handover, applied).map_err(Failure::Rejected)?;
            }
            Order::Look | Order::HandOver(_) | Order::Claim(_) => {}
        }
        self.note_succession();
        let hold = self.candidacy().hold();
        if hold != before.1 && hold > Some(taken.index) {
            // The old cluster is stopped, and each of its addresses may take seconds to fail.
            let fellow = self.candidacy().fellows().next().map(|it| it.peer_address.clone());
            let source = self.config.sources.iter().position(|it| Some(it) == fellow.as_ref());
            source.inspect(|source| self.sources.try_next(*source));
        }
        if hold.is_some() && self.chain.durable() < taken.index {
            self.chain.submit(Op::Sync);
        }

        let following = Following {
            cluster_id,
            version: self.membership.version,
            fresh_start: self.candidacy().fresh_start(),
            applied,
            hash,
            is_settled: applied == taken && self.chain.durable() >= taken.index,
            has_leader: self.live_link().is_some(),
            is_close: self.calls.freshness.lag(self.clock).is_some_and(|it| it < CLOSE_LAG_MAX),
        };
        let begun = self.candidacy().begun();
        Ok(Report {
            candidate: Candidate { disk: self.candidacy().disk(), ..own },
            ballot: self.candidacy().ballot(),
            time_of_day,
            found: begun.cloned().or_else(|| Handover::of_last_entry(&self.membership)),
            stage: begun.map_or(Stage::Standby(following), |_| Stage::Voter { is_ready: false }),
            warning: None,
        })
    }

    fn applied_position(&self) -> Position {
        Position {
            term: self.chain.terms().term(self.applied).unwrap_or_default(),
            index: self.applied,
        }
    }

    /// Joins a successor that the state names this disk in, and learns of the sources that promotions have made.
    ///
    /// The region of the old members is switched off after a move. A standby that knew only their addresses would never follow again.
    pub(super) fn note_succession(&mut self) {
        let (candidacy, membership) = (&mut self.prospects.candidacy, &self.membership);
        candidacy.note_membership(membership);
        let named = membership.successor().into_iter().flat_map(|it| &it.voters);
        let named = named.filter(|it| it.disk != candidacy.disk()).chain(candidacy.fellows());
        let is_promoted =
            !membership.succession.predecessors.is_empty() && membership.successor().is_none();
        let members =
            membership.members.iter().filter(|it| is_promoted && it.disk != candidacy.disk());
        for address in named.map(|it| &it.peer_address).chain(members.map(|it| &it.peer_address)) {
            if !self.config.sources.contains(address) {
                self.config.sources.push(address.clone());
                self.sources.add();
            }
        }
    }

    /// The last entry that may be taken, if there is a limit.
    pub(super) fn intake_limit(&self) -> Option<Index> {
        let candidacy = self.candidacy();
        candidacy.begun().map(|it| it.last.index.max(self.chain.last().index)).or(candidacy.hold())
    }

    /// Whether a state that ends at `index` may take the place of this one.
    pub(super) fn may_install(&self, index: Index) -> bool {
        self.prospects.departure == Departure::NotYet
            && self.candidacy().hold().is_none_or(|it| index <= it)
    }

    /// A promoted cluster counts as ours if it has every entry that we have. Otherwise this may be the last copy of some writes.
    pub(super) fn is_succeeded_by(&self, standing: &Standing) -> bool {
        standing.predecessor.is_some_and(|(id, last)| {
            Some(id) == self.cluster_id && self.chain.last().index <= last
        })
    }

    /// Takes the next step towards the seat in a successor, if one is due.
    pub(super) fn poll_departure(&mut self) {
        let Some(handover) = self.candidacy().begun() else { return };
        let is_level = self.is_following()
            && self.applied == self.chain.last().index
            && self.applied >= handover.last.index;
        self.prospects.departure = match self.prospects.departure {
            Departure::NotYet if is_level && self.snapshot < self.applied => {
                self.outputs.push(Output::Snapshot);
                Departure::Snapshotting
            }
            Departure::NotYet | Departure::Snapshotting
                if is_level && self.snapshot >= self.applied =>
            {
                self.outputs.push(Output::SaveCandidacy);
                Departure::Recording
            }
            departure => departure,
        };
    }

    /// The log's identity is the commit point. The next start finds it, and goes on as a member.
    pub(super) fn handle_candidacy_saved(&mut self) {
        let Prospects { candidacy, pledged_to, departure } = &self.prospects;
        let Some(handover) = candidacy.begun().filter(|_| *departure == Departure::Recording)
        else {
            return;
        };
        let (successor, state) = (&handover.successor, (self.applied_position(), &self.membership));
        let own = successor.voters.iter().find(|it| it.disk == candidacy.disk());
        let is_first_time = pledged_to.contains(&successor.cluster_id);
        let Some(meta) = own.and_then(|own| handover.first_meta(own, state, is_first_time)) else {
            return self.halt(&format!(
                "its state is not the one with which cluster {:x} began",
                successor.cluster_id
            ));
        };
        tracing::info!(
            "this standby becomes a voter of cluster {:x}; starting again",
            successor.cluster_id
        );
        self.chain.submit(Op::Save(meta));
        self.outputs.push(Output::Restart);
        self.prospects.departure = Departure::Restarting;
    }
}

fn why_refused(pledge: &Pledge, membership: &Membership, applied: Position) -> Option<String> {
    let seed = Seed::of_state(membership, applied).filter(|_| pledge.is_forced);
    if seed.is_some_and(|it| it.is_too_early(pledge.successor.ballot)) {
        let why = "the standbys' clocks are days behind the time at which the cluster was created, and the new revisions \
                   begin at the time of day. Set them right. If they are, use `tidemark recover` on one standby";
        return Some(why.to_owned());
    }
    why_unfit(&pledge.successor, membership.version)
}
