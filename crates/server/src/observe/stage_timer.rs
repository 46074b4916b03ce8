//! Times the stages of a request that begin and end on the driver's thread, for the metrics.
//!
//! Entries are timed by the batch, and only one message of each kind is timed at once. The cost of
//! timing therefore does not grow with the load.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tidemark_core::{PeerMessage, PingMessage};
use tidemark_log::{Index, Ticket};
use tidemark_replica::Name;

use crate::observe::metrics::{Metrics, Stage};
use crate::pending::Pending;

/// A timed message that has had no answer for this long is taken to be lost.
const ANSWER_WAIT_MAX: Duration = Duration::from_secs(1);

/// Is told when each stage begins and ends, and records the difference in [`Metrics`].
pub(crate) struct StageTimer {
    metrics: Arc<Metrics>,
    appends: Pending<Ticket>,
    proposals: Pending<Index>,
    applies: Pending<Index>,
    /// The id of the forwarded call that is being timed, and when it was sent.
    forward: Option<(u64, Instant)>,
    /// The same for a request for the read index.
    read_index: Option<(u64, Instant)>,
    /// The moment from which the times in pings count. It is `None` after a padded ping, which measures bandwidth.
    ping_epoch: Option<Instant>,
}

impl StageTimer {
    pub fn new(metrics: Arc<Metrics>) -> Self {
        Self {
            metrics,
            appends: Pending::default(),
            proposals: Pending::default(),
            applies: Pending::default(),
            forward: None,
            read_index: None,
            ping_epoch: None,
        }
    }

    /// Entries were submitted to the log. On the leader, `proposed` is the index of the last one.
    pub fn appending(&mut self, ticket: Ticket, proposed: Option<Index>, now: Instant) {
        self.appends.start(ticket, now);
        match proposed {
            Some(index) => self.proposals.start(index, now),
            None => self.proposals.clear(),
        }
    }

    /// The log has stored the entries up to `ticket` as the durability mode requires.
    pub fn appended(&mut self, ticket: Ticket, now: Instant) {
        self.appends.complete(ticket, now, |took| self.metrics.stage(Stage::Append, took));
    }

    pub fn committed(&mut self, index: Index, now: Instant) {
        self.proposals.complete(index, now, |took| self.metrics.stage(Stage::Commit, took));
    }

    pub fn applying(&mut self, index: Index, now: Instant) {
        self.applies.start(index, now);
    }

    pub fn applied(&mut self, index: Index, now: Instant) {
        self.applies.complete(index, now, |took| self.metrics.stage(Stage::Apply, took));
    }

    pub fn sent(&mut self, message: &PeerMessage, now: Instant) {
        let (timed, id) = match *message {
            PeerMessage::Forward { id, .. } => (&mut self.forward, id),
            PeerMessage::ReadIndexRequest { id, .. } => (&mut self.read_index, id),
            PeerMessage::Ping(PingMessage::Ping { sent, padding }) => {
                self.ping_epoch = now.checked_sub(sent).filter(|_| padding == 0);
                return;
            }
            _ => return,
        };
        if timed.is_none_or(|(_, began)| now - began > ANSWER_WAIT_MAX) {
            *timed = Some((id, now));
        }
    }

    pub fn received(&mut self, from: &Name, message: &PeerMessage, now: Instant) {
        let (timed, id, stage) = match *message {
            PeerMessage::Answer { id, .. } => (&mut self.forward, id, Stage::Forward),
            PeerMessage::NotLeader { id } => {
                // No answer will come, so the next call is timed instead.
                self.forward.take_if(|(timed, _)| *timed == id);
                return;
            }
            PeerMessage::Written { ref replies, .. }
            | PeerMessage::EarlyAnswers { ref replies, .. } => {
                let is_timed = |id: &u64| replies.iter().any(|(answered, _)| answered == *id);
                let Some(id) = self.forward.map(|(id, _)| id).filter(is_timed) else { return };
                (&mut self.forward, id, Stage::Forward)
            }
            PeerMessage::Refused { ref refusals, .. } => {
                let is_timed = |id: &u64| refusals.iter().any(|(refused, _)| refused == id);
                let Some(id) = self.forward.map(|(id, _)| id).filter(is_timed) else { return };
                (&mut self.forward, id, Stage::Forward)
            }
            PeerMessage::Ping(PingMessage::Pong { sent }) => {
                if let Some(epoch) = self.ping_epoch {
                    self.metrics.round_trip(from, (now - epoch).saturating_sub(sent));
                }
                return;
            }
            PeerMessage::ReadIndexResponse { id, .. } => {
                (&mut self.read_index, id, Stage::ReadIndex)
            }
            _ => return,
        };
        if let Some((_, began)) = timed.take_if(|(timed, _)| *timed == id) {
            self.metrics.stage(stage, now - began);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_call_that_the_leader_returns_is_timed_no_longer() {
        let metrics = Arc::new(Metrics::new(std::sync::Weak::new(), Duration::ZERO));
        let now = Instant::now();
        let mut timer = StageTimer { forward: Some((7, now)), ..StageTimer::new(metrics) };
        timer.received(&"n1".into(), &PeerMessage::NotLeader { id: 6 }, now);
        assert!(timer.forward.is_some());
        timer.received(&"n1".into(), &PeerMessage::NotLeader { id: 7 }, now);
        assert!(timer.forward.is_none());
    }
}
