//! What a node knows of itself and its cluster at one moment. It needs no majority to say so.
//!
//! The same value feeds `/status`, `/readyz`, the gauges of `/metrics`, etcd's `Status` and
//! `MemberList`, and `tidemark status`. Scripts read its JSON, so fields are added, never renamed.

use std::collections::BTreeMap;
use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tidemark_log::Mode;
use tidemark_replica::{Losses, Member, Membership, Replica, Role as MemberRole, Waiting};

use crate::first_version::{NOTHING_IS_SERVED, serves_nothing};

/// One node's view of itself and its cluster.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[expect(clippy::struct_excessive_bools, reason = "independent facts, which scripts read by name")]
pub struct Status {
    /// Its `--name`.
    pub name: String,
    /// Its `--zone`.
    pub zone: Option<String>,
    /// Its `--leader-priority`.
    pub leader_priority: u32,
    /// Its member id; 0 until it has one.
    pub member_id: u64,
    /// Its cluster's id; 0 until it has created or joined one.
    pub cluster_id: u64,
    /// The cluster's version, which chooses the formats that its members write.
    pub cluster_version: u32,
    /// The latest cluster version that its program has. If that is later, an upgrade is unfinished.
    pub program_version: u32,
    /// The cluster's durability mode.
    pub tier: Mode,
    /// What it does in the cluster.
    pub role: Role,
    /// The member that it takes for the leader.
    pub leader: Option<u64>,
    /// The highest term that it has made durable.
    pub term: u64,
    /// Whether it has entered a later term than that.
    #[serde(skip)]
    pub is_saving_term: bool,
    /// Its time of day, in milliseconds since 1970.
    pub time_of_day_ms: u64,
    /// The oldest entry still in its log.
    pub first_index: u64,
    /// The last entry that its log has written, whether or not it has been synced.
    pub written_index: u64,
    /// The term of the last entry in its log. Of two logs, the one with the later term is longer.
    pub last_entry_term: u64,
    /// The last entry that is durable on this node.
    pub durable_index: u64,
    /// The last entry that it knows to be committed.
    pub committed_index: u64,
    /// The last entry in its state.
    pub applied_index: u64,
    /// The last committed entry that it knows to be durable on a majority.
    pub tidemark_index: u64,
    /// The last entry in the latest snapshot of its state.
    pub state_flushed_index: u64,
    /// How long that snapshot took.
    pub state_flush_ms: u64,
    /// The size of its state on disk.
    pub state_bytes: u64,
    /// About how much of its state is only in memory and in the log, until the next snapshot.
    pub state_unwritten_bytes: u64,
    /// How far the collection of its state's garbage has fallen behind the writes.
    pub collection_debt_bytes: u64,
    /// What it has received in state transfers since it started.
    pub fetched_bytes: u64,
    /// Identifies the tables of its state, which backups share. It changes when those are replaced.
    pub state_id: u64,
    /// The blob files of its state that are damaged, and have yet to be repaired.
    pub damaged_files: u64,
    /// The damaged values that no member has supplied yet. `warnings` names their revisions.
    pub missing_values: u64,
    /// Those among them that are damaged on every member.
    pub lost_values: u64,
    /// Its rows, or ranges of them, that are known to differ from another member's. It refuses them.
    pub differing_rows: u64,
    /// When it last finished comparing its rows with each of these members', in seconds since 1970.
    pub rows_compared_at: BTreeMap<String, u64>,
    /// In plain words: how far it has compared its rows, while an upgrade cannot be finished for want of that.
    pub upgrade_waits_for: Option<String>,
    /// The members of the latest membership that it knows to be committed.
    pub members: Vec<MemberStatus>,
    /// Its log may have lost acknowledged entries, and it has not caught up since.
    pub doubt: bool,
    /// It counts as rebooted: it has neither caught up since, nor been confirmed by the operator.
    pub unconfirmed: bool,
    /// Identifies this start of the node, for `tidemark vouch`.
    pub process: String,
    /// If the operator has vouched for it, and that has yet to take effect: how long that will take.
    pub confirmed_in_seconds: Option<u64>,
    /// A state transfer that it is receiving.
    pub transfer: Option<TransferStatus>,
    /// Its archive, if it has `--archive`.
    pub archive: Option<crate::archive::Report>,
    /// Whom it follows, and how far behind, if it is a standby.
    pub standby: Option<StandbyStatus>,
    /// The names of the standbys that take their entries from it.
    pub feeds: Vec<String>,
    /// Acknowledged writes that the cluster may have lost.
    pub possible_loss: Option<PossibleLoss>,
    /// It has stopped serving for good, and keeps its data. `waiting` says why.
    pub halted: bool,
    /// It has met another history of its cluster, which may have given any of its revisions to other writes.
    #[serde(default)]
    pub has_met_rival: bool,
    /// Its disk is a seed, from which `tidemark init` can make a new cluster.
    pub seed: bool,
    /// Its disk holds a cluster's data, but is not a member: it was taken for a copy, or removed.
    pub unseated: bool,
    /// The size of the logs and states that it has set aside, and of what repairs cut off its log.
    pub set_aside_bytes: u64,
    /// In plain words: what needs an operator's attention, but does not keep it from serving.
    pub warnings: Vec<String>,
    /// Why its last attempt to connect to each of these members failed.
    pub unreachable: BTreeMap<String, String>,
    /// The free space on its disk, not counting its ballast.
    pub disk_free_bytes: u64,
    /// With less free space than this, it raises the `NOSPACE` alarm.
    pub disk_reserve_bytes: u64,
    /// How much more free space it needs to end its alarm, and to fetch a state that does not fit.
    pub room_needed_bytes: u64,
    /// It has raised the `NOSPACE` alarm.
    pub nospace_alarm: bool,
    /// No majority has room, so puts are refused. Reads and deletes are served.
    pub puts_refused: bool,
    /// Work on its state has stopped making progress. `waiting` says which.
    pub state_stalled: bool,
    /// A request sent to it now should be served.
    pub ready: bool,
    /// In plain words: what it is waiting for, and what an operator can do.
    pub waiting: Option<String>,
}

impl Status {
    /// The leader of [`Self::term`], if it is known. [`Self::leader`] may lead a later one.
    pub fn leader_of_term(&self) -> Option<u64> {
        self.leader.filter(|_| !self.is_saving_term)
    }

    /// Fills in what the replica knows. The fields that come from the command line or describe the
    /// disk keep their defaults, for the host to set.
    pub fn of(replica: &Replica) -> Self {
        let (identity, progress) = (replica.identity(), replica.progress());
        let membership = &identity.membership;
        let me = membership.member(identity.disk);
        let failures = replica.unreachable().into_iter();
        let unreachable = failures.map(|(name, cause)| (name.to_string(), cause)).collect();
        let waiting = explain_waiting(replica, &unreachable)
            .or_else(|| serves_nothing(membership).then(|| NOTHING_IS_SERVED.to_owned()));
        let mut members = MemberStatus::list(membership);
        for (status, member) in members.iter_mut().zip(&membership.members) {
            status.program_version = replica.newest_version_of(member).map(|it| it.0);
            status.lag_entries = replica.lag(member);
            status.nospace_alarm =
                replica.space_of(member).is_some_and(|it| !it.has_room_for_puts());
        }
        let committed = replica.committed();
        let first_uncertain =
            identity.first_uncertain(&tidemark_log::Terms::new(committed), committed, committed);
        Self {
            has_met_rival: membership.cluster.is_some() && first_uncertain <= committed.index,
            member_id: me.map_or(identity.disk, Member::public_id).0,
            cluster_id: membership.cluster_id().unwrap_or(0),
            cluster_version: membership.version.0,
            program_version: replica.newest_version().0,
            role: Role::of(replica, me),
            leader: replica.leader().map(|leader| leader.public_id().0),
            term: progress.durable_term.0,
            is_saving_term: replica.term() > progress.durable_term,
            first_index: progress.trimmed.0 + 1,
            written_index: progress.written.0,
            last_entry_term: progress.last_term.0,
            durable_index: progress.durable.0,
            committed_index: progress.committed.0,
            applied_index: progress.applied.0,
            tidemark_index: progress.tidemark.0,
            state_flushed_index: progress.snapshot.0,
            members,
            doubt: identity.doubt.ack_mark().is_some(),
            unconfirmed: !identity.doubt.is_confirmed(),
            process: replica.process().to_string(),
            confirmed_in_seconds: replica.confirmed_in_seconds(),
            possible_loss: PossibleLoss::of(&identity.losses),
            halted: identity.halt.is_some(),
            seed: identity.seed.is_some() && membership.cluster.is_none(),
            unseated: membership.cluster.is_some() && me.is_none(),
            puts_refused: replica.refuses_puts(),
            state_stalled: replica.stall().is_some(),
            ready: waiting.is_none(),
            waiting,
            unreachable,
            ..Self::default()
        }
    }

    /// In plain words: each member that is not known to run this node's program, and so keeps an upgrade from being finished.
    pub fn members_behind_the_program(&self) -> Vec<String> {
        let obstacle = |MemberStatus { name, peer_address, program_version, .. }: &MemberStatus| {
            match program_version {
                _ if name.is_empty() => {
                    Some(format!("the member at {peer_address} has yet to join"))
                }
                None => Some(format!("{name} is not connected")),
                Some(its) if *its < self.program_version => {
                    Some(format!("{name} still runs a program of version {its}"))
                }
                Some(_) => None,
            }
        };
        self.members.iter().filter_map(obstacle).collect()
    }

    /// One line of JSON.
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("every field has a JSON form") + "\n"
    }
}

/// If a node waits for other members, why it cannot reach them comes before any general advice.
fn explain_waiting(replica: &Replica, unreachable: &BTreeMap<String, String>) -> Option<String> {
    let words = replica.explain_waiting()?;
    let awaits_members = matches!(
        replica.waiting()?,
        Waiting::NeedsInit { .. }
            | Waiting::Claimed { .. }
            | Waiting::Orphaned
            | Waiting::UnknownHere(_)
            | Waiting::NoMajority { .. }
            | Waiting::DoubtNeedsOthers { .. }
            | Waiting::MayNotBeAlone { .. }
            | Waiting::Unheard { .. }
    );
    let mut sentences: Vec<String> = words.splitn(2, ". ").map(str::to_owned).collect();
    if awaits_members {
        let causes =
            unreachable.iter().map(|(name, why)| format!("No connection to {name}: {why}"));
        sentences.splice(1..1, causes);
    }
    Some(sentences.join(". "))
}

/// What a node does in its cluster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Not yet a member that may vote or answer.
    #[default]
    Joining,
    /// Receives the log, but does not vote.
    Learner,
    /// Receives the log and votes.
    Follower,
    /// Is asking for votes.
    Candidate,
    /// Orders the writes.
    Leader,
    /// Is no member, and takes committed entries from another node.
    Standby,
}

impl Role {
    fn of(replica: &Replica, me: Option<&Member>) -> Self {
        match me {
            _ if replica.is_leader() => Self::Leader,
            _ if replica.is_candidate() => Self::Candidate,
            Some(me) if replica.may_answer() && me.role == MemberRole::Voter => Self::Follower,
            Some(_) if replica.may_answer() => Self::Learner,
            _ => Self::Joining,
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Joining => "joining",
            Self::Learner => "learner",
            Self::Follower => "follower",
            Self::Candidate => "candidate",
            Self::Leader => "leader",
            Self::Standby => "standby",
        })
    }
}

/// One member, as another sees it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct MemberStatus {
    /// Its member id.
    pub id: u64,
    /// Empty for a member that was added and has not started.
    pub name: String,
    /// `HOST:PORT` for members.
    pub peer_address: String,
    /// `HOST:PORT` for clients; empty if not known.
    pub client_address: String,
    /// It does not vote.
    pub learner: bool,
    /// How many entries it is behind. Only the leader knows.
    pub lag_entries: Option<u64>,
    /// The latest cluster version that its program has, if it answers.
    pub program_version: Option<u32>,
    /// It answers, and has raised the `NOSPACE` alarm.
    pub nospace_alarm: bool,
}

impl MemberStatus {
    /// Describes the members in their order, and then the vacant seats, without lags or alarms.
    pub fn list(membership: &Membership) -> Vec<Self> {
        let members = membership.members.iter().map(|member| Self {
            id: member.public_id().0,
            name: member.name.to_string(),
            peer_address: member.peer_address.clone(),
            client_address: member.client_address.clone(),
            learner: member.role != MemberRole::Voter,
            ..Self::default()
        });
        let vacancies = membership.vacancies.iter().map(|vacancy| Self {
            id: vacancy.id.0,
            peer_address: vacancy.peer_address.clone(),
            learner: true,
            ..Self::default()
        });
        members.chain(vacancies).collect()
    }
}

/// What only a standby has.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct StandbyStatus {
    /// The address in `--standby-of` that it follows now.
    pub source: Option<String>,
    /// The names of the nodes that its entries pass through, with that source's last.
    pub route: Vec<String>,
    /// It has every write that was acknowledged longer ago than this. That is unknown until it has once caught up.
    #[serde(
        rename = "lag_seconds",
        serialize_with = "to_seconds",
        deserialize_with = "of_seconds"
    )]
    pub lag: Option<Duration>,
}

#[expect(clippy::ref_option, reason = "serde passes a reference")]
fn to_seconds<S: Serializer>(time: &Option<Duration>, to: S) -> Result<S::Ok, S::Error> {
    time.map(|it| it.as_millis() as f64 / 1000.0).serialize(to)
}

fn of_seconds<'a, D: Deserializer<'a>>(from: D) -> Result<Option<Duration>, D::Error> {
    Ok(Option::deserialize(from)?.and_then(|it| Duration::try_from_secs_f64(it).ok()))
}

/// How far a state transfer has come.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct TransferStatus {
    /// The sending member.
    pub from: u64,
    /// Received and checked.
    pub bytes_done: u64,
    /// The size of the checkpoint being received.
    pub bytes_total: u64,
    /// How much of its tables and slots the node has read, to check every row.
    pub bytes_checked: u64,
    /// All that it has to read for that, or 0 until the check begins.
    pub bytes_to_check: u64,
    /// How long the rest of the copy, or else of the check, would take at its rate so far, once it has one.
    pub seconds_left: Option<u64>,
}

impl std::fmt::Display for TransferStatus {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let (done, total) = (self.bytes_done >> 20, self.bytes_total >> 20);
        match self.bytes_checked.saturating_mul(100).checked_div(self.bytes_to_check) {
            Some(percent) => {
                write!(f, "is checking every row of the state, and has done {percent}%")?;
            }
            None => write!(f, "has received {done} of {total} MiB of the state")?,
        }
        let Some(seconds) = self.seconds_left else { return Ok(()) };
        let (hours, minutes) = (seconds / 3600, seconds / 60 % 60);
        write!(f, ", with about {hours}:{minutes:02}:{:02} to go", seconds % 60)
    }
}

/// The revisions at which acknowledged writes may be lost.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PossibleLoss {
    /// The first that may be gone, over all losses.
    pub first_index: u64,
    /// The last that may be gone, over all losses.
    pub last_index: u64,
    /// The first and the last revision of each loss, oldest first. Writes between two losses are safe.
    pub ranges: Vec<(u64, u64)>,
}

impl PossibleLoss {
    fn of(losses: &Losses) -> Option<Self> {
        let ranges: Vec<_> = losses.iter().map(|loss| (loss.from.0, loss.through.0)).collect();
        Some(Self { first_index: ranges.first()?.0, last_index: ranges.last()?.1, ranges })
    }
}
