//! The replica's state, and the calls that its host makes.
//!
//! | File | Its part of `Replica` |
//! |---|---|
//! | `persist` | From raft-rs to the log, and the log's notices back |
//! | `consensus` | Raft messages in and out |
//! | `voting` | When to campaign, and the votes held back |
//! | `leading` | Proposals, old entries for followers, giving way |
//! | `confirm` | ReadIndex: rounds that confirm leadership |
//! | `synced` | Early commits: what followers have synced |
//! | `init` | Creating a cluster, when the operator asks |
//! | `gossip` | Reports: vetting, witnesses, the leader's orders |
//! | `seats` | Membership: adopting it, and changing it |
//! | `rivals` | Hearing of an operator's recovery, and joining or refusing it |
//! | `senders` | Whose messages count |
//! | `state` | Applying, trimming, and fetching a checkpoint |
//! | `watching` | How far watchers may read the log |
//! | `fitness` | Stepping aside when the state stalls or the disk fills |
//! | `diagnosis` | Why the node is waiting |
//!
//! We drive `raft::Raft` rather than `RawNode`. Its `Ready` holds every message of a follower
//! until the entries are flushed, and reads every committed entry back; we need neither.

mod confirm;
mod consensus;
mod diagnosis;
mod fitness;
mod gossip;
mod init;
mod leading;
mod persist;
mod rivals;
mod seats;
mod senders;
mod state;
mod synced;
mod voting;
mod watching;

use std::collections::BTreeMap;

use raft::Raft;
use tidemark_log::{Index, Position, Term, Terms};

pub use self::confirm::Round;
use self::consensus::Outbox;
use self::gossip::Gossip;
use self::leading::Leading;
use self::persist::Saved;
use self::rivals::Rivals;
pub use self::seats::{Change, ChangeError};
use self::state::State;
use self::voting::Voting;
pub use self::watching::{WatchLimit, WatchRefusal};
use crate::config::{ELECTION_TICKS, HEARTBEAT_TICKS, REPORT_TICKS};
use crate::durability::Durability;
use crate::health::{Space, StallHistory};
use crate::init::RollCall;
use crate::message::Body;
use crate::peers::Peers;
use crate::storage::Storage;
use crate::{Action, Config, DiskId, Identity, Member, Membership, Message, Name, Start};

/// The most that one append carries.
const APPEND_BYTES_MAX: u64 = 512 << 10;
/// The most appends that a follower may have yet to acknowledge. Its log takes them a flush at a
/// time anyway, so more would only be more system calls.
const APPENDS_IN_FLIGHT_MAX: usize = 8;

/// One member of a cluster. See the crate's documentation for what its host must do.
pub struct Replica {
    config: Config,
    identity: Identity,
    raft: Raft<Storage>,
    rng: fastrand::Rng,
    /// Ticks since this boot.
    now: u64,
    durability: Durability,
    saved: Saved,
    outbox: Outbox,
    voting: Voting,
    leading: Option<Leading>,
    peers: Peers,
    gossip: Gossip,
    rivals: Rivals,
    roll_call: RollCall,
    state: State,
    stalls: StallHistory,
    space: Space,
    actions: Vec<Action>,
}

/// What became of an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CommitStatus {
    /// It is committed.
    Committed,
    /// It can never commit.
    Overwritten,
    /// This node does not know.
    Unknown,
}

/// Where a node stands. Each index is the last for which its word holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "the words are defined once, in the architecture document")]
pub struct Progress {
    pub durable_term: Term,
    pub trimmed: Index,
    pub last: Index,
    pub written: Index,
    pub durable: Index,
    pub committed: Index,
    pub applied: Index,
    pub snapshot: Index,
    pub tidemark: Index,
}

impl Replica {
    /// Starts on a log that was accepted with `start.meta()`, and has these terms.
    pub fn new(config: Config, start: Start, terms: Terms) -> Self {
        let raft_config = raft::Config {
            id: start.identity.disk.0,
            election_tick: ELECTION_TICKS as usize,
            heartbeat_tick: HEARTBEAT_TICKS as usize,
            max_size_per_msg: APPEND_BYTES_MAX,
            max_inflight_msgs: APPENDS_IN_FLIGHT_MAX,
            check_quorum: true,
            pre_vote: true,
            // A follower hears of a commit with the next append or heartbeat. A message of its
            // own would double their number, and no client waits for it.
            skip_bcast_commit: true,
            ..Default::default()
        };
        let last = terms.last();
        let logger = slog::Logger::root(slog::Discard, slog::o!());
        let mut raft = Raft::new(&raft_config, Storage::new(terms), &logger)
            .expect("the configuration is fixed and valid");
        raft.term = start.term.0;
        raft.vote = start.vote.unwrap_or(raft::INVALID_ID);

        let mut rng = fastrand::Rng::with_seed(config.seed);
        let mut replica = Self {
            durability: Durability::new(last.index, (start.term, start.vote.is_some())),
            saved: Saved::new(start.term, start.vote),
            outbox: Outbox::default(),
            voting: Voting::new(&mut rng),
            leading: None,
            peers: Peers::default(),
            gossip: Gossip::new(rng.u64(..), &start, last),
            roll_call: RollCall::default(),
            rivals: Rivals::default(),
            state: State::new(start.state.applied.index),
            stalls: StallHistory::default(),
            space: Space::Ample,
            actions: Vec::new(),
            identity: start.identity,
            now: 0,
            config,
            raft,
            rng,
        };
        replica.reconfigure_raft(&Membership::default());
        if replica.identity.membership.cluster.is_some() {
            // An earlier release, or a recovery, has recorded none.
            if replica.identity.known_names.is_empty() {
                replica.remember_names();
            }
            replica.take_up_state(start.state.applied, start.state.membership.as_deref());
        }
        replica.tick_gossip();
        replica
    }

    /// Marks the passing of one tick. After a pause, call it once, not once for each tick missed:
    /// the node should hear what has arrived before it takes the leader for dead.
    pub fn tick(&mut self) {
        self.now += 1;
        self.tick_persist();
        if self.takes_part() {
            if self.leading.is_some() {
                self.tick_leading();
            } else {
                self.tick_voting();
            }
            self.settle();
        }
        if self.now.is_multiple_of(REPORT_TICKS) {
            self.tick_gossip();
            self.tick_state();
        }
    }

    /// Takes a message from the node that calls itself `from`.
    pub fn handle_message(&mut self, from: &Name, message: Message) {
        if self.is_impersonation(from, message.claimed_disk()) {
            return;
        }
        match message.0 {
            Body::Report(report) => self.handle_report(from, report),
            Body::Addressed { from, opens, to, content } if to == self.identity.disk => {
                self.handle_addressed(from, opens, content);
            }
            Body::Addressed { .. } => {}
        }
        self.settle();
    }

    /// Moves everything that the host must now do to the end of `actions`.
    pub fn poll(&mut self, actions: &mut Vec<Action>) {
        self.settle();
        self.poll_gossip();
        self.poll_leading();
        self.poll_outbox();
        self.poll_state();
        actions.append(&mut self.actions);
    }

    /// This disk's identity, with the membership and any doubt.
    pub fn identity(&self) -> &Identity {
        &self.identity
    }

    /// The current term, which may not be flushed yet.
    pub fn term(&self) -> Term {
        Term(self.raft.term)
    }

    /// The leader of the current term, if it is known and believed alive.
    pub fn leader(&self) -> Option<&Member> {
        self.membership().member(DiskId(self.raft.leader_id))
    }

    /// Whether this node is the leader.
    pub fn is_leader(&self) -> bool {
        self.leading.is_some()
    }

    /// Whether this node is asking for votes, past the pre-vote.
    pub fn is_candidate(&self) -> bool {
        self.raft.state == raft::StateRole::Candidate
    }

    /// The last index that the state has applied.
    pub fn applied(&self) -> Index {
        self.state.applied
    }

    /// The last entry known to be committed.
    pub fn committed(&self) -> Position {
        let index = Index(self.raft.raft_log.committed);
        self.storage().position(index).expect("the commit index is never behind the log's start")
    }

    /// Whether the entry at `position` was committed, once that is known. It never is if the log
    /// was restarted past it.
    pub fn commit_status(&self, position: Position) -> CommitStatus {
        match self.fate(position) {
            Some(true) => CommitStatus::Committed,
            Some(false) => CommitStatus::Overwritten,
            None => CommitStatus::Unknown,
        }
    }

    fn fate(&self, position: Position) -> Option<bool> {
        let committed = self.committed();
        if position.index > committed.index {
            // Terms never fall along a log, so no entry of an earlier term can follow.
            return (committed.term > position.term).then_some(false);
        }
        if committed.term == position.term {
            return Some(true);
        }
        Some(self.storage().terms.term(position.index)? == position.term)
    }

    /// This node's positions.
    pub fn progress(&self) -> Progress {
        Progress {
            durable_term: self.durability.ballot().0,
            trimmed: self.storage().terms.base().index,
            last: self.last().index,
            written: self.durability.written(),
            durable: self.durability.durable(),
            committed: self.committed().index,
            applied: self.state.applied,
            snapshot: self.state.flushed,
            tidemark: self.tidemark(),
        }
    }

    /// The highest index that is committed and durable here. State up to it may be flushed.
    pub fn durable_commit(&self) -> Index {
        self.durability.durable().min(Index(self.raft.raft_log.committed))
    }

    /// How many entries a member was behind this node's commit index when last heard from.
    pub fn lag(&self, member: &Member) -> Option<u64> {
        let held = match self.raft.prs().get(member.disk.0) {
            Some(progress) if self.is_leader() => Index(progress.matched),
            _ if member.disk == self.identity.disk => self.last().index,
            _ => self.peers.latest(member)?.last.index,
        };
        Some(self.raft.raft_log.committed.saturating_sub(held.0))
    }

    /// The address of every name that this node sends to.
    pub fn addresses(&self) -> BTreeMap<Name, String> {
        let members = self.membership().members.iter().filter(|member| !member.name.is_empty());
        let mut addresses: BTreeMap<Name, String> = self.gossip.callers().collect();
        addresses.extend(members.map(|member| (member.name.clone(), member.peer_address.clone())));
        addresses.extend(self.config.initial_cluster.clone());
        addresses.remove(&self.config.name);
        addresses
    }

    /// Whether this node may send or act on anything but reports (rules 7 and 8).
    fn takes_part(&self) -> bool {
        self.gossip.vetted && self.identity.rejoin.is_none() && self.me().is_some()
    }

    fn me(&self) -> Option<&Member> {
        self.membership().member(self.identity.disk)
    }

    fn membership(&self) -> &Membership {
        &self.identity.membership
    }

    fn storage(&self) -> &Storage {
        self.raft.store()
    }

    fn last(&self) -> Position {
        self.storage().terms.last()
    }

    fn tidemark(&self) -> Index {
        let settled = |member: &Member| {
            if member.disk == self.identity.disk {
                return Some(self.durable_commit());
            }
            Some(self.peers.latest(member)?.standing.settled)
        };
        self.membership().majority_reached(settled).unwrap_or_default()
    }
}
