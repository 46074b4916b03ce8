//! Reports: finding a cluster (rule 7), vetting and witnesses (rule 8), and the leader's orders.

use std::collections::BTreeMap;

use tidemark_log::{Index, Position, Term};

use super::Replica;
use super::persist::Unsaved;
use crate::config::ELECTION_TICKS;
use crate::message::Body;
use crate::report::{Founding, Orders, Report, Stamp, Standing};
use crate::{Action, Member, Membership, Message, Mutant, Name, Rejoin, Start};

const CALLERS_MAX: usize = 16;
/// How long a caller, or a stranger, is remembered after its last report.
const MEMORY_TICKS: u64 = 10 * ELECTION_TICKS;

pub(super) struct Gossip {
    /// Names this process.
    boot: u64,
    /// The furthest that an earlier process can have been, if this disk is the one that it left.
    at_start: Standing,
    /// Whether a majority has been heard, none of which remembers this disk further along.
    pub vetted: bool,
    /// Whether there is something that the others should hear before the next round of reports.
    pub news: bool,
    /// Where the doubt ends, for as long as that term lasts (rule 2).
    pub target: Option<(Term, Position)>,
    /// Nodes with no seat under their name that should be answered, with when they last called.
    callers: BTreeMap<Name, (String, u64)>,
    /// Why the last peer that was refused was refused, and when.
    pub stranger: Option<(String, u64)>,
    /// The tick at which the log last said that a node which is not a member is being ignored.
    pub warned_of_outsider: Option<u64>,
}

impl Gossip {
    pub fn new(boot: u64, start: &Start, last: Position) -> Self {
        // A doubt already covers whatever lay between the log's end and the mark.
        let mark = start.identity.doubt.ack_mark.map_or(Index(0), |mark| mark.index);
        let at_start = Standing {
            boot,
            opens: start.identity.opens - 1,
            ballot: (start.term, start.vote.is_some()),
            settled: last.index.max(mark),
        };
        let callers = BTreeMap::new();
        Self {
            boot,
            at_start,
            vetted: false,
            news: false,
            target: None,
            callers,
            stranger: None,
            warned_of_outsider: None,
        }
    }

    /// Forgets the caller that has been silent longest, if there is no room for `claimant`.
    /// Otherwise a removed member could call under many names, and keep every new member out.
    fn make_room_for(&mut self, claimant: &Name) {
        if self.callers.len() >= CALLERS_MAX
            && !self.callers.contains_key(claimant)
            && let Some((name, _)) = self.callers.iter().min_by_key(|(_, (_, called))| *called)
        {
            self.callers.remove(&name.clone());
        }
    }

    pub fn callers(&self) -> impl Iterator<Item = (Name, String)> {
        self.callers.iter().map(|(name, (address, _))| (name.clone(), address.clone()))
    }
}

impl Replica {
    /// Tells the replica that a connection to this name is up, so that it need not wait a tick.
    pub fn handle_link_up(&mut self, name: &Name) {
        self.send_report(name);
    }

    pub(super) fn tick_gossip(&mut self) {
        let now = self.now;
        self.gossip.callers.retain(|_, (_, called)| now < *called + MEMORY_TICKS);
        self.gossip.stranger.take_if(|(_, heard)| now >= *heard + MEMORY_TICKS);
        self.create_unasked_if_sabotaged();
        self.tick_rivals();
        self.vet();
        self.gossip.news = true;
    }

    pub(super) fn poll_gossip(&mut self) {
        if std::mem::take(&mut self.gossip.news) {
            for name in self.addresses().keys() {
                self.send_report(name);
            }
        }
    }

    fn send_report(&mut self, to: &Name) {
        self.send_report_with(to, None);
    }

    pub(super) fn send_report_with(&mut self, to: &Name, init_request: Option<u64>) {
        if self.identity.rejoin.is_some() {
            return;
        }
        // A target must lie past everything proposed so far.
        self.settle();
        let echo = self.peers.stamp(to);
        let report = Report {
            stamp: Stamp { disk: self.identity.disk, boot: self.gossip.boot, tick: self.now },
            echo,
            remembered: echo.and_then(|echo| self.identity.witnessed.get(&echo.disk).copied()),
            tier: self.config.tier,
            peer_address: self.peer_address().to_owned(),
            client_address: self.config.client_address.clone(),
            founding: self
                .founding_names()
                .map(|names| Founding { names, has_listened: self.has_listened() }),
            init_request,
            seeking: !self.identity.has_joined,
            membership: if self.is_saving_new_cluster() {
                Membership::default()
            } else {
                self.membership().clone()
            },
            standing: Standing {
                boot: self.gossip.boot,
                opens: self.identity.opens,
                ballot: self.durability.ballot(),
                settled: self.durable_commit(),
            },
            at_start: self.gossip.at_start,
            vetted: self.gossip.vetted,
            term: self.term(),
            base: self.storage().terms.base(),
            last: self.last(),
            doubt: self.identity.doubt.ack_mark,
            intent: self.identity.doubt.intent,
            applied: if self.state.damaged { Index(0) } else { self.state.applied },
            whole: self.has_complete_state(),
            health: self.health(),
            hashes: self.state.audit.to_tell(),
            loss: self.identity.loss,
            orders: echo.and_then(|echo| self.orders_for(echo.disk)),
            stake: self.stake(),
            refusal: self.rivals.refusal(),
        };
        self.actions.push(Action::Send(to.clone(), Message(Body::Report(Box::new(report)))));
    }

    pub(super) fn peer_address(&self) -> &str {
        self.config.initial_cluster.get(&self.config.name).map_or("", String::as_str)
    }

    pub(super) fn handle_report(&mut self, from: &Name, report: Box<Report>) {
        if self.identity.rejoin.is_some() || *from == self.config.name {
            return;
        }
        if let Some(why) = self.refusal_of(from, &report) {
            if self.gossip.stranger.is_none() {
                tracing::error!("{why}");
            }
            self.gossip.stranger = Some((why, self.now));
            return;
        }
        if !self.should_answer(from, &report) {
            return;
        }
        let mut reply = self.peers.note_stamp(from, report.stamp);
        let echo = report.echo.filter(|echo| echo.boot == self.gossip.boot);
        let is_believed =
            self.believes(from) || (echo.is_some() && self.may_be_claimed_by(from, &report));
        if !is_believed {
            self.handle_outsider(from, report, echo.map(|echo| echo.tick));
            if reply {
                self.send_report(from);
            }
            return;
        }
        if echo.is_some() && self.is_old_copy(report.remembered) {
            let why = format!("this disk is an old copy: {from} remembers it further along");
            return self.renew(Rejoin::NewId, &why);
        }
        // A blank disk joins a cluster only on the word of a node that it has itself dialled.
        if echo.is_some() || self.membership().cluster.is_some() {
            self.learn_membership(&report.membership);
        }
        if self.membership().shares_history_with(&report.membership) {
            self.learn_from_member(&report, echo.is_some());
        }
        if let Some(echo) = echo {
            let init_request = report.init_request;
            reply |= self.peers.note_answer(from, echo.tick, report);
            if let Some(cluster_id) = init_request {
                self.handle_relayed_init(cluster_id, echo.tick);
            }
            self.vet();
        }
        if reply {
            self.send_report(from);
        }
    }

    fn learn_from_member(&mut self, report: &Report, echoes: bool) {
        let disk = report.stamp.disk;
        if !self.note_opens(disk, report.standing.opens) {
            return;
        }
        // What shows a disk to be an old copy is kept, however far that copy has got since.
        let advances = |it: &Standing| {
            (it.boot == report.standing.boot || report.at_start.covers(it))
                && *it != report.standing
                && report.standing.covers(it)
        };
        if self.identity.witnessed.get(&disk).is_none_or(advances) {
            self.identity.witnessed.insert(disk, report.standing);
            self.note_unsaved(Unsaved::Lazy);
        }
        let was_vetted = |it: &Member| {
            self.peers
                .latest(it)
                .is_some_and(|old| old.vetted && old.stamp.boot == report.stamp.boot)
        };
        if report.vetted
            && self.is_leader()
            && !self.membership().member(disk).is_some_and(was_vetted)
        {
            // It has ignored us until now, and its clients wait for it to learn who leads.
            self.raft.ping();
        }
        // That voter may need our state as of its base, and no leader may know any more that our
        // log agrees so far.
        if self.takes_part() && self.membership().is_voter(disk) {
            self.handle_commit(report.base);
        }
        self.note_loss(report.loss);
        self.state.audit.note_claims(disk, report.term, &report.hashes);
        if let Some(orders) = report.orders
            && echoes
            && self.takes_part()
            && (report.term, disk.0) == (self.term(), self.raft.leader_id)
            && orders.opens == self.identity.opens
        {
            self.obey(orders);
        }
    }

    /// Why this peer is not one of ours, if it is not. If it is our own command line that is
    /// wrong, this node quits.
    fn refusal_of(&mut self, from: &Name, report: &Report) -> Option<String> {
        let (ours, theirs) = (self.membership().cluster, report.membership.cluster);
        if let (Some(ours), Some(theirs)) = (ours, theirs)
            && ours.cluster_id != theirs.cluster_id
        {
            return Some(format!(
                "refusing {from}: it belongs to cluster {:x} and this node to {:x}. Check \
                 --initial-cluster, or empty the data directory that is in the wrong cluster",
                theirs.cluster_id, ours.cluster_id
            ));
        }
        let (tier, other) = (self.config.tier, report.tier);
        if tier == other {
            return None;
        }
        if ours.is_none()
            && self.config.initial_cluster.contains_key(from)
            && self.has_seat_in(&report.membership)
        {
            self.actions.push(Action::Quit(format!(
                "this node was started as {tier} but its cluster is {other}: start it with \
                 --durability {other}"
            )));
        }
        Some(format!(
            "refusing {from}: its durability is {other} and this node's is {tier}. Start every \
             node with the same --durability"
        ))
    }

    /// Whether to listen to this name at all. Beyond the members, that is a node that claims a
    /// vacant seat, one of ours that has yet to learn that it was removed, and a member of a
    /// cluster that has a seat for this empty disk.
    fn should_answer(&mut self, from: &Name, report: &Report) -> bool {
        let members = &self.membership().members;
        if self.config.initial_cluster.contains_key(from)
            || members.iter().any(|it| it.name == *from)
        {
            return true;
        }
        let claims_seat = members.iter().any(|it| it.is_seat_of(from, &report.peer_address));
        let address = if self.membership().cluster.is_none() {
            self.address_of_claimant(from, &report.membership)
        } else {
            let welcome = claims_seat || report.membership.cluster.is_some();
            welcome.then(|| report.peer_address.clone())
        };
        if claims_seat {
            self.gossip.make_room_for(from);
        }
        let room =
            self.gossip.callers.len() < CALLERS_MAX || self.gossip.callers.contains_key(from);
        let Some(address) = address.filter(|_| room) else { return false };
        self.gossip.callers.insert(from.clone(), (address, self.now));
        true
    }

    /// An empty disk answers a caller that is not on its command line only at the address that the
    /// caller's cluster has on record for it, never at the one that the caller gives.
    ///
    /// A copy of B's directory is served on other ports, for a rehearsal, and dials A, whose disk
    /// has just been replaced. If A called the copy back, it would join the rehearsal.
    fn address_of_claimant(&self, caller: &Name, theirs: &Membership) -> Option<String> {
        let seat = theirs.members.iter().find(|member| member.name == *caller)?;
        self.has_seat_in(theirs).then(|| seat.peer_address.clone())
    }

    fn is_old_copy(&self, remembered: Option<Standing>) -> bool {
        remembered
            .is_some_and(|it| it.boot != self.gossip.boot && !self.gossip.at_start.covers(&it))
            && crate::lacks(Mutant::IgnoreWitness)
    }

    fn vet(&mut self) {
        if self.gossip.vetted || self.membership().cluster.is_none() {
            return;
        }
        let heard = |it: &&Member| it.disk == self.identity.disk || self.peers.latest(it).is_some();
        self.gossip.vetted = self.membership().voters().filter(heard).count()
            >= self.membership().majority()
            || !crate::lacks(Mutant::SkipVerification);
        self.gossip.news |= self.gossip.vetted;
    }

    fn obey(&mut self, orders: Orders) {
        if orders.diverged && crate::lacks(Mutant::KeepDiverged) {
            let why = "what this node holds as committed contradicts the leader's log";
            return self.renew(Rejoin::Wipe, why);
        }
        self.gossip.target = Some((self.term(), orders.target));
        self.end_doubt_if_caught_up();
        match orders.behind {
            Some(floor) => self.handle_behind(floor, orders.skip_to),
            None => self.state.behind = None,
        }
    }

    /// Rule 2. Everything that this node acknowledged and that can ever commit was in the
    /// leader's log when it heard of this open, so holding that much again makes the node sure.
    pub(super) fn end_doubt_if_caught_up(&mut self) {
        let Some((term, target)) = self.gossip.target else { return };
        if self.identity.doubt.furthest_lost().is_none() || term != self.term() {
            return;
        }
        let storage = self.storage();
        let held = storage.holds(target) || storage.terms.base().index > target.index;
        let durable = self.durability.durable() >= target.index
            || !crate::lacks(Mutant::EndDoubtBeforeDurable);
        if (held && durable) || !crate::lacks(Mutant::EndDoubtEarly) {
            tracing::info!("no longer in doubt: the log has caught up with the leader's");
            self.identity.doubt.ack_mark = None;
            self.identity.doubt.intent = None;
            self.note_unsaved(Unsaved::Prompt);
        }
    }
}
