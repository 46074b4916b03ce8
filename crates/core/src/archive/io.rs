//! What an [`Archiver`](super::Archiver) is told, and what it asks its host to do.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::coverage::Gap;
use super::holes::Holes;
use super::manifest::{Base, Manifest, ObjectId, Span};
use super::trail::Trail;

/// What an archiver is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Purpose {
    /// A member's: it adds runs, and bases when they are due.
    Continuous,
    /// That of `tidemark backup`: it adds one base.
    OneBase,
}

/// What does not change while an archiver runs.
pub struct Settings {
    /// What it is for.
    pub purpose: Purpose,
    /// A random number, or that of an earlier process whose base this one can go on with.
    pub process: u64,
    /// For how long a revision stays restorable. Without it, nothing is pruned.
    pub keep_millis: Option<u64>,
    /// How many spans make a page.
    pub page_spans: usize,
    /// What earlier processes of the node have [kept](super::Archiver::trail).
    pub trail: Trail,
    /// Hashes an object's bytes.
    pub hash: Box<Hasher>,
}

type Hasher = dyn Fn(&[u8]) -> [u8; 32] + Send;

/// The host's clocks, in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Since any fixed moment. It never goes back.
    pub elapsed: u64,
    /// Since 1970.
    pub unix: u64,
    /// How far the node's time of day is ahead of that, if the node is another machine.
    pub node_ahead: i64,
}

impl Now {
    /// The earlier of the two times of day.
    pub(super) fn earlier(self) -> u64 {
        self.unix.saturating_add_signed(self.node_ahead.min(0))
    }

    pub(super) fn later(self) -> u64 {
        self.unix.saturating_add_signed(self.node_ahead.max(0))
    }
}

/// What a member that serves knows of itself.
#[derive(Clone, Copy, Debug, Default)]
pub struct Standing {
    /// Its cluster.
    pub cluster_id: u64,
    /// Its id.
    pub member: u64,
    /// The leader's.
    pub leader: Option<u64>,
    /// How many members should take over the writing before it does. The leader comes last.
    pub rank: u64,
    /// The first entry in its log.
    pub log_first: Index,
    /// The last committed entry in its log.
    pub committed: Index,
    /// The last committed entry that is durable on a majority.
    pub tidemark: Index,
    /// Whether applying the entries from the first on, as this build does, gives its state.
    pub began_empty: bool,
    /// Whether it is the cluster's only member.
    pub is_alone: bool,
    /// Whether the node has been told to write an archive.
    pub has_archive: bool,
}

impl Standing {
    /// The last entry that may be archived.
    ///
    /// A relaxed cluster commits entry 10, and a majority loses power before it has synced that. An archive that had the
    /// entry would restore a sale which the cluster has forgotten, and could never take the cluster's next entries.
    pub fn limit(&self) -> Index {
        mutant!(ArchiveBeyondTidemark => return self.committed);
        self.committed.min(self.tidemark)
    }
}

/// Work for the host. Each but `Sample`, `AskForTurn` and `CancelBase` ends in one [`Event`], which may be [`Event::Failed`].
///
/// A mount may come or go at any moment. So the host carries out each action within one directory, whatever its path leads to later.
#[derive(Clone, Debug)]
pub enum Action {
    /// Read the manifest with the highest number.
    Look,
    /// Find the hash of this entry in the member's own log.
    HashEntry(Index),
    /// Likewise for the [`Trail`]. It reports [`Event::Sampled`], unless the log lacks the entry.
    Sample(Index),
    /// Find the hash of this entry in the archive's runs under this span.
    HashArchived(Index, Span),
    /// Store a run that begins with these entries, and has as many as fit. It reports [`Event::Cut`] on the way.
    Upload {
        /// Names this upload in its events.
        ticket: u64,
        /// They are committed.
        entries: RangeInclusive<Index>,
        /// The host may have a lower limit.
        bytes_max: u64,
        /// For its [id](ObjectId::new).
        born: u64,
    },
    /// Create the next manifest.
    Create(Box<Creation>),
    /// Have the next look of each other process report [`Event::TurnAsked`].
    AskForTurn,
    /// Store the member's state. Its last entry must be within the member's [limit](Standing::limit).
    TakeBase {
        /// For the ids of its objects.
        born: u64,
        /// What the state must have applied.
        at_least: Index,
        /// The base whose objects it may take over.
        earlier: Option<ObjectId>,
        /// Chooses which of those are read again. It grows from base to base.
        turn: u64,
    },
    /// Make that end soon.
    CancelBase,
    /// Find the [`Holes`] of this manifest, if the store has it.
    Survey(Manifest),
    /// Do that too, and delete the runs, pages and bases that are dead by it.
    Sweep(Manifest),
    /// Delete the manifests that are dead by this one, if the store has it.
    Forget(Manifest),
}

/// A new manifest, and what the store must have shown before it is created.
///
/// A member's mount goes away for three seconds, and it uploads to the empty folder beneath. If it then went on from what it
/// remembers, the real archive's newest manifest would name runs that are not there, and a sweep by it would delete the real bases.
#[derive(Clone, Debug)]
pub struct Creation {
    /// It is created unless its number exists.
    pub manifest: Manifest,
    /// They are stored first.
    pub pages: Vec<(Span, Vec<u8>)>,
    /// The store must have just this one, or no manifest if its number is 0.
    pub predecessor: Manifest,
    /// The runs that it adds, which the store must have.
    pub runs: Vec<Span>,
    /// Likewise for the list of the base that it adds.
    pub base: Option<ObjectId>,
    /// The store is full, and this manifest lets a sweep free room. Old manifests may be deleted to make it fit.
    pub needs_room: bool,
}

/// What an action rests on, and the store lacks. Nothing has been changed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unshown {
    /// The manifest of this job.
    Manifest(Job),
    /// A run of a [`Creation`].
    Run,
    /// Its base.
    Base,
}

/// The outcome of an [`Action`].
#[derive(Clone, Debug)]
pub enum Event {
    /// That of `Look`. An empty archive has no manifest.
    Found(Option<Manifest>),
    /// That of `HashEntry`. There is no hash if the log has dropped the entry.
    Hashed(Option<u64>),
    /// That of `Sample`.
    Sampled(Index, u64),
    /// That of `HashArchived`. There is no hash if that run is lost.
    HashedArchived(Option<u64>),
    /// A look has shown that another process keeps losing its creates.
    TurnAsked,
    /// The upload with this ticket has read its entries, up to this one.
    Cut(u64, Index),
    /// It has stored them.
    Uploaded(u64, Span),
    /// That of `Create`.
    Created,
    /// A manifest with that number existed. An earlier try of the same request may have made it.
    Preceded,
    /// That of `TakeBase`.
    BaseTaken(Base),
    /// That of `Survey`.
    Surveyed(Holes),
    /// That of `Sweep`.
    Swept(Holes),
    /// That of `Forget`.
    Forgotten,
    /// The store is not as it was remembered.
    Unshown(Unshown),
    /// It has failed for this reason, or its reply was lost.
    Failed(Job, String),
}

/// A kind of [`Action`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// `Look`.
    Look,
    /// `HashEntry` or `HashArchived`.
    Hash,
    /// `Create`.
    Create,
    /// `Upload`, with its ticket.
    Upload(u64),
    /// `TakeBase`.
    Base,
    /// `Survey`.
    Survey,
    /// `Sweep`.
    Sweep,
    /// `Forget`.
    Forget,
}

/// What a member knows of its archive. It is a part of the [status](crate::status::Status).
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// This member uploads the runs.
    pub is_writer: bool,
    /// The last revision that is known to be in the archive.
    pub archived_index: u64,
    /// For how long the next revision has been waiting. Members other than the writer learn of an upload up to 2 s late.
    pub lag_ms: u64,
    /// The revisions that cannot be restored, apart from pending gaps. Only the writer knows of those that lost objects leave.
    pub gaps: Vec<Gap>,
    /// When the last base or backup in it was taken, in seconds since 1970.
    pub last_base_at: Option<u64>,
    /// In plain words: what is wrong.
    pub alarm: Option<String>,
    /// For a backup from this node.
    #[serde(skip_serializing_if = "Trail::is_empty")]
    pub trail: Trail,
}
