//! The classes of background work, and what each is entitled to.

const MIB: f64 = (1 << 20) as f64;

/// What a piece of I/O is for. The log's appends have no class, because they never wait.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Class {
    /// Bringing a member up to date: old log, the state, and replaying the log.
    Member,
    /// Writing the state's tables and blob files, and compacting the tables.
    State,
    /// Collecting the garbage in blob files.
    Collection,
    /// Reading the state for a backup.
    Backup,
    /// Reading old log for watchers.
    Watch,
    /// Rereading the log and the state to find corruption.
    Scrub,
}

impl Class {
    /// Every class, in the order of their numbers.
    pub const ALL: [Self; 6] =
        [Self::Member, Self::State, Self::Collection, Self::Backup, Self::Watch, Self::Scrub];

    /// The classes that have work share the budget in these proportions.
    pub(crate) fn weight(self) -> f64 {
        match self {
            Self::Member => 32.0,
            Self::State => 8.0,
            Self::Collection | Self::Backup | Self::Watch => 4.0,
            Self::Scrub => 1.0,
        }
    }

    /// The bytes a second that it gets however small the budget is.
    pub(crate) fn floor(self) -> f64 {
        match self {
            Self::Member => 32.0 * MIB,
            Self::State | Self::Collection | Self::Backup | Self::Watch => 8.0 * MIB,
            Self::Scrub => 2.0 * MIB,
        }
    }

    /// Whether the operator's cap applies. Writes would stop if it held back the state's own upkeep.
    pub(crate) fn is_capped(self) -> bool {
        !matches!(self, Self::State | Self::Collection)
    }
}
