//! What this node has heard from each address.

use std::collections::BTreeMap;

use crate::config::{ELECTION_TICKS, REPORT_TICKS};
use crate::report::{Report, Stamp};
use crate::{Member, Name};

/// An echo older than this shows nothing about who is at an address now.
const ANSWER_TICKS_MAX: u64 = ELECTION_TICKS + 2 * REPORT_TICKS;

#[derive(Default)]
struct Peer {
    /// From the last report that claimed this name, whoever sent it.
    stamp: Option<Stamp>,
    /// The latest report that echoed this process, with the tick that it echoed.
    answer: Option<(u64, Box<Report>)>,
}

/// The latest report from each name.
#[derive(Default)]
pub(crate) struct Peers {
    by_name: BTreeMap<Name, Peer>,
}

impl Peers {
    /// Notes a stamp to echo, and returns whether it is from a process that is new to us.
    pub fn note_stamp(&mut self, name: &Name, stamp: Stamp) -> bool {
        let previous = self.by_name.entry(name.clone()).or_default().stamp.replace(stamp);
        previous.is_none_or(|previous| previous.boot != stamp.boot)
    }

    pub fn stamp(&self, name: &str) -> Option<Stamp> {
        self.by_name.get(name)?.stamp
    }

    /// Keeps a report that echoes our tick `echoed`, unless a later one overtook it. Returns
    /// whether it is the first answer from that process.
    pub fn note_answer(&mut self, name: &Name, echoed: u64, report: Box<Report>) -> bool {
        let answer = &mut self.by_name.entry(name.clone()).or_default().answer;
        let (first, overtaken) = match answer {
            Some((_, kept)) if kept.stamp.boot == report.stamp.boot => {
                (false, report.stamp.tick < kept.stamp.tick)
            }
            Some((kept_echoed, _)) => (true, echoed < *kept_echoed),
            None => (true, false),
        };
        if !overtaken {
            *answer = Some((echoed, report));
        }
        first && !overtaken
    }

    /// The report of whoever answers at this name's address now.
    pub fn occupant(&self, name: &str, now: u64) -> Option<&Report> {
        let (echoed, report) = self.by_name.get(name)?.answer.as_ref()?;
        (now <= echoed + ANSWER_TICKS_MAX).then_some(report)
    }

    /// Whether the latest report from this name was written after it had seen our tick `since`.
    pub fn has_echoed(&self, name: &str, since: u64) -> bool {
        let answer = self.by_name.get(name).and_then(|peer| peer.answer.as_ref());
        answer.is_some_and(|(echoed, _)| *echoed >= since)
    }

    pub fn occupants(&self, now: u64) -> impl Iterator<Item = (&Name, &Report)> {
        self.by_name.keys().filter_map(move |name| Some((name, self.occupant(name, now)?)))
    }

    /// The member's report, if it answers now.
    pub fn present(&self, member: &Member, now: u64) -> Option<&Report> {
        self.occupant(&member.name, now).filter(|report| report.stamp.disk == member.disk)
    }

    /// The member's latest report, however old.
    pub fn latest(&self, member: &Member) -> Option<&Report> {
        let (_, report) = self.by_name.get(&member.name)?.answer.as_ref()?;
        (report.stamp.disk == member.disk).then_some(report)
    }

    /// Whether the member's address answers with another disk's id. Silence never counts.
    pub fn is_gone(&self, member: &Member, now: u64) -> bool {
        self.occupant(&member.name, now).is_some_and(|report| report.stamp.disk != member.disk)
    }
}
