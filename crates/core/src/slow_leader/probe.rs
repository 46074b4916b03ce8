//! On a follower: finds out whether large packets reach the leader.
//!
//! A path with a wrong MTU loses only those. Forwarded writes then time their connections out, while pings and
//! acknowledgements pass on each new one. So a leader that keeps losing a connection asks all its followers for a
//! *probe*, which is a large ping. A follower whose probes keep being lost stops answering the leader's pings. If most
//! do, the leader gives way like any other whose writes time out.

use std::time::Duration;

use crate::pace::WINDOW;
use crate::ping_message::PingMessage;

/// A probe has this in place of a time, which tells its answer from those of a trial.
pub(super) const PROBE_MARK: Duration = Duration::ZERO;
/// This is more than a jumbo frame.
const PROBE_BYTES: usize = 16 << 10;
/// Any broken connection may lose one. A probe that is only late never counts, since overload delays it too.
const LOSSES_MAX: u32 = 1;

#[derive(Default)]
pub(super) struct Probes {
    /// When the last one was sent on the present connection.
    sent_at: Option<Duration>,
    is_awaited: bool,
    /// How many connections in a row have ended with one unanswered.
    losses: u32,
}

impl Probes {
    /// The probe to send now, if any. Once one has been lost, they go on whether or not the leader `asks`.
    pub fn next(&mut self, asks: bool, now: Duration) -> Option<PingMessage> {
        if !(asks || self.losses > 0) || self.sent_at.is_some_and(|at| now < at + WINDOW) {
            return None;
        }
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

    pub fn are_lost(&self) -> bool {
        self.losses > LOSSES_MAX
    }
}
