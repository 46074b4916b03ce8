//! Remembers which process of each member has answered last, and which starts that one knows of.

use std::collections::BTreeMap;

use crate::ids::DiskId;
use crate::protocol::starts::KnownStarts;
use crate::saved::progress::DurableProgress;

/// What a member's latest answer has shown.
pub(crate) struct HeardStart {
    pub process: u64,
    pub opens: u64,
    pub tick: u64,
    /// The starts of its own disk.
    pub starts: Vec<DurableProgress>,
    /// A program before peer protocol 11 tells nothing of the others.
    pub known: Option<KnownStarts>,
    /// What shows that this process is [superseded](crate::safety::supersession), if anything does.
    pub superseded_by: Option<DurableProgress>,
}

#[derive(Default)]
pub(crate) struct HeardStarts {
    /// How many starts this process has learnt of.
    pub count: u64,
    pub members: BTreeMap<DiskId, HeardStart>,
}

impl HeardStarts {
    /// What the members have said of that disk.
    pub fn hearsay(&self, disk: DiskId) -> impl Iterator<Item = DurableProgress> {
        let known = self.members.values().filter_map(|it| it.known.as_ref());
        known.flat_map(|it| &it.latest).filter(move |it| it.0 == disk).map(|it| it.1)
    }

    pub fn superseded_by(&self, disk: DiskId) -> Option<DurableProgress> {
        self.members.get(&disk)?.superseded_by
    }
}
