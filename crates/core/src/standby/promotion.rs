//! A standby's side of a [promotion](crate::promotion): it obeys the command, and then leaves its disk as a voter's.

use std::time::Duration;

use tidemark_log::{Index, Op, Position};
use tidemark_mutant::mutant;
use tidemark_replica::{
    Candidate, Change, ClusterVersion, DiskId, Handover, Membership, Seed, Successor, why_unfit,
};

use super::feed::is_passing_refusal;
use super::signs::Signs;
use super::{LinkId, Output, Standby, Standing};
use crate::admission::Client;
use crate::archive::Claim;
use crate::failure::Failure;
use crate::promotion::{
    Candidacy, Duty, Findings, Following, Heard, Inquiry, Order, Pledge, Report, Sign, Stage,
};

/// A planned promotion stops the writes only while its standbys lag by less than this.
const CLOSE_LAG_MAX: Duration = Duration::from_secs(1);
/// Between two tries of a fetch, a source that works is found within this time.
const STRANDED_FOR: Duration = Duration::from_secs(10);

/// What a standby knows of promotions.
pub(super) struct Prospects {
    candidacy: Candidacy,
    /// The successors to which this very process has been pledged. None of them had begun by then.
    pledged_to: Vec<u64>,
    departure: Departure,
    pub signs: Signs,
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
        Self {
            candidacy,
            pledged_to: Vec::new(),
            departure: Departure::NotYet,
            signs: Signs::default(),
        }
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

    /// Checks an order, and says what the host must do before it calls [`Self::obey`]. Nothing is promised yet.
    pub fn duties(&mut self, order: &Order) -> Result<Vec<Duty>, Failure> {
        self.give_up_stranded_fetch();
        self.ask_every_member();
        let Some(pledge) = self.check_order(order)? else { return Ok(Vec::new()) };
        let first = |successor: &Successor| {
            let (last, is_forced) = (self.applied_position(), pledge.is_forced);
            let handover = Handover { successor: successor.clone(), last, is_forced };
            handover.first_membership(&self.membership).expect("it follows a cluster")
        };
        let inquire = |successor, reads_after| {
            let claim = Claim::of(&first(successor)).expect("a promotion has a claim");
            Duty::Inquire(Inquiry { pledge: pledge.clone(), claim, reads_after }.into())
        };
        Ok(match order {
            Order::Pledge(it)
                if !it.is_resumed && it.successor.ballot > self.candidacy().ballot() =>
            {
                vec![Duty::Reach(first(&it.successor).into())]
            }
            Order::Prepare(it) => vec![Duty::Reach(first(it).into()), inquire(it, None)],
            Order::HandOver(successor) if self.membership.successor().is_none() => {
                let (predecessor, successor) = (Some(pledge.predecessor), successor.clone());
                vec![Duty::HandOver(Change::HandOver { predecessor, successor })]
            }
            Order::Claim(it) => vec![inquire(&it.successor, self.reads_archive_after(it))],
            _ => Vec::new(),
        })
    }

    /// Carries out an order, whose [duties](Self::duties) have brought these findings.
    ///
    /// The standby is `own`, and its state has the running hash `hash`.
    pub fn obey(
        &mut self,
        (order, mut findings): (Order, Findings),
        own: Candidate,
        hash: u64,
        time_of_day: u64,
    ) -> Result<Report, Failure> {
        // The duties have taken time.
        if self.check_order(&order)?.is_some() {
            self.carry_out(order, &mut findings)?;
        }
        let (taken, applied) = (self.chain.last(), self.applied_position());
        if self.candidacy().hold().is_some() && self.chain.durable() < taken.index {
            self.chain.submit(Op::Sync);
        }
        let following = Following {
            cluster_id: self.membership.cluster_id().unwrap_or_default(),
            version: self.membership.version,
            program_version: ClusterVersion::NEWEST.0,
            fresh_start: self.candidacy().fresh_start(),
            hold: self.candidacy().hold(),
            applied,
            hash,
            is_settled: applied == taken && self.chain.durable() >= taken.index,
            has_leader: self.live_link().is_some(),
            sign: self.sign(),
            is_close: self.calls.freshness.lag(self.clock).is_some_and(|it| it < CLOSE_LAG_MAX),
        };
        let begun = self.candidacy().begun();
        Ok(Report {
            candidate: Candidate { disk: self.candidacy().disk(), ..own },
            ballot: self.candidacy().ballot(),
            time_of_day,
            found: begun.cloned().or_else(|| Handover::of_last_entry(&self.membership)),
            stage: begun.map_or(Stage::Standby(following), |_| Stage::Voter { is_ready: false }),
            warning: findings.warning,
        })
    }

    /// Makes each member a source, so that the standby has tried all those whom a successor would call.
    ///
    /// B follows only A, and the members have refused A since users were turned on. B hears of no leader and of no refusal. If
    /// anybody could force it, its successor would call the members, and halt them.
    fn ask_every_member(&mut self) {
        mutant!(AskOnlyListedSources => return);
        let count = self.config.sources.len();
        self.add_sources(
            self.membership.members.iter().map(|it| it.peer_address.clone()).collect(),
        );
        if self.config.sources.len() > count {
            self.prospects.signs.note_new_sources(self.clock);
        }
    }

    fn add_sources(&mut self, addresses: Vec<String>) {
        for address in addresses {
            if !self.config.sources.contains(&address) {
                self.config.sources.push(address);
                self.sources.add();
            }
        }
    }

    /// Goes back to the state that the standby has, if no source has helped with its fetch for a while. A restart would do the same.
    ///
    /// It has begun a fetch, and the region is lost. Or it is held, and each source has gone beyond the hold. If it waited for a
    /// state before it took an order, no promotion that names it could go on.
    fn give_up_stranded_fetch(&mut self) {
        let is_stranded = self.has_sound_state && self.clock >= self.supplied_at + STRANDED_FOR;
        if is_stranded && matches!(self.stage, super::Stage::Lacking(_) | super::Stage::Proving(_))
        {
            self.outputs.push(Output::Discard);
            (self.stage, self.cluster_id) = (super::Stage::Following, self.membership.cluster_id());
        }
    }

    /// Returns the pledge under which the standby would carry out an order now, or none if it would only report.
    fn check_order<'a>(&'a self, order: &'a Order) -> Result<Option<&'a Pledge>, Failure> {
        if let Some(why) = &self.halt {
            return Err(Failure::Rejected(why.clone()));
        }
        if self.candidacy().begun().is_some() {
            return Ok(None);
        }
        let Some(cluster_id) = self.membership.cluster_id().filter(|_| self.is_following()) else {
            return Err(Failure::Unavailable(self.explain_waiting()));
        };
        let obeyed = |ballot| self.candidacy().obeyed(ballot, cluster_id);
        let obeyed_for = |successor: &Successor, is_forced| {
            let pledge = obeyed(successor.ballot)?;
            mutant!(ObeyEarlierBallot => return Ok(pledge));
            let is_same = pledge.successor == *successor && pledge.is_forced == is_forced;
            is_same.then_some(pledge).ok_or_else(|| "it has pledged something else".to_owned())
        };
        let pledge = match order {
            Order::Look => return Ok(None),
            Order::Pledge(pledge) => why_refused(pledge, &self.membership, self.applied_position())
                .map_or_else(|| self.candidacy().check_pledge(pledge, cluster_id), Err)
                .map(|()| pledge),
            Order::Follow { ballot, .. } => obeyed(*ballot),
            Order::Begin { ballot, .. } => obeyed(*ballot).and_then(|it| {
                it.is_forced.then_some(it).ok_or_else(|| "that takes --accept-loss".to_owned())
            }),
            Order::Prepare(successor) | Order::HandOver(successor) => obeyed_for(successor, false),
            Order::Claim(handover) => obeyed_for(&handover.successor, true),
        };
        let pledge = pledge.map_err(Failure::Rejected)?;
        let is_forcing = match order {
            Order::Pledge(it) => it.is_forced && it.successor.ballot > self.candidacy().ballot(),
            order => matches!(order, Order::Begin { .. }),
        };
        self.check_signs(is_forcing).map(|()| Some(pledge))
    }

    /// A standby is neither held nor seated by force beside a sign of its cluster, whatever the command has seen. One that its
    /// cluster refuses takes no order at all, since it cannot tell who may give one.
    ///
    /// A forced run is killed, and its order to begin is still on its way when the old region returns. If A and B obeyed that, their
    /// cluster would halt the old one.
    fn check_signs(&self, is_forcing: bool) -> Result<(), Failure> {
        mutant!(BeginBesideLeader => return Ok(()));
        let sign = self.sign().filter(|it| is_forcing || it.heard == Heard::Refusal);
        sign.map_or(Ok(()), |it| Err(Failure::Unavailable(it.heard.explain(&self.config.name))))
    }

    fn sign(&self) -> Option<Sign> {
        self.prospects.signs.recent(self.config.sources.len(), self.clock)
    }

    fn carry_out(&mut self, order: Order, findings: &mut Findings) -> Result<(), Failure> {
        let (taken, applied) = (self.chain.last().index, self.applied_position());
        let Prospects { candidacy, pledged_to, .. } = &mut self.prospects;
        let hold_before = candidacy.hold();
        match order {
            Order::Pledge(pledge) if pledge.successor.ballot > candidacy.ballot() => {
                pledged_to.push(pledge.successor.cluster_id);
                candidacy.pledge(pledge, taken);
                // The snapshot within the pause is then a small one.
                self.outputs.push(Output::Snapshot);
            }
            Order::Follow { until, starts_afresh, .. } => {
                candidacy.follow(until.map(|it| it.max(taken)), starts_afresh);
                // A standby of a quiet cluster lags by nothing, although it could not take the last entry.
                if until.is_none() && self.disk.is_full {
                    return Err(Failure::Unavailable("its disk is full: make room".to_owned()));
                }
            }
            Order::Prepare(_) => candidacy.note_all_afresh(),
            Order::Claim(handover) => {
                candidacy.note_all_afresh();
                self.take_archived(&handover, findings);
            }
            Order::Begin { handover, .. } => {
                candidacy.begin(handover, applied).map_err(Failure::Rejected)?;
            }
            _ => {}
        }
        self.note_succession();
        let hold = self.candidacy().hold();
        if hold != hold_before && hold > Some(self.chain.last().index) {
            // The old cluster is stopped, and each of its addresses may take seconds to fail.
            let fellow = self.candidacy().fellows().next().map(|it| it.peer_address.clone());
            let source = self.config.sources.iter().position(|it| Some(it) == fellow.as_ref());
            source.inspect(|source| self.sources.try_next(*source));
        }
        Ok(())
    }

    /// The entry after which the archive is read for this successor, if it still is.
    fn reads_archive_after(&self, handover: &Handover) -> Option<Index> {
        let last = handover.last;
        let is_due =
            self.chain.last() == last && self.candidacy().may_read_archive_after(last.index);
        is_due.then_some(last.index)
    }

    /// Takes entries from the archive as it would from a source, if their links prove that they follow on.
    fn take_archived(&mut self, handover: &Handover, findings: &mut Findings) {
        if self.reads_archive_after(handover).is_none() {
            return;
        }
        let entries = std::mem::take(&mut findings.entries);
        let has_later = !entries.is_empty();
        if has_later && self.chain.hash().is_some() && self.chain.append(&entries).is_ok() {
            self.close_all("entries have been taken from the archive");
            self.calls.applying.commit(self.chain.last().index, entries);
        } else if has_later {
            findings.warning = Some(format!(
                "the archive has later writes, but they may be of another history than {}'s",
                self.config.name
            ));
        }
        self.prospects.candidacy.note_archive_read(self.chain.last().index);
    }

    /// Takes what a source says of itself, whether or not the standby goes on to follow it.
    pub(super) fn note_standing(&mut self, link: LinkId, standing: &Standing) {
        let source = self.sources.source_of(link).expect("it is open");
        let has_leader = standing.leader.is_some() && !standing.route.contains(&self.config.name);
        let mut is_sign = has_leader && Some(standing.cluster_id) == self.membership.cluster_id();
        mutant!(HearOnlyWhileFollowing => is_sign &= self.live_link() == Some(link));
        self.prospects.signs.note(
            source,
            std::mem::take(&mut is_sign).then_some(Heard::Leader),
            self.clock,
        );
        if let Some((_, kept)) = standing.predecessor
            && has_leader
            && self.is_succeeded_by(standing)
        {
            let applied = self.applied_position();
            self.prospects.candidacy.note_successor((standing.cluster_id, kept), applied);
        }
    }

    /// Something has arrived on a link. On a narrow one, the source's next standing may wait for long behind its entries.
    pub(super) fn note_arrival(&mut self, link: LinkId) {
        let is_ours = |it: &Standing| Some(it.cluster_id) == self.membership.cluster_id();
        if self.live_link() == Some(link) && self.sources.standing().is_some_and(is_ours) {
            let source = self.sources.source_of(link).expect("it is open");
            self.prospects.signs.note(source, Some(Heard::Leader), self.clock);
        }
    }

    /// Takes a source's refusal, or with `None` its failure. A fellow's refusal says nothing of the old cluster.
    pub(super) fn note_failure(&mut self, link: LinkId, refusal: Option<&str>) {
        let Some(source) = self.sources.source_of(link) else { return };
        let address = &self.config.sources[source];
        let is_member = self.membership.members.iter().any(|it| it.peer_address == *address);
        let is_fellow =
            !is_member && self.candidacy().fellows().any(|it| it.peer_address == *address);
        let mut refusal = refusal.filter(|it| !is_fellow && !is_passing_refusal(it));
        mutant!(TakeRefusalForLoss => refusal = None);
        self.prospects.signs.note(source, refusal.take().map(|_| Heard::Refusal), self.clock);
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
        let addresses = named.map(|it| &it.peer_address).chain(members.map(|it| &it.peer_address));
        let addresses = addresses.cloned().collect();
        self.add_sources(addresses);
    }

    /// The last entry that may be taken, if there is a limit.
    pub(super) fn intake_limit(&self) -> Option<Index> {
        let candidacy = self.candidacy();
        let seated = candidacy.begun().map(|it| it.last.index.max(self.chain.last().index));
        mutant!(FollowWhilePledged => return seated);
        seated.or(candidacy.hold())
    }

    /// Whether a state of that cluster, which ends at `index`, may take the place of this one.
    pub(super) fn may_install(&self, cluster_id: u64, index: Index) -> bool {
        let awaited = self.candidacy().begun().filter(|it| it.successor.cluster_id != cluster_id);
        let limit = awaited.map(|it| it.last.index).or(self.candidacy().hold());
        self.prospects.departure == Departure::NotYet && limit.is_none_or(|it| index <= it)
    }

    /// A promoted cluster counts as ours if it has every entry that we have. Otherwise this may be the last copy of some writes.
    pub(super) fn is_succeeded_by(&self, standing: &Standing) -> bool {
        let (Some(ours), last) = (self.cluster_id, self.chain.last().index) else { return false };
        let ancestry = &standing.ancestry;
        match standing.predecessor {
            Some((id, kept)) if id == ours => last <= kept,
            _ => ancestry.clusters.contains(&ours) && ancestry.losses.covering(last).is_none(),
        }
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
    ///
    /// The host writes it only once the log is closed. A standby's log is relaxed, so after a power cut a strict voter could not
    /// tell how much of it was lost, and would wait for an operator.
    pub(super) fn handle_candidacy_saved(&mut self) {
        let Prospects { candidacy, pledged_to, departure, .. } = &self.prospects;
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
        self.outputs.push(Output::TakeSeat(meta));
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
