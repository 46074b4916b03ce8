//! Lets small messages that can [wait a moment](PeerMessage::patience) piggyback on the next message to their peer.
//!
//! A write to a socket costs both ends about 10 µs, whatever its size, and a busy node writes to each peer
//! thousands of times a second anyway. See journal/decisions/145-read-checks-ride.md.

use std::time::{Duration, Instant};

use tidemark_core::PeerMessage;

/// A message waits only on a link that has carried one without patience within this time.
const TRAFFIC_GAP_MAX: Duration = Duration::from_millis(2);
/// They take the bulk connection only if they would be behind at most so many bytes there.
const BULK_BYTES_MAX: usize = 64 << 10;

/// The messages that wait for one peer.
#[derive(Default)]
pub(super) struct Piggybacked {
    messages: Vec<PeerMessage>,
    /// When the first of them must leave.
    due: Option<Instant>,
    /// Until when another message is expected soon.
    busy_until: Option<Instant>,
}

impl Piggybacked {
    /// Keeps a message that can wait, and returns any other.
    pub fn offer(&mut self, message: PeerMessage, now: Instant) -> Option<PeerMessage> {
        let Some(patience) = message.patience() else {
            if !message.is_read_check() {
                self.busy_until = Some(now + TRAFFIC_GAP_MAX);
            }
            return Some(message);
        };
        let due = if Some(now) < self.busy_until { now + patience } else { now };
        self.due = Some(self.due.map_or(due, |earlier| earlier.min(due)));
        self.messages.push(message);
        None
    }

    pub fn due(&self) -> Option<Instant> {
        self.due
    }

    /// Takes them all, to leave with the messages of this `round`. Says for each whether it takes the bulk
    /// connection, whose queue holds `queued_bytes`.
    pub fn take(
        &mut self,
        round: &[PeerMessage],
        queued_bytes: usize,
    ) -> impl Iterator<Item = (bool, PeerMessage)> + use<'_> {
        let is_bulk = self.due.take().is_some()
            && !round.is_empty()
            && round.iter().all(PeerMessage::is_bulk)
            && queued_bytes + round.iter().map(PeerMessage::weight).sum::<usize>()
                <= BULK_BYTES_MAX;
        self.messages.drain(..).map(move |message| (is_bulk, message))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PATIENT: PeerMessage = PeerMessage::ReadIndexResponse { id: 1, read_index: None };
    const BULK: PeerMessage = PeerMessage::Cancel { id: 2 };
    const CONTROL: PeerMessage = PeerMessage::NotLeader { id: 3 };

    #[test]
    fn a_message_waits_only_on_a_busy_link_and_no_longer_for_those_that_follow() {
        let (mut piggybacked, now) = (Piggybacked::default(), Instant::now());
        assert!(piggybacked.offer(PATIENT, now).is_none());
        assert_eq!((piggybacked.due(), piggybacked.take(&[], 0).count()), (Some(now), 1));
        assert!(piggybacked.offer(BULK, now).is_some() && piggybacked.due().is_none());
        piggybacked.offer(PATIENT, now);
        piggybacked.offer(PATIENT, now + Duration::from_micros(10));
        assert_eq!(piggybacked.due(), PATIENT.patience().map(|it| now + it));
    }

    #[test]
    fn piggybacked_take_a_connection_that_is_written_anyway_unless_it_has_a_backlog() {
        let is_bulk = |round: &[PeerMessage], queued_bytes| {
            let mut piggybacked = Piggybacked::default();
            piggybacked.offer(PATIENT, Instant::now());
            piggybacked.take(round, queued_bytes).next().unwrap().0
        };
        assert!(is_bulk(&[BULK], 0));
        assert!(
            !is_bulk(&[BULK], BULK_BYTES_MAX) && !is_bulk(&[BULK, CONTROL], 0) && !is_bulk(&[], 0)
        );
    }
}
