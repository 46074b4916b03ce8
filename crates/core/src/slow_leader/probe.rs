//! On a follower: finds out whether large packets reach the leader.
//!
//! A path with a wrong MTU loses only those. Forwarded writes then time their connections out, while pings and
//! acknowledgements pass on each new one. So a leader that keeps losing a connection asks all its followers for a
//! *probe*, which is a large ping. A follower whose probes keep being lost stops answering the leader's pings. If most
//! do, the leader gives way like any other whose writes time out.
//!
//! A lost probe ends its connection, which stalls the follower's short writes, and makes the leader ask for more. So a
//! follower that knows its answer rests, and meanwhile holds back its answers only while the leader goes on asking.

use std::time::Duration;

use crate::pace::WINDOW;
use crate::ping_message::PingMessage;

/// A probe has this in place of a time, which tells its answer from those of a trial.
pub(super) const PROBE_MARK: Duration = Duration::ZERO;
/// This is more than a jumbo frame.
const PROBE_BYTES: usize = 16 << 10;
/// Any broken connection may lose one. A probe that is only late never counts, since overload delays it too.
const LOSSES_MAX: u32 = 1;
/// The pause between probes, once they are known to be lost.
const REST_TIME: Duration = Duration::from_mins(1);
/// A leader that has not asked for so long has no trouble.
const ASKED_LATELY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct Probes {
    /// When the last one was sent on the present connection.
    sent_at: Option<Duration>,
    /// The same on any connection.
    last_sent_at: Duration,
    asked_at: Duration,
    is_awaited: bool,
    /// How many connections in a row have ended with one unanswered.
    losses: u32,
}

impl Probes {
    /// The probe to send now, if any. Once one has been lost, they go on whether or not the leader `asks`.
    pub fn next(&mut self, asks: bool, now: Duration) -> Option<PingMessage> {
        if asks {
            self.asked_at = now;
        }
        let rests = self.losses > LOSSES_MAX && now < self.last_sent_at + REST_TIME;
        if rests || !(asks || self.losses > 0) || self.sent_at.is_some_and(|at| now < at + WINDOW) {
            return None;
        }
        self.last_sent_at = now;
        self.sent_at = Some(now);
        self.is_awaited = true;
        Some(PingMessage::Ping { sent: PROBE_MARK, padding: PROBE_BYTES })
    }

    pub fn note_answer(&mut self) {
        self.is_awaited = false;
        self.losses = 0;
    }

    pub fn note_disconnected(&mut self) {
        self.sent_at = None;
        if std::mem::take(&mut self.is_awaited) {
            self.losses += 1;
            if self.losses == LOSSES_MAX + 1 {
                tracing::warn!(
                    "large packets do not seem to reach the leader. Check the MTU of that path"
                );
            }
        }
    }

    /// Whether they are lost, and the leader keeps losing connections.
    pub fn blame_leader(&self, now: Duration) -> bool {
        self.losses > LOSSES_MAX && now < self.asked_at + ASKED_LATELY
    }
}

#[test]
fn lost_probes_rest_and_blame_only_a_leader_that_goes_on_asking() {
    let (mut probes, at) = (Probes::default(), Duration::from_secs);
    for (second, asks) in [(1, true), (2, false)] {
        assert!(!probes.blame_leader(at(second)) && probes.next(asks, at(second)).is_some());
        probes.note_disconnected();
    }
    assert!((3..30).all(|it| probes.next(true, at(it)).is_none() && probes.blame_leader(at(it))));
    assert!(!probes.blame_leader(at(40)) && probes.next(false, at(62)).is_some());
    probes.note_answer();
    assert!(probes.next(true, at(63)).is_some() && !probes.blame_leader(at(63)));
}
