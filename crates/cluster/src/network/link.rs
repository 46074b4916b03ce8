//! The arithmetic of a link: when bytes that were sent at one time arrive. It does no I/O.

use std::time::{Duration, Instant};

use super::BitRate;

/// The payload of one TCP packet on Ethernet.
pub(super) const PACKET_BYTES: usize = 1448;

/// How one direction of a link treats the bytes on it.
#[derive(Clone, Copy, Debug, Default)]
pub struct LinkConditions {
    /// The time that every byte takes to cross.
    pub delay: Duration,
    /// A random time of up to this much is added to the delay. Bytes never overtake each other.
    pub jitter: Duration,
    /// The bandwidth, which all connections on the link share.
    pub rate: Option<BitRate>,
    /// The probability that a packet is lost.
    pub loss_probability: f64,
    /// How much later a lost packet arrives. All that follows on its connection waits for it.
    pub stall_after_loss: Duration,
    /// While this is set, a connection stalls at its first full-sized packet, as it does on a path
    /// with a wrong MTU. Connections that carry only small messages go on.
    pub drops_large_packets: bool,
    /// While this is set, every connection stalls.
    pub is_cut: bool,
}

impl LinkConditions {
    /// Draws the time that this many bytes take to cross, once they have been transmitted.
    pub(super) fn draw_transit_time(&self, bytes: usize, rng: &mut fastrand::Rng) -> Duration {
        let packets = bytes.div_ceil(PACKET_BYTES) as f64;
        let all_arrive = rng.f64() < (1.0 - self.loss_probability).powf(packets);
        let stall = if all_arrive { Duration::ZERO } else { self.stall_after_loss };
        self.delay + self.jitter.mul_f64(rng.f64()) + stall
    }
}

/// Puts bytes on a wire one after another, so that they queue when they come too fast.
#[derive(Default)]
pub(super) struct Transmitter {
    busy_until: Option<Instant>,
}

impl Transmitter {
    /// Queues bytes that were offered at `offered`, and returns when the last of them has left.
    pub(super) fn transmit(
        &mut self,
        offered: Instant,
        bytes: usize,
        rate: Option<BitRate>,
    ) -> Instant {
        let Some(rate) = rate else { return offered };
        let start = self.busy_until.map_or(offered, |busy_until| busy_until.max(offered));
        *self.busy_until.insert(start + rate.time_to_send(bytes))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MS: Duration = Duration::from_millis(1);

    #[test]
    fn bytes_queue_behind_earlier_ones_and_idle_time_is_not_saved_up() {
        let (mut wire, start) = (Transmitter::default(), Instant::now());
        let one_kilobyte_a_ms = Some(BitRate::megabits(8.0));
        assert_eq!(wire.transmit(start, 1000, one_kilobyte_a_ms), start + MS);
        assert_eq!(wire.transmit(start, 2000, one_kilobyte_a_ms), start + 3 * MS);
        assert_eq!(wire.transmit(start + 50 * MS, 1000, one_kilobyte_a_ms), start + 51 * MS);
        assert_eq!(wire.transmit(start + 50 * MS, 1000, None), start + 50 * MS);
    }

    #[test]
    fn a_message_of_many_packets_is_more_likely_to_stall() {
        let link = LinkConditions {
            delay: MS,
            jitter: MS,
            loss_probability: 0.01,
            stall_after_loss: 10 * MS,
            ..LinkConditions::default()
        };
        let mut rng = fastrand::Rng::with_seed(1);
        for (packets, expected) in [(1, 100), (10, 956)] {
            let draw = |_| link.draw_transit_time(packets * PACKET_BYTES, &mut rng);
            let (stalled, prompt): (Vec<_>, Vec<_>) =
                (0..10_000).map(draw).partition(|time| *time >= 11 * MS);
            assert!(stalled.len().abs_diff(expected) < expected / 4, "{}", stalled.len());
            assert!(prompt.iter().all(|time| (MS..=2 * MS).contains(time)));
        }
    }
}
