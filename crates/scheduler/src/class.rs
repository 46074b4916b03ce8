//! The classes of background work, and what each is entitled to.

pub(crate) const CLASSES: usize = Class::ALL.len();
const MIB: f64 = (1 << 20) as f64;

/// What a piece of I/O is for. The log's appends have no class, because they never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Reading old log for a member that is behind, and replaying it there.
    OldLog,
    /// Transferring the state to a member.
    Member,
    /// Moving values from memory to blob files.
    Blobs,
    /// Writing the state's tables, and compacting them.
    State,
    /// Collecting the garbage in blob files.
    Collection,
    /// Reading the state for a backup.
    Backup,
    /// Reading old log for watchers.
    Watch,
    /// Rereading the log and the state to find corruption.
    Scrub,
    /// Giving back the blocks of deleted files.
    Deletion,
    /// Reading the state's copies of entries that the log is waiting to drop.
    Recheck,
    /// Reading tables to count new keys, or to have their filters in the page cache.
    Tables,
    /// Counting all keys again, in each pass of the scrub.
    Recount,
    /// Reading all rows at both ends of a return, and the receiver's slots.
    Proof,
    /// Reading old log for the standbys that are behind.
    Feed,
}

/// What a class is entitled to while the log is busy. Rates are in bytes a second.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    /// The rate that it gets however slow the log is, and when it is not this member's turn.
    pub floor: f64,
    /// The rate at which it begins.
    pub resting: f64,
    /// Its rate is multiplied by this after a period in which it used that rate, and the log was quick.
    pub growth: f64,
    /// The same after a period in which the log was slow. A class that falls faster and rises more
    /// slowly than another ends at its floor while both want more than the disk has.
    pub cut: f64,
    /// Its share of the operator's cap. With `None` the cap does not apply, since writes would stop
    /// if it held back the upkeep of the state.
    pub weight: Option<f64>,
}

impl Class {
    /// Every class, in the order of their numbers.
    pub const ALL: [Self; 14] = [
        Self::OldLog,
        Self::Member,
        Self::Blobs,
        Self::State,
        Self::Collection,
        Self::Backup,
        Self::Watch,
        Self::Scrub,
        Self::Deletion,
        Self::Recheck,
        Self::Tables,
        Self::Recount,
        Self::Proof,
        Self::Feed,
    ];

    pub(crate) fn terms(self) -> Terms {
        #[rustfmt::skip]
        let (floor, resting, growth, cut, weight) = match self {
            Self::OldLog =>     (32.0, 512.0, 1.25, 0.8, Some(96.0)),
            Self::Member =>     (32.0, 128.0, 1.25, 0.8, Some(32.0)),
            Self::Blobs =>      (32.0, 128.0, 1.15, 0.7, None),
            Self::State =>      ( 8.0,  32.0, 1.05, 0.7, None),
            Self::Collection => ( 4.0, 256.0, 1.15, 0.7, None),
            Self::Backup =>     (16.0, 256.0, 1.2,  0.7, Some(4.0)),
            Self::Watch |
            Self::Feed =>       ( 8.0, 128.0, 1.2,  0.7, Some(4.0)),
            Self::Scrub =>      ( 2.0,  64.0, 1.15, 0.5, Some(1.0)),
            Self::Deletion =>   (16.0, 128.0, 1.15, 0.7, None),
            Self::Recheck =>    ( 2.0,  64.0, 1.15, 0.5, None),
            Self::Tables =>     ( 4.0,  64.0, 1.15, 0.7, None),
            Self::Recount =>    ( 2.0,   2.0, 1.0,  1.0, None),
            Self::Proof =>      (32.0, 256.0, 1.2,  0.7, Some(32.0)),
        };
        Terms { floor: floor * MIB, resting: resting * MIB, growth, cut, weight }
    }

    /// As its urgency nears 1, its floor rises to this multiple. At the peak of a large state, collection needs
    /// 60 times its floor for good, and should get that at an even pace.
    pub(crate) fn urgent_floor(self) -> f64 {
        if self == Self::Collection { 256.0 } else { 64.0 }
    }

    /// Whether every member has this work at about the same time, so that they should take turns.
    pub(crate) fn takes_turns(self) -> bool {
        matches!(self, Self::State | Self::Collection | Self::Scrub | Self::Deletion | Self::Tables)
    }

    /// Whether it yields to slow commits, and not only to a slow log. Commits are quickest once a member that
    /// is a little behind has caught up. Blobs that wait cost more I/O later, and a late snapshot a longer replay.
    pub(crate) fn yields_to_commits(self) -> bool {
        !matches!(self, Self::OldLog | Self::Blobs | Self::State)
    }

    /// Whether a member that is behind needs this work in order to catch up.
    pub(crate) fn serves_catching_up(self) -> bool {
        matches!(self, Self::OldLog | Self::Member | Self::Proof | Self::Blobs | Self::State)
    }
}
