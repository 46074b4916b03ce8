//! Serves each class at its rate, and divides the operator's cap among them. It reads no clock.
//!
//! Each class has a queue of bytes, which drains at that class's rate. A piece may begin once the
//! bytes before it have drained. So a piece waits for its own class alone, however many pieces the
//! others have queued, and a change of the rates takes effect for the pieces that are waiting.

use std::time::{Duration, Instant};

use crate::class::{CLASSES, Class};
use crate::paces::{Observation, Paces};

/// A queue goes on draining for this long after it is empty. Timers fire late, which must not cost rate.
const CREDIT_SECONDS: f64 = 0.002;

/// All figures count bytes since the start.
#[derive(Clone, Copy, Debug, Default)]
struct Queue {
    added: f64,
    drained: f64,
    /// The queue has work until it has drained to here.
    busy_until: f64,
}

#[derive(Debug)]
pub(crate) struct Shares {
    pub paces: Paces,
    /// The bytes a second for the classes that have a weight, together.
    cap: f64,
    queues: [Queue; CLASSES],
    drained_at: Instant,
}

impl Shares {
    pub fn new(cap: f64, now: Instant) -> Self {
        Self { paces: Paces::new(now), cap, queues: Default::default(), drained_at: now }
    }

    pub fn observe(&mut self, log: Observation) {
        let served = self.queues.map(|queue| queue.drained.min(queue.added));
        self.paces.observe(log, served, self.drained_at);
    }

    /// Queues a piece, and returns its place.
    pub fn add(&mut self, class: Class, bytes: usize) -> f64 {
        let queue = &mut self.queues[class as usize];
        let place = queue.added;
        queue.added += bytes as f64;
        queue.busy_until = f64::INFINITY;
        let rate = self.rates()[class as usize];
        let queue = &mut self.queues[class as usize];
        // Credit that was earned at a higher rate would let a whole flush pass at once.
        queue.drained = queue.drained.min(place + rate * CREDIT_SECONDS);
        queue.busy_until = queue.added + rate * CREDIT_SECONDS;
        place
    }

    /// How long the piece at `place` has to wait, if the rates stay as they are.
    pub fn wait(&self, class: Class, place: f64) -> Duration {
        let ahead = place - self.queues[class as usize].drained;
        if ahead < 1.0 || self.paces.is_exempt(class) {
            return Duration::ZERO;
        }
        Duration::try_from_secs_f64(ahead / self.rates()[class as usize]).unwrap_or(Duration::MAX)
    }

    /// Drains the queues up to `now`. Whenever one runs out of work, the others take its share of the cap.
    pub fn drain(&mut self, now: Instant) {
        let mut seconds = now.saturating_duration_since(self.drained_at).as_secs_f64();
        self.drained_at = self.drained_at.max(now);
        for class in Class::ALL.into_iter().filter(|class| self.paces.is_exempt(*class)) {
            let queue = &mut self.queues[class as usize];
            queue.drained = queue.added;
            queue.busy_until = queue.added;
        }
        while seconds > 0.0 {
            let rates = self.rates();
            let left = |at: usize| {
                let queue = &self.queues[at];
                let bytes = queue.busy_until - queue.drained;
                if bytes > 0.0 { bytes / rates[at] } else { f64::INFINITY }
            };
            let left: [f64; CLASSES] = std::array::from_fn(left);
            let step = left.into_iter().fold(seconds, f64::min);
            for ((queue, rate), left) in self.queues.iter_mut().zip(rates).zip(left) {
                queue.drained =
                    if left <= step { queue.busy_until } else { queue.drained + rate * step };
            }
            seconds -= step;
        }
    }

    /// The bytes a second at which each queue drains now.
    fn rates(&self) -> [f64; CLASSES] {
        let limit = |class: Class| {
            let queue = &self.queues[class as usize];
            let has_work = queue.drained < queue.busy_until;
            if has_work { self.paces.limit(class, self.drained_at) } else { 0.0 }
        };
        let mut rates = Class::ALL.map(limit);
        let weights = Class::ALL.map(|class| class.terms().weight.unwrap_or(0.0));
        // The most modest class goes first, so that the others get what it leaves of its share.
        let mut order: [usize; CLASSES] = std::array::from_fn(|at| at);
        order.sort_by(|a, b| (rates[*a] / weights[*a]).total_cmp(&(rates[*b] / weights[*b])));
        let (mut left, mut weights_left) = (self.cap, weights.iter().sum::<f64>());
        for at in order.into_iter().filter(|at| weights[*at] > 0.0) {
            rates[at] = rates[at].min(left * weights[at] / weights_left);
            left -= rates[at];
            weights_left -= weights[at];
        }
        rates
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;

    fn shares(cap_mib: f64) -> Shares {
        Shares::new(cap_mib * MIB as f64, Instant::now())
    }

    /// Runs one greedy worker for each of `classes` for ten seconds, with timers that are up to 1 ms
    /// late. Returns the MiB a second that each class got.
    fn run(shares: &mut Shares, classes: &[Class]) -> [u64; CLASSES] {
        let mut pieces = [0; CLASSES];
        let mut places: Vec<_> = classes.iter().map(|class| shares.add(*class, MIB)).collect();
        for _ in 0..10_000 {
            shares.drain(shares.drained_at + Duration::from_millis(1));
            for (class, place) in classes.iter().zip(&mut places) {
                while shares.wait(*class, *place).is_zero() {
                    pieces[*class as usize] += 1;
                    *place = shares.add(*class, MIB);
                }
            }
        }
        pieces.map(|count: u64| count / 10)
    }

    #[test]
    fn a_class_that_is_alone_gets_the_whole_cap_however_long_it_was_idle() {
        let mut shares = shares(600.0);
        run(&mut shares, &[Class::Backup, Class::Member]);
        shares.drain(shares.drained_at + Duration::from_mins(1));
        assert_eq!(run(&mut shares, &[Class::Backup])[Class::Backup as usize], 600);
    }

    #[test]
    fn two_hundred_watchers_take_no_more_from_a_member_than_one_does() {
        for watchers in [1, 200] {
            let mut classes = vec![Class::Watch; watchers];
            classes.push(Class::Member);
            let got = run(&mut shares(360.0), &classes);
            assert_eq!([got[Class::Member as usize], got[Class::Watch as usize]], [320, 40]);
        }
    }

    #[test]
    fn the_cap_goes_before_the_floors_and_spares_the_upkeep_of_the_state() {
        let got = run(&mut shares(9.0), &[Class::Member, Class::Backup, Class::State]);
        assert_eq!([got[Class::Member as usize], got[Class::Backup as usize]], [8, 1]);
        assert!(got[Class::State as usize] > 1000);
    }

    #[test]
    fn a_class_keeps_to_its_pace_and_leaves_the_rest_of_the_cap_to_the_others() {
        let mut shares = shares(100.0);
        let [member, scrub] = [Class::Member, Class::Scrub].map(|class| {
            shares.add(class, 98 * MIB);
            shares.add(class, 0)
        });
        let sync_time = Duration::from_millis(1);
        shares.observe(Observation { sync_time, ..Observation::default() });
        assert_eq!(shares.wait(Class::Member, member), Duration::from_secs(1));
        assert_eq!(shares.wait(Class::Scrub, scrub), Duration::from_secs(49));
    }

    #[test]
    fn what_a_class_left_unused_while_the_log_was_quiet_is_gone_once_it_is_busy() {
        let mut shares = shares(100.0);
        shares.add(Class::State, 1);
        shares.drain(shares.drained_at + Duration::from_secs(1));
        let sync_time = Duration::from_millis(1);
        shares.observe(Observation { sync_time, ..Observation::default() });
        shares.add(Class::State, MIB);
        let second = shares.add(Class::State, MIB);
        assert!(shares.wait(Class::State, second) > Duration::from_millis(100));
    }

    #[test]
    fn a_member_that_commits_wait_for_neither_waits_nor_pays_later_and_the_others_still_wait() {
        let mut shares = shares(0.001);
        let [member, backup] = [Class::Member, Class::Backup].map(|class| {
            shares.add(class, MIB);
            shares.add(class, MIB)
        });
        assert!(shares.wait(Class::Member, member) > Duration::from_mins(1));
        shares.paces.set_urgency(Class::Member, 1.0);
        assert_eq!(shares.wait(Class::Member, member), Duration::ZERO);
        shares.drain(shares.drained_at);
        shares.paces.set_urgency(Class::Member, 0.0);
        let member = shares.add(Class::Member, MIB);
        assert_eq!(shares.wait(Class::Member, member), Duration::ZERO);
        assert!(shares.wait(Class::Backup, backup) > Duration::from_mins(1));
    }
}
