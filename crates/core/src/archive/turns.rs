//! Lets a process that is far from the store win a create.
//!
//! The writer creates a manifest every 200 ms. A backup that is 250 ms away needs a second from its look to its create, and
//! would lose for ever. So it asks for a turn, and the others create nothing until it has had one.

/// A process asks once it has lost so many creates in a row.
const LOSSES_MAX: u32 = 2;
/// The others wait for at most this long, and it asks no more often.
const TURN_MILLIS: u64 = 5000;

#[derive(Default)]
pub(super) struct Turns {
    losses: u32,
    asks_again_at: u64,
    given_until: Option<u64>,
}

impl Turns {
    pub fn note_create(&mut self, has_won: bool) {
        self.losses = if has_won { 0 } else { self.losses + 1 };
        if has_won {
            self.asks_again_at = 0;
        }
    }

    pub fn should_ask(&mut self, now: u64) -> bool {
        let asks = self.losses >= LOSSES_MAX && now >= self.asks_again_at;
        if asks {
            (self.losses, self.asks_again_at) = (0, now + TURN_MILLIS);
        }
        asks
    }

    /// Two that both wait for their own turn do not give way to each other.
    pub fn give(&mut self, now: u64) {
        if now >= self.asks_again_at {
            self.given_until = Some(now + TURN_MILLIS);
        }
    }

    pub fn is_given(&self, now: u64) -> bool {
        self.given_until.is_some_and(|until| now < until)
    }

    /// Ends the other's turn, and returns whether it had one.
    pub fn take_back(&mut self) -> bool {
        self.given_until.take().is_some()
    }
}
