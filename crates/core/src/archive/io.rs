//! What an [`Archiver`](super::Archiver) is told, and what it asks its host to do.

use std::ops::RangeInclusive;

use serde::{Deserialize, Serialize};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::coverage::Gap;
use super::manifest::{Base, Manifest, ObjectId, Span};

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
    /// A random number.
    pub process: u64,
    /// For how long a revision stays restorable. Without it, nothing is pruned.
    pub keep_millis: Option<u64>,
    /// How many spans make a page.
    pub page_spans: usize,
    /// Hashes an object's bytes.
    pub hash: Box<Hasher>,
}

type Hasher = dyn Fn(&[u8]) -> [u8; 32] + Send;

/// The host's two clocks, in milliseconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Now {
    /// Since any fixed moment. It never goes back.
    pub elapsed: u64,
    /// Since 1970.
    pub unix: u64,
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

/// Work for the host. Each but `CancelBase` ends in one [`Event`], which may be [`Event::Failed`].
#[derive(Clone, Debug)]
pub enum Action {
    /// Read the manifest with the highest number.
    Look,
    /// Find the hash of this entry in the member's own log.
    HashEntry(Index),
    /// Store a run that begins with these entries, and has as many as fit. It reports [`Event::Cut`] on the way.
    Upload {
        /// Names this upload in its events.
        ticket: u64,
        /// They are committed.
        entries: RangeInclusive<Index>,
        /// For its [id](ObjectId::new).
        born: u64,
    },
    /// Store the pages, and then create the manifest unless its number exists.
    Create(Manifest, Vec<(Span, Vec<u8>)>),
    /// Store the member's state. Its last entry must be within the member's [limit](Standing::limit).
    TakeBase {
        /// For the ids of its objects.
        born: u64,
        /// What the state must have applied.
        at_least: Index,
        /// The base whose objects it may take over.
        earlier: Option<ObjectId>,
    },
    /// Make that end soon.
    CancelBase,
    /// Delete the runs, pages and bases that are dead by this manifest.
    Sweep(Manifest),
    /// Delete the manifests below this number.
    Forget(u64),
}

/// The outcome of an [`Action`].
#[derive(Clone, Debug)]
pub enum Event {
    /// That of `Look`. An empty archive has no manifest.
    Found(Option<Manifest>),
    /// That of `HashEntry`. There is no hash if the log has dropped the entry.
    Hashed(Option<u64>),
    /// The upload with this ticket has read its entries, up to this one.
    Cut(u64, Index),
    /// It has stored them.
    Uploaded(u64, Span),
    /// The manifest exists now. It may be another member's.
    Created,
    /// That of `TakeBase`.
    BaseTaken(Base),
    /// That of `Sweep`.
    Swept,
    /// That of `Forget`.
    Forgotten,
    /// It has failed for this reason, or its reply was lost.
    Failed(Job, String),
}

/// A kind of [`Action`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// `Look`.
    Look,
    /// `HashEntry`.
    Hash,
    /// `Create`.
    Create,
    /// `Upload`, with its ticket.
    Upload(u64),
    /// `TakeBase`.
    Base,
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
    /// The revisions that cannot be restored.
    pub gaps: Vec<Gap>,
    /// When the last base or backup in it was taken, in seconds since 1970.
    pub last_base_at: Option<u64>,
    /// In plain words: what is wrong.
    pub alarm: Option<String>,
}
