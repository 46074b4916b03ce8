//! What every component of the replica works on: the node's identity, Raft, the log's progress, and
//! what the peers have said. The components keep their own state to themselves, and take a
//! [`Context`] as an argument, which is called `cx` throughout.

use tidemark_kv::link;
use tidemark_log::{Index, Mode, Position, Term, Terms};

use crate::config::Config;
use crate::ids::DiskId;
use crate::node::action::Action;
use crate::node::consensus::Consensus;
use crate::node::durability::Durability;
use crate::node::heard_starts::HeardStarts;
use crate::node::log_view::LogView;
use crate::node::peers::Peers;
use crate::node::saved_starts::SavedStarts;
use crate::protocol::message::{Body, Content, Message, position};
use crate::protocol::shared_entries::SharedEntries;
use crate::protocol::starts::StartsMark;
use crate::protocol::status::PeerStatus;
use crate::saved::hashes::Sample;
use crate::saved::identity::Identity;
use crate::saved::known_commit::OutsideEvidence;
use crate::saved::loss::Losses;
use crate::saved::lost_time::{self, Reading};
use crate::saved::meetings::SavedMeetings;
use crate::saved::membership::{Member, Membership};

/// How soon a change to the [`Identity`] must be saved, from least to most urgent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Urgency {
    /// Within a few seconds.
    Lazy,
    /// Before anything else is written to the log.
    Prompt,
    /// Likewise, and no Raft message is sent until the save is durable.
    Binding,
}

pub(crate) struct Context {
    pub config: Config,
    /// The ticks since this process started.
    pub now: u64,
    /// Every status from this tick on has carried the present membership.
    pub membership_since: u64,
    /// Whether that membership is known to be on the disk.
    pub is_membership_saved: bool,
    /// The machine's monotonic clock, in milliseconds. It serves only to notice [lost time](crate::saved::lost_time),
    /// and to end a [lease](crate::safety::lease).
    pub clock: u64,
    /// Microseconds since 1970, as of the last tick. Only a recovery uses it.
    pub time_of_day: u64,
    /// Whoever changes it calls [`Self::request_save`].
    pub identity: Identity,
    pub raft: Consensus,
    pub durability: Durability,
    pub peers: Peers,
    /// What the host must do after the next poll.
    pub actions: Vec<Action>,
    /// Whether this process has asked to quit, because its program lacks its cluster's version.
    pub lacks_version: bool,
    requested_save: Option<Urgency>,
    pub saved_starts: SavedStarts,
    pub heard_starts: HeardStarts,
    pub outside: OutsideEvidence,
    pub saved_meetings: SavedMeetings,
}

impl Context {
    pub fn new(
        config: Config,
        identity: Identity,
        term: Term,
        vote: Option<u64>,
        terms: Terms,
    ) -> Self {
        let saved_starts = SavedStarts::new(&identity);
        Self {
            durability: Durability::new(terms.last().index, (term, vote.is_some())),
            raft: Consensus::new(identity.disk, term, vote, terms, config.seed),
            peers: Peers::default(),
            actions: Vec::new(),
            lacks_version: false,
            requested_save: None,
            saved_starts,
            heard_starts: HeardStarts::default(),
            outside: OutsideEvidence::default(),
            saved_meetings: SavedMeetings::new(&identity.meetings),
            now: 0,
            membership_since: 0,
            is_membership_saved: true,
            clock: 0,
            time_of_day: 0,
            config,
            identity,
        }
    }

    pub fn disk(&self) -> DiskId {
        self.identity.disk
    }

    /// The random number that identifies this start.
    pub fn process(&self) -> u64 {
        self.identity.starts.last().map_or(0, |start| start.process)
    }

    pub fn mode(&self) -> Mode {
        self.config.mode
    }

    pub fn peer_address(&self) -> &str {
        self.config.peer_address()
    }

    /// Whether this node has stopped taking part, and is about to restart.
    pub fn is_rejoining(&self) -> bool {
        self.identity.rejoin.is_some()
    }

    /// Whether this process must leave its log and state as they are, because it is about to
    /// restart or quit, or has halted.
    pub fn has_withdrawn(&self) -> bool {
        self.is_rejoining() || self.identity.halt.is_some() || self.lacks_version
    }

    /// The newest membership that this node knows to be committed.
    pub fn membership(&self) -> &Membership {
        &self.identity.membership
    }

    pub fn has_cluster(&self) -> bool {
        self.membership().cluster.is_some()
    }

    /// This disk's place in the membership, if it has one.
    pub fn me(&self) -> Option<&Member> {
        self.membership().member(self.disk())
    }

    pub fn is_voter(&self) -> bool {
        self.membership().is_voter(self.disk())
    }

    /// Whether this node's name or address has a seat there, whichever disk is in it.
    pub fn has_seat_in(&self, membership: &Membership) -> bool {
        membership.has_seat_for(&self.config.name, self.peer_address())
    }

    /// Where the log holds memberships that are not known to be committed.
    pub fn pending_memberships(&self) -> impl Iterator<Item = Position> {
        let positions = self.identity.pending.iter().map(|pending| pending.position);
        positions.filter(|position| self.log().holds(*position))
    }

    /// The membership in the log that would turn two voters into three, or three into two, until it is
    /// known to be committed. Meanwhile [a quorum of both](crate::safety::quorum) is needed.
    pub fn pending_joint(&self) -> Option<&Membership> {
        let count = |membership: &Membership| membership.voters().count();
        self.identity.pending.iter().find(|next| {
            matches!((count(self.membership()), count(next)), (2, 3) | (3, 2))
                && self.log().holds(next.position)
        })
    }

    /// That membership, if it leaves two voters.
    pub fn pending_pair(&self) -> Option<&Membership> {
        self.pending_joint().filter(|next| next.voters().count() == 2)
    }

    pub fn leader(&self) -> Option<&Member> {
        self.membership().member(self.raft.leader()?)
    }

    /// The cluster's [ack window](crate::ClusterConfig::window).
    pub fn ack_window(&self) -> u64 {
        self.membership().cluster.map_or(0, |cluster| cluster.window)
    }

    pub fn log(&self) -> &LogView {
        self.raft.log()
    }

    /// The end of this node's log.
    pub fn last(&self) -> Position {
        self.log().last()
    }

    /// The highest index that is both committed and durable on this node.
    pub fn durable_commit(&self) -> Index {
        self.durability.durable().min(self.raft.commit_index())
    }

    /// The highest index that is known to be committed and durable on a majority of the voters.
    pub fn tidemark(&self) -> Index {
        let durable_commit = |member: &Member| {
            if member.disk == self.disk() {
                return Some(self.durable_commit());
            }
            Some(self.peers.latest(member)?.progress.durable_commit)
        };
        self.membership().majority_reached(durable_commit).unwrap_or_default()
    }

    /// The status of another member, if its own disk answers now.
    pub fn status_of(&self, member: &Member) -> Option<&PeerStatus> {
        self.peers.present(member, self.now)
    }

    /// The status of whichever disk answers at this name's address now.
    pub fn occupant(&self, name: &str) -> Option<&PeerStatus> {
        self.peers.occupant(name, self.now)
    }

    /// What this node tells its peers of its machine's monotonic clock.
    pub fn reading(&self) -> Reading {
        let age_millis = self.clock.saturating_sub(self.peers.started_at().unwrap_or(self.clock));
        Reading { boot: self.identity.clocks.boot(), millis: self.clock, age_millis }
    }

    /// Whether this node takes more than statuses from that member.
    pub fn is_in_touch_with(&self, member: DiskId) -> bool {
        let silence_max = self.config.silence_max.as_millis() as u64;
        lost_time::is_in_touch(self.peers.heard_at(member), self.clock, silence_max)
    }

    /// Whether a member is this node, or answers now.
    pub fn is_up(&self, member: &Member) -> bool {
        member.disk == self.disk() || self.status_of(member).is_some()
    }

    /// Our sample at a position that the log holds, or `None` while that entry is being read.
    pub fn sample(&mut self, position: Position) -> Option<Sample> {
        let hash = self.log().hash(position.index).inspect_err(|&index| {
            if self.raft.hashes_mut().begin_read(index) {
                self.actions.push(Action::ReadLog { from: index, through: index, bytes_max: 0 });
            }
        });
        Some(Sample { position, hash: hash.ok()? })
    }

    /// The sample that goes with a message. An append names the entry that it follows, and a shared
    /// acknowledgement its own entry. Any other message names the end of the log.
    fn sample_in(&mut self, content: &Content) -> Option<Sample> {
        if let Content::Shared { entry, .. } = *content {
            return self.log().holds(entry).then(|| self.sample(entry))?;
        }
        let Some(append) = content.as_append() else { return self.sample(self.last()) };
        let position = position(append.log_term, append.index);
        match append.entries.first() {
            Some(first) => Some(Sample { position, hash: link::split(&first.data).0 }),
            None if self.log().holds(position) => self.sample(position),
            None => None,
        }
    }

    /// Sends a message to one member's disk, without waiting for any save. It is lost if the entry
    /// that it must name has yet to be read.
    pub fn send(&mut self, to: DiskId, content: Content) {
        self.send_with(to, content, SharedEntries::default());
    }

    /// Like [`Self::send`], for a message that may have more entries beside it.
    pub fn send_with(&mut self, to: DiskId, content: Content, shared: SharedEntries) {
        let Some(sample) = self.sample_in(&content) else { return };
        let Some(member) = self.membership().member(to) else { return };
        let (from, opens) = (self.disk(), self.identity.opens);
        let cluster_id = self.membership().cluster_id().expect("only a cluster has members");
        let clock = self.reading();
        let mark = Some(StartsMark { process: self.process(), count: self.heard_starts.count });
        let body = Body::Addressed { cluster_id, from, opens, to, content, clock, sample, mark };
        let message = Message(Box::new(body), shared);
        self.actions.push(Action::Send(member.name.clone(), message));
    }

    /// Records losses that the cluster has reported.
    pub fn note_losses(&mut self, losses: &Losses) {
        if self.identity.losses.merge(losses) {
            tracing::error!("{}", self.identity.losses);
            self.request_save(Urgency::Prompt);
        }
    }

    /// Records that a member may have committed other entries than this log has.
    ///
    /// A and B are rolled back, and sell C's slots again. C exposes them, and the operator recovers from C. If C
    /// reported a loss only from the end of its log, nothing would tell the second buyers.
    pub fn note_other_history(&mut self) {
        let end = self.last().index;
        if self.identity.contested_at.replace(end) != Some(end) {
            self.request_save(Urgency::Prompt);
        }
    }

    /// Says that the identity has changed.
    pub fn request_save(&mut self, urgency: Urgency) {
        self.requested_save = self.requested_save.max(Some(urgency));
    }

    /// The most urgent request since the last save.
    pub fn requested_save(&self) -> Option<Urgency> {
        self.requested_save
    }

    /// Like [`Self::requested_save`], for the caller that makes the save.
    pub fn take_requested_save(&mut self) -> Option<Urgency> {
        self.requested_save.take()
    }
}
