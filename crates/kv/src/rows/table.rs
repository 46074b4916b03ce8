//! The tables of the state. A row is named by its table and its key.

/// One ordered map within the state. Its number is a part of the stored formats.
///
/// Snapshots, transfers, backups, mends and rescues treat all tables alike. Only the rows of
/// [`Table::Keys`] have versions, leases and blobs, and only they are shown to ranges and watches.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(u8)]
pub enum Table {
    /// The clients' keys.
    Keys = 0,
    /// The leases, by their ids.
    Leases = 1,
    /// One empty row for each key that has a lease. See [`attachment_key`].
    Attachments = 2,
    /// The large deletes whose keys are hidden, and have yet to be removed.
    RangeTombstones = 3,
    /// Users, roles and permissions.
    Auth = 4,
    /// Single values that hold for the whole cluster.
    Settings = 5,
    /// One empty row for each lease, in the order in which they may expire.
    Deadlines = 6,
}

impl Table {
    /// Every table, in the order of their numbers.
    pub const ALL: [Self; 7] = [
        Self::Keys,
        Self::Leases,
        Self::Attachments,
        Self::RangeTombstones,
        Self::Auth,
        Self::Settings,
        Self::Deadlines,
    ];

    /// The table with this number, if this build has one.
    pub fn from_byte(byte: u8) -> Option<Self> {
        Self::ALL.get(usize::from(byte)).copied()
    }
}

/// The key in [`Table::Attachments`] that ties `key` to `lease`. Those of one lease are one range.
pub fn attachment_key(lease: i64, key: &[u8]) -> Vec<u8> {
    [&lease.to_be_bytes(), key].concat()
}
