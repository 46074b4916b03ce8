//! What members and their hosts say of the [trail](crate::safety::trail).

use tidemark_log::Index;

use crate::ids::DiskId;

/// The bytes of consecutive entries, which end at a given one.
pub type TrailBytes = [u8; 8];
/// Stands for an entry whose byte was not kept. No hash has this byte.
pub const TRAIL_UNKNOWN: u8 = 0;

/// Whose trail it is. The host must give no owner the bytes that another has kept.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TrailOwner {
    /// The cluster that has committed the entries.
    pub cluster_id: u64,
    /// The disk whose log has held them.
    pub disk: DiskId,
}

/// What the host must do with the trail, in order. It may lose any bytes, but must give back no wrong one.
#[derive(Debug)]
#[expect(missing_docs, reason = "the fields are described with their variants")]
pub enum TrailAction {
    /// Keep one byte for each entry from `first` on, in place of any earlier ones.
    Keep { owner: TrailOwner, first: Index, bytes: Vec<u8> },
    /// Pass the bytes that end at `through` to `Replica::handle_trail_read`.
    Read { owner: TrailOwner, through: Index },
    /// No member needs the trail any more, or the disk lacks room for it.
    Drop,
}

/// The part of a status that concerns the trail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct TrailNews {
    /// The last entry that the sender has held as committed.
    pub end: Index,
    /// From a leader whose log starts after the addressee's `end`: that index, and the bytes up to it.
    pub answer: Option<(Index, TrailBytes)>,
}
