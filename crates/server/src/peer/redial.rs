//! Decides how long to wait before dialling a peer again, and which attempts are worth a line in the log.
//!
//! A peer may close every connection just after its hello. So only a connection that has *lasted* shows that
//! all is well.

use std::time::Duration;

const PAUSE_MIN: Duration = Duration::from_millis(10);
const PAUSE_MAX: Duration = Duration::from_millis(200);
/// A connection that has been open for so long has lasted.
pub(super) const LASTING: Duration = Duration::from_secs(3);

/// What has happened since a connection last lasted.
#[derive(Default)]
pub(super) struct Redial {
    pause: Duration,
    /// The connections that have ended early, and the present one until it has lasted.
    connections: u32,
    /// Two failures may take turns, as a reset and an end of file do.
    logged: [String; 2],
}

impl Redial {
    /// Returns whether the connection is news.
    pub fn note_connected(&mut self) -> bool {
        self.connections = self.connections.saturating_add(1);
        self.connections == 1
    }

    /// The present connection has lasted. Returns whether that is news.
    pub fn note_lasted(&mut self) -> bool {
        std::mem::take(self).connections > 1
    }

    /// Returns whether the failure is news.
    pub fn note_failure(&mut self, cause: &str) -> bool {
        let is_news = self.logged.iter().all(|it| it != cause);
        if is_news {
            self.logged.swap(0, 1);
            cause.clone_into(&mut self.logged[0]);
        }
        is_news
    }

    /// The first redial is at once, since a failover waits for its outcome.
    pub fn pause_after_connection(&mut self) -> Duration {
        if self.connections <= 1 { Duration::ZERO } else { self.pause_after_failure() }
    }

    pub fn pause_after_failure(&mut self) -> Duration {
        self.pause = (2 * self.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        self.pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_that_end_at_once_are_made_ever_more_slowly_and_quietly_until_one_lasts() {
        let mut redial = Redial::default();
        let (mut lines, mut pauses) = (0, Vec::new());
        for cause in ["reset", "closed"].repeat(4) {
            lines += usize::from(redial.note_connected()) + usize::from(redial.note_failure(cause));
            pauses.push(redial.pause_after_connection().as_millis());
        }
        assert_eq!((lines, pauses), (3, vec![0, 10, 20, 40, 80, 160, 200, 200]));

        assert!(!redial.note_connected());
        assert!(redial.note_lasted());
        assert!(redial.note_failure("closed"));
        assert_eq!(redial.pause_after_connection(), Duration::ZERO);
    }
}
