//! Shows a member that is behind the leader's log that this leader has forgotten their last meeting.
//!
//! The [round samples](crate::saved::round_samples) are dense only where a member was last seen. So each node also tells
//! each member how far it has seen it, once that is saved. The number never falls, and stands still while that member is
//! away or behind the log. Unlike the leader's own progress, it therefore cannot be made up for after a rollback.
//!
//! E is last seen at entry 100. A and B are copied with their memory at 5,000. E returns, commits 5,003 with them, and leaves.
//! They are restored, sell those slots again, and trim their logs. No hash is left, but A says 100 where it has said 5,003.

use std::collections::{BTreeMap, VecDeque};

use serde::{Deserialize, Serialize};
use tidemark_log::{Index, Ticket};

use crate::ids::DiskId;
use crate::saved::membership::Membership;
use crate::saved::progress::DurableProgress;

/// What a disk remembers of its meetings with the other members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Meetings {
    /// The highest commit of each that was seen while this log could be compared with it.
    seen: BTreeMap<DiskId, Index>,
    /// The most that each has told this disk of that.
    told: BTreeMap<DiskId, Told>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Told {
    met_at: Index,
    process: u64,
    tick: u64,
}

/// How a member's word on the last meeting stands to its earlier word.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Memory {
    Kept,
    /// The status has been overtaken by a later one.
    Outdated,
    /// The member has told of a meeting at this commit, and has been rolled back since.
    Lost(Index),
}

impl Meetings {
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Notes a member's commit, which this log reaches back to. If that is news, returns the one before.
    pub fn see(&mut self, member: DiskId, commit: Index) -> Option<Index> {
        let earlier = self.seen.get(&member).copied().unwrap_or_default();
        (commit > earlier).then(|| self.seen.insert(member, commit).unwrap_or_default())
    }

    /// Notes what a status says of this disk. Returns whether that is news.
    pub fn hear(&mut self, disk: DiskId, sender: DurableProgress, met_at: Index) -> bool {
        let is_news = met_at > self.told.get(&disk).map_or(Index(0), |it| it.met_at);
        if is_news {
            self.told.insert(disk, Told { met_at, process: sender.process, tick: sender.tick });
        }
        is_news
    }

    /// Judges what a status of the sender's latest process says of this disk.
    pub fn judge(&self, disk: DiskId, sender: DurableProgress, met_at: Index) -> Memory {
        match self.told.get(&disk).filter(|told| met_at < told.met_at) {
            None => Memory::Kept,
            Some(told) if told.process == sender.process && sender.tick <= told.tick => {
                Memory::Outdated
            }
            Some(told) => Memory::Lost(told.met_at),
        }
    }

    pub fn keep_only(&mut self, membership: &Membership) {
        self.seen.retain(|disk, _| membership.member(*disk).is_some());
        self.told.retain(|disk, _| membership.member(*disk).is_some());
    }

    /// Nobody has met this disk under its new id.
    pub fn note_new_id(&mut self) {
        self.told.clear();
    }
}

/// The meetings that this node would still know of after a crash. It tells only of those.
pub(crate) struct SavedMeetings {
    durable: BTreeMap<DiskId, Index>,
    saving: VecDeque<(Ticket, BTreeMap<DiskId, Index>)>,
}

impl SavedMeetings {
    /// For meetings that have just been read from the disk.
    pub fn new(meetings: &Meetings) -> Self {
        Self { durable: meetings.seen.clone(), saving: VecDeque::new() }
    }

    pub fn with(&self, member: DiskId) -> Index {
        self.durable.get(&member).copied().unwrap_or_default()
    }

    pub fn note_save(&mut self, ticket: Ticket, meetings: &Meetings) {
        self.saving.push_back((ticket, meetings.seen.clone()));
    }

    pub fn handle_durable(&mut self, ticket: Ticket) {
        while let Some((_, seen)) = self.saving.pop_front_if(|(save, _)| *save <= ticket) {
            self.durable = seen;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::disk;

    fn sender(process: u64, tick: u64) -> DurableProgress {
        DurableProgress { process, tick, ..DurableProgress::default() }
    }

    #[test]
    fn only_a_later_status_that_says_less_shows_a_rollback() {
        let mut meetings = Meetings::default();
        assert!(
            meetings.hear(disk(1), sender(7, 50), Index(20))
                && !meetings.hear(disk(1), sender(7, 60), Index(10))
        );
        assert_eq!(meetings.judge(disk(1), sender(7, 60), Index(20)), Memory::Kept);
        assert_eq!(meetings.judge(disk(1), sender(7, 50), Index(10)), Memory::Outdated);
        assert_eq!(meetings.judge(disk(1), sender(7, 51), Index(10)), Memory::Lost(Index(20)));
        assert_eq!(meetings.judge(disk(1), sender(8, 1), Index(10)), Memory::Lost(Index(20)));
        meetings.note_new_id();
        assert_eq!(meetings.judge(disk(1), sender(8, 1), Index(0)), Memory::Kept);
    }

    #[test]
    fn a_meeting_is_told_of_once_it_is_durable_and_never_falls() {
        let mut meetings = Meetings::default();
        let mut saved = SavedMeetings::new(&meetings);
        for (ticket, commit) in [(1, 10), (2, 20), (3, 5)] {
            meetings.see(disk(1), Index(commit));
            saved.note_save(Ticket(ticket), &meetings);
        }
        let told = [0, 1, 3].map(|ticket| {
            saved.handle_durable(Ticket(ticket));
            saved.with(disk(1)).0
        });
        assert_eq!(told, [0, 10, 20]);
    }
}
