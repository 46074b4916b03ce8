//! The seeded order of a run's scenarios, and the seed of each.

use std::time::{Duration, Instant};

use fastrand::Rng;

use super::scenarios::Scenario;

/// Yields each scenario once. With a duration, it goes on shuffling them until that has passed.
pub(super) struct Schedule {
    playlist: Vec<&'static Scenario>,
    rng: Rng,
    duration: Option<Duration>,
    began: Option<Instant>,
    played: usize,
}

impl Schedule {
    pub fn new(playlist: Vec<&'static Scenario>, seed: u64, duration: Option<Duration>) -> Self {
        Self { playlist, rng: Rng::with_seed(seed), duration, began: None, played: 0 }
    }

    pub fn is_over(&self) -> bool {
        match self.duration {
            Some(duration) => self.began.is_some_and(|began| began.elapsed() >= duration),
            None => self.played == self.playlist.len(),
        }
    }
}

impl Iterator for Schedule {
    type Item = (&'static Scenario, Rng);

    fn next(&mut self) -> Option<Self::Item> {
        self.began.get_or_insert_with(Instant::now);
        if self.is_over() {
            return None;
        }
        let place = self.played % self.playlist.len();
        if place == 0 {
            self.rng.shuffle(&mut self.playlist);
        }
        self.played += 1;
        // A scenario's choices do not depend on how many the ones before it drew.
        Some((self.playlist[place], self.rng.fork()))
    }
}
