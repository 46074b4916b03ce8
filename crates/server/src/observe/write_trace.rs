//! Logs each step that a sample of the writes takes through this node, for `--trace-writes`.
//!
//! A write is sampled if the index of its entry is a multiple of the flag's value. So every node
//! picks the same writes without being told, and no message carries anything extra.
//! `scripts/merge-traces` joins the nodes' logs by that index.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU64;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use tidemark_core::{Answer, Operation, Output, PeerMessage};
use tidemark_log::{Index, Notice, Op, Ticket};
use tidemark_replica::{Name, Pledge};

/// A node that catches up passes many sampled indexes at once. Only the last few are logged.
const SAMPLES_PER_STEP_MAX: usize = 16;
/// The most forwarded calls, and the most appends, whose start is remembered.
const OPEN_MAX: usize = 16 << 10;

/// Is shown the core's inputs and outputs, and logs those that concern a sampled write.
pub(crate) struct WriteTrace {
    sampler: Sampler,
    /// The last index of each append that the log has yet to sync.
    appends: VecDeque<(Ticket, Index)>,
    /// When each forwarded write that has no answer yet was sent to that peer, or came from it.
    forwards: BTreeMap<(Name, u64), Instant>,
}

impl WriteTrace {
    /// Traces one entry in `period`.
    pub fn new(period: NonZeroU64) -> Self {
        Self { sampler: Sampler::new(period), appends: VecDeque::new(), forwards: BTreeMap::new() }
    }

    pub fn note_message(&mut self, from: &Name, message: &PeerMessage) {
        let steps = ["append_received", "ack_received", "forward_sent", "answer_received"];
        self.note_peer_message(from, message, steps);
    }

    pub fn note_notice(&mut self, notice: &Notice) {
        let (step, ticket) = match *notice {
            Notice::Written { ticket } => ("written", ticket),
            Notice::Durable { ticket } => ("synced", ticket),
            _ => return,
        };
        let done = self.appends.partition_point(|(append, _)| *append <= ticket);
        if let Some(&(_, last)) = self.appends.range(..done).next_back() {
            self.reach(step, None, last);
        }
        if step == "synced" {
            self.appends.drain(..done);
        }
    }

    /// `admitted` is when the call arrived, if it is a client's write.
    pub fn note_answer(&mut self, admitted: Option<Instant>, answer: &Answer) {
        if let (Some(admitted), Some(index)) = (admitted, self.sampled_revision(answer)) {
            log_step(index, "admitted", None, admitted);
            log_step(index, "answered", None, Instant::now());
        }
    }

    pub fn note_output(&mut self, output: &Output) {
        match output {
            Output::Send(to, message) => {
                let steps = ["append_sent", "ack_sent", "forward_received", "answer_sent"];
                self.note_peer_message(to, message, steps);
            }
            Output::Log { op: Op::Append(entries), ticket } => {
                let Some(last) = entries.last() else { return };
                if self.appends.len() < OPEN_MAX {
                    self.appends.push_back((*ticket, last.index));
                }
                self.reach("submitted", None, last.index);
            }
            _ => {}
        }
    }

    pub fn note_committed(&mut self, index: Index) {
        self.reach("committed", None, index);
    }

    /// The index of a forwarded write is known only from its answer, so both are logged then.
    fn note_peer_message(&mut self, peer: &Name, message: &PeerMessage, steps: [&'static str; 4]) {
        let [append_step, ack_step, forward_step, answer_step] = steps;
        match message {
            PeerMessage::Replica(message) => {
                if let Some(last) = message.last_entry() {
                    self.reach(append_step, Some(peer), last);
                }
                if let Pledge::Entries(_, last) = message.pledge() {
                    self.reach(ack_step, Some(peer), last.index);
                }
            }
            PeerMessage::Forward { id, operation, .. } if !operation.is_read() => {
                if self.forwards.len() >= OPEN_MAX {
                    self.forwards.clear();
                }
                let count = if let Operation::Records(it) = operation { it.count() } else { 1 };
                let now = Instant::now();
                self.forwards.extend((*id..).take(count).map(|id| ((peer.clone(), id), now)));
            }
            PeerMessage::Answer { id, answer, .. } => {
                let index = self.sampled_revision(answer);
                self.note_peer_answer(peer, *id, index, [forward_step, answer_step]);
            }
            PeerMessage::Written { replies, .. } => {
                for (id, reply) in replies.iter() {
                    let index = Some(Index(reply.revision.cast_unsigned()));
                    let index = index.filter(|index| self.sampler.includes(*index));
                    self.note_peer_answer(peer, id, index, [forward_step, answer_step]);
                }
            }
            _ => {}
        }
    }

    fn note_peer_answer(&mut self, peer: &Name, id: u64, sampled: Option<Index>, steps: [&str; 2]) {
        if let (Some(began), Some(index)) = (self.forwards.remove(&(peer.clone(), id)), sampled) {
            log_step(index, steps[0], Some(peer), began);
            log_step(index, steps[1], Some(peer), Instant::now());
        }
    }

    /// Logs `step` for the sampled entries up to `last` that have not taken it before.
    fn reach(&mut self, step: &'static str, peer: Option<&Name>, last: Index) {
        for index in self.sampler.advance(step, peer, last) {
            log_step(index, step, peer, Instant::now());
        }
    }

    /// The revision of a write is the index of its entry.
    fn sampled_revision(&self, answer: &Answer) -> Option<Index> {
        answer.as_ref().ok()?.revision().filter(|index| self.sampler.includes(*index))
    }
}

fn log_step(index: Index, step: &str, peer: Option<&Name>, at: Instant) {
    let since_epoch = (SystemTime::now() - at.elapsed()).duration_since(UNIX_EPOCH);
    let micros = since_epoch.unwrap_or_default().as_micros();
    let peer = peer.map_or("-", |name| name);
    tracing::info!("write trace: {index} {step} {peer} {micros}");
}

/// Picks the sampled indexes out of positions that advance by whole batches.
struct Sampler {
    period: NonZeroU64,
    /// For each step and peer, how many periods have been passed.
    passed: BTreeMap<(&'static str, Option<Name>), u64>,
}

impl Sampler {
    fn new(period: NonZeroU64) -> Self {
        Self { period, passed: BTreeMap::new() }
    }

    fn includes(&self, index: Index) -> bool {
        index.0 % self.period == 0
    }

    /// The sampled indexes up to `last` that this step has not reached before, newest first.
    fn advance(
        &mut self,
        step: &'static str,
        peer: Option<&Name>,
        last: Index,
    ) -> impl Iterator<Item = Index> + use<> {
        let (period, now) = (self.period.get(), last.0 / self.period);
        let passed = self.passed.entry((step, peer.cloned())).or_default();
        let before = std::mem::replace(passed, now.max(*passed));
        (before + 1..=now).rev().take(SAMPLES_PER_STEP_MAX).map(move |count| Index(count * period))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_sampled_index_takes_each_step_once_for_each_peer() {
        let mut sampler = Sampler::new(NonZeroU64::new(10).unwrap());
        let mut send = |peer: &str, last| -> Vec<u64> {
            sampler
                .advance("sent", Some(&peer.parse().unwrap()), Index(last))
                .map(|it| it.0)
                .collect()
        };
        assert_eq!(send("a", 9), [0; 0]);
        assert_eq!(send("a", 30), [30, 20, 10]);
        assert_eq!(send("a", 25), [0; 0]);
        assert_eq!(send("a", 41), [40]);
        assert_eq!(send("b", 12), [10]);
        assert_eq!(send("b", 1_000_000).len(), SAMPLES_PER_STEP_MAX);
    }
}
