//! Times the stages that begin and end on the driver's thread.
//!
//! Entries are timed a batch at a time, and messages one at a time out of however many there are,
//! so the cost does not grow with the load.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_core::PeerMessage;
use tidemark_log::{Index, Ticket};

use crate::observe::metrics::{Metrics, Stage};
use crate::workers::throttle::IoThrottle;

/// Batches beyond this, during a stall, go untimed.
const TIMED_MAX: usize = 1024;
/// A timed message with no answer after this long is forgotten.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);

pub(crate) struct StageTimer {
    metrics: Arc<Metrics>,
    throttle: Arc<IoThrottle>,
    appends: VecDeque<(Ticket, Instant)>,
    proposals: VecDeque<(Index, Instant)>,
    applies: VecDeque<(Index, Instant)>,
    forward: Option<(u64, Instant)>,
    question: Option<(u64, Instant)>,
}

fn start<K>(timed: &mut VecDeque<(K, Instant)>, key: K, now: Instant) {
    if timed.len() < TIMED_MAX {
        timed.push_back((key, now));
    }
}

fn stop<K: Ord>(
    timed: &mut VecDeque<(K, Instant)>,
    reached: &K,
    now: Instant,
    record: impl Fn(Duration),
) {
    while let Some((_, began)) = timed.pop_front_if(|(key, _)| *key <= *reached) {
        record(now - began);
    }
}

impl StageTimer {
    pub fn new(metrics: Arc<Metrics>, throttle: Arc<IoThrottle>) -> Self {
        let (appends, proposals, applies, forward, question) = Default::default();
        Self { metrics, throttle, appends, proposals, applies, forward, question }
    }

    /// `proposed` is the last index, if this node leads.
    pub fn appending(&mut self, ticket: Ticket, proposed: Option<Index>, now: Instant) {
        start(&mut self.appends, ticket, now);
        match proposed {
            Some(index) => start(&mut self.proposals, index, now),
            None => self.proposals.clear(),
        }
    }

    /// The log holds the entries as the tier requires.
    pub fn appended(&mut self, ticket: Ticket, now: Instant) {
        stop(&mut self.appends, &ticket, now, |took| {
            self.metrics.stage(Stage::Append, took);
            self.throttle.observe(took);
        });
    }

    pub fn committed(&mut self, index: Index, now: Instant) {
        start(&mut self.applies, index, now);
        stop(&mut self.proposals, &index, now, |took| {
            self.metrics.stage(Stage::Commit, took);
            self.throttle.observe(took);
        });
    }

    pub fn applied(&mut self, index: Index, now: Instant) {
        stop(&mut self.applies, &index, now, |took| self.metrics.stage(Stage::Apply, took));
    }

    pub fn sent(&mut self, message: &PeerMessage, now: Instant) {
        let (timed, id) = match *message {
            PeerMessage::Forward { id, .. } => (&mut self.forward, id),
            PeerMessage::ReadIndexRequest { id, .. } => (&mut self.question, id),
            _ => return,
        };
        if timed.is_none_or(|(_, began)| now - began > ANSWER_WAIT_MAX) {
            *timed = Some((id, now));
        }
    }

    pub fn received(&mut self, message: &PeerMessage, now: Instant) {
        let (timed, id, stage) = match *message {
            PeerMessage::Answer { id, .. } => (&mut self.forward, id, Stage::Forward),
            PeerMessage::ReadIndexResponse { id, .. } => (&mut self.question, id, Stage::ReadIndex),
            _ => return,
        };
        if let Some((_, began)) = timed.take_if(|(timed, _)| *timed == id) {
            self.metrics.stage(stage, now - began);
        }
    }
}
