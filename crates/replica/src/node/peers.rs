//! Remembers what this node has last heard from each peer.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use tidemark_log::Position;
use tidemark_mutant::mutant;

use crate::config::{ELECTION_TICKS, STATUS_TICKS};
use crate::ids::{DiskId, Name};
use crate::protocol::status::{PeerStatus, Stamp};
use crate::saved::hashes::Sample;
use crate::saved::membership::Member;

/// An echo older than this shows nothing about who is at an address now.
const ANSWER_TICKS_MAX: u64 = ELECTION_TICKS + 2 * STATUS_TICKS;

#[derive(Default)]
struct Peer {
    /// From the last status that claimed this name, whoever sent it.
    stamp: Option<Stamp>,
    /// The monotonic clock in that status.
    clock: u64,
    /// The latest status that echoed this process, with the tick that it echoed.
    answer: Option<(u64, Box<PeerStatus>)>,
    /// The disk that has answered last, with the first end of its log that it has named.
    first_end: Option<(DiskId, Sample)>,
    /// The position of the membership in its last answer, whether or not it is a member.
    shown_membership: Option<Position>,
}

/// The latest status from each name, and the latest open of each member's disk.
#[derive(Default)]
pub(crate) struct Peers {
    by_name: BTreeMap<Name, Peer>,
    /// Each with the tick at which a message from that open last arrived.
    opens: BTreeMap<DiskId, (u64, u64)>,
    /// When each member was last [in touch](crate::saved::lost_time::is_in_touch), by our monotonic clock.
    heard_at: BTreeMap<DiskId, u64>,
    /// When this process began to listen.
    started_at: Option<u64>,
    /// The tick at which each member's log was last seen to fork from ours.
    forks: BTreeMap<Name, u64>,
}

impl Peers {
    /// Notes a stamp and a clock to echo, and returns whether they are from a process that is new to us.
    pub fn note_stamp(&mut self, name: &Name, stamp: Stamp, clock: u64) -> bool {
        let peer = self.by_name.entry(name.clone()).or_default();
        peer.clock = clock;
        peer.stamp.replace(stamp).is_none_or(|previous| previous.process != stamp.process)
    }

    pub fn note_shown_membership(&mut self, name: &Name, position: Position) {
        self.by_name.entry(name.clone()).or_default().shown_membership = Some(position);
    }

    pub fn shown_membership(&self, name: &str) -> Option<Position> {
        self.by_name.get(name)?.shown_membership
    }

    pub fn clock(&self, name: &str) -> u64 {
        self.by_name.get(name).map_or(0, |peer| peer.clock)
    }

    pub fn stamp(&self, name: &str) -> Option<Stamp> {
        self.by_name.get(name)?.stamp
    }

    /// Notes which open of a disk has sent a message, and compares it with the latest one before.
    pub fn note_opens(&mut self, disk: DiskId, opens: u64, now: u64) -> Ordering {
        let latest = self.opens.entry(disk).or_default();
        let ordering = opens.cmp(&latest.0);
        *latest = (opens, now).max(*latest);
        ordering
    }

    /// Forgets a disk's highest open if a lower one has echoed a tick from after its last message.
    /// Only a disk that was rolled back can do that, and the lower open is then its latest.
    ///
    /// C is rolled back from its seventh open to its second, and a late message from the seventh arrives.
    /// If that stayed the latest, the leader would ignore C for as long as it leads.
    pub fn forget_outlived_open(&mut self, disk: DiskId, opens: u64, echoed: u64) {
        mutant!(KeepOutlivedOpen => return);
        if self.opens.get(&disk).is_some_and(|&(highest, at)| opens < highest && at < echoed) {
            self.opens.remove(&disk);
        }
    }

    pub fn note_heard(&mut self, member: DiskId, at: u64) {
        let latest = self.heard_at.entry(member).or_default();
        *latest = at.max(*latest);
    }

    /// That member's log has [forked](crate::safety::fork) from ours.
    pub fn note_fork(&mut self, name: &Name, now: u64) {
        self.forks.insert(name.clone(), now);
    }

    /// The members whose logs have lately been seen to fork from ours.
    pub fn forked(&self, now: u64) -> impl Iterator<Item = &Name> {
        self.forks.iter().filter(move |(_, at)| now <= *at + ANSWER_TICKS_MAX).map(|(name, _)| name)
    }

    pub fn note_clock(&mut self, now: u64) {
        self.started_at.get_or_insert(now);
    }

    pub fn started_at(&self) -> Option<u64> {
        self.started_at
    }

    /// A member's silence is counted from the start of this process at the earliest. Until that has
    /// heard a majority, it takes no part anyway.
    pub fn heard_at(&self, member: DiskId) -> u64 {
        self.heard_at.get(&member).copied().max(self.started_at).unwrap_or_default()
    }

    pub fn opens(&self, disk: DiskId) -> Option<u64> {
        self.opens.get(&disk).map(|(opens, _)| *opens)
    }

    /// Keeps a status that echoes our tick `echoed`, unless a later one overtook it. Returns
    /// whether it is the first answer from that process.
    pub fn note_answer(&mut self, name: &Name, echoed: u64, status: Box<PeerStatus>) -> bool {
        let Peer { answer, first_end, .. } = self.by_name.entry(name.clone()).or_default();
        let (is_first, is_overtaken) = match answer {
            Some((_, kept)) if kept.stamp.process == status.stamp.process => {
                (false, status.stamp.tick < kept.stamp.tick)
            }
            Some((kept_echoed, _)) => (true, echoed < *kept_echoed),
            None => (true, false),
        };
        if !is_overtaken {
            let disk = status.stamp.disk;
            if first_end.is_none_or(|(known, _)| known != disk) {
                *first_end = status.sample_at(status.last).map(|end| (disk, end));
            }
            *answer = Some((echoed, status));
        }
        is_first && !is_overtaken
    }

    /// Where a member's log ended when it first answered this process.
    pub fn first_end(&self, member: &Member) -> Option<Sample> {
        let (disk, end) = self.by_name.get(&member.name)?.first_end?;
        (disk == member.disk).then_some(end)
    }

    /// The status of whichever disk answers at this name's address now.
    pub fn occupant(&self, name: &str, now: u64) -> Option<&PeerStatus> {
        let (echoed, status) = self.by_name.get(name)?.answer.as_ref()?;
        (now <= echoed + ANSWER_TICKS_MAX).then_some(status)
    }

    /// Whether the latest status from this name was written after it had seen our tick `since`.
    pub fn has_echoed(&self, name: &str, since: u64) -> bool {
        let answer = self.by_name.get(name).and_then(|peer| peer.answer.as_ref());
        answer.is_some_and(|(echoed, _)| *echoed >= since)
    }

    pub fn occupants(&self, now: u64) -> impl Iterator<Item = (&Name, &PeerStatus)> {
        self.by_name.keys().filter_map(move |name| Some((name, self.occupant(name, now)?)))
    }

    /// The member's status, if its own disk answers now and has not halted.
    pub fn present(&self, member: &Member, now: u64) -> Option<&PeerStatus> {
        self.occupant(&member.name, now).and(self.latest(member))
    }

    /// The member's latest status, however old, unless it has halted.
    pub fn latest(&self, member: &Member) -> Option<&PeerStatus> {
        let (_, status) = self.by_name.get(&member.name)?.answer.as_ref()?;
        (status.stamp.disk == member.disk && !status.has_halted).then_some(status)
    }

    /// The last status from each name, whoever sent it.
    pub fn last_statuses(&self) -> impl Iterator<Item = &PeerStatus> {
        self.by_name.values().filter_map(|peer| peer.answer.as_ref()).map(|(_, status)| &**status)
    }

    /// A member's disk is *gone* if its address answers with another disk's id.
    pub fn is_gone(&self, member: &Member, now: u64) -> bool {
        self.occupant(&member.name, now).is_some_and(|status| status.stamp.disk != member.disk)
    }
}

#[cfg(test)]
mod tests {
    use tidemark_log::Mode;

    use super::*;
    use crate::testing::{context, disk, hear};

    #[test]
    fn a_disk_is_gone_only_while_another_answers_in_its_place() {
        let mut cx = context(Mode::Strict, 3);
        let member = cx.membership().members[1].clone();
        assert!(!cx.peers.is_gone(&member, 0));
        hear(&mut cx, 1, |status| status.stamp.disk = disk(9));
        assert!(cx.peers.is_gone(&member, ANSWER_TICKS_MAX));
        assert!(!cx.peers.is_gone(&member, ANSWER_TICKS_MAX + 1));
    }

    #[test]
    fn a_lower_open_is_the_latest_only_once_it_has_outlived_the_higher() {
        let mut peers = Peers::default();
        peers.note_opens(disk(1), 7, 10);
        peers.forget_outlived_open(disk(1), 2, 10);
        assert_eq!(peers.note_opens(disk(1), 2, 12), Ordering::Less);
        peers.forget_outlived_open(disk(1), 2, 11);
        assert_eq!(peers.note_opens(disk(1), 2, 12), Ordering::Greater);
    }

    #[test]
    fn an_earlier_open_is_recognised_after_a_later_one() {
        let mut peers = Peers::default();
        let orderings = [3, 3, 2, 3].map(|opens| peers.note_opens(disk(1), opens, 0));
        assert_eq!(
            orderings,
            [Ordering::Greater, Ordering::Equal, Ordering::Less, Ordering::Equal]
        );
    }
}
