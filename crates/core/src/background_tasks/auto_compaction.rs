//! etcd's periodic auto-compaction: gives up the history that is older than a retention time.

use std::collections::VecDeque;

use tidemark_etcd::pb::CompactionRequest;
use tidemark_kv::{Command, Request, revision};
use tidemark_log::Index;

use super::schedule::{BackgroundTask, Moment};
use crate::call::Answer;

/// How often the revision is noted within one retention time, and so how often history is compacted.
const NOTES_PER_RETENTION: u64 = 10;

/// The background task behind `--auto-compaction-retention`.
pub struct AutoCompaction {
    retention_ticks: u64,
    /// What was committed at some ticks within the retention time, oldest first.
    notes: VecDeque<Moment>,
    /// The revision of the last note that has grown old, until a compaction at it has been tried.
    due: Option<Index>,
    /// The revision in the request that is under way.
    asked: Index,
    /// The revision of this background task's last compaction, and the later entries that the background task has made itself.
    compacted: Index,
    own_entries: Vec<Index>,
}

impl AutoCompaction {
    /// Keeps every revision that was the current one within the last `retention_ticks`.
    pub fn new(retention_ticks: u64) -> Self {
        Self {
            retention_ticks,
            notes: VecDeque::new(),
            due: None,
            asked: Index(0),
            compacted: Index(0),
            own_entries: Vec::new(),
        }
    }

    /// A compaction is an entry too. If those counted, an idle cluster would go on compacting for ever.
    fn has_others_entries_through(&self, index: Index) -> bool {
        let own = self.own_entries.iter().filter(|it| **it <= index).count();
        index > self.compacted + own as u64
    }
}

impl BackgroundTask for AutoCompaction {
    fn observe(&mut self, moment: Moment) {
        while let Some(old) =
            self.notes.pop_front_if(|it| moment.now - it.now >= self.retention_ticks)
        {
            self.due = Some(old.committed);
        }
        let interval = self.retention_ticks / NOTES_PER_RETENTION;
        if self.notes.back().is_none_or(|last| moment.now - last.now >= interval) {
            self.notes.push_back(moment);
        }
    }

    fn poll(&mut self) -> Option<Request> {
        self.asked = self.due.take().filter(|due| self.has_others_entries_through(*due))?;
        let request = CompactionRequest { revision: revision(self.asked), physical: false };
        Some(Request::Command(Command::Compact(request)))
    }

    /// A request that fails is not repeated, since the next note covers it.
    fn handle_answer(&mut self, _: &Request, answer: Answer) {
        let Some(entry) = answer.ok().and_then(|reply| reply.revision()) else { return };
        self.compacted = self.asked;
        self.own_entries.retain(|it| *it > self.compacted);
        self.own_entries.push(entry);
    }
}

#[cfg(test)]
mod tests {
    use tidemark_kv::EncodedResponse;

    use super::*;
    use crate::call::Reply;
    use crate::failure::Failure;

    /// A client writes at each of the first 300 ticks, and the retention is 100 ticks. Returns the tick
    /// and the revision of each compaction, and the revision at each tick.
    fn run(fails_until: u64) -> (Vec<(u64, u64)>, Vec<u64>) {
        let (mut background_task, mut committed) = (AutoCompaction::new(100), Index(0));
        let (mut compactions, mut revisions) = (Vec::new(), Vec::new());
        for now in 0..2000 {
            committed = committed + u64::from(now < 300);
            revisions.push(committed.0);
            background_task.observe(Moment { now, committed, leading: None });
            let Some(ref asked @ Request::Command(Command::Compact(request))) =
                background_task.poll()
            else {
                continue;
            };
            if now < fails_until {
                background_task.handle_answer(asked, Err(Failure::Overloaded));
                continue;
            }
            committed = committed + 1;
            compactions.push((now, request.revision.cast_unsigned()));
            let reply = EncodedResponse { revision: revision(committed), body: Vec::new() };
            background_task.handle_answer(asked, Ok(Reply::from(reply)));
        }
        (compactions, revisions)
    }

    #[test]
    fn it_compacts_what_is_one_retention_old_and_rests_once_the_clients_do() {
        let (compactions, revisions) = run(0);
        let expected = (100..=400).step_by(10).map(|now| (now, revisions[now as usize - 100]));
        assert_eq!(compactions, expected.collect::<Vec<_>>());
    }

    #[test]
    fn a_compaction_that_failed_is_made_up_for() {
        assert_eq!(run(1000).0, [(1000, 300)]);
    }
}
