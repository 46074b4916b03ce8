//! Divides a budget of bytes a second among the classes that have work. It reads no clock.
//!
//! Each class has a queue of bytes, which drains at that class's rate. A piece may begin once the
//! bytes before it have drained. So a piece waits for its own class alone, however many pieces the
//! others have queued, and a change of the rates takes effect for the pieces that are waiting.

use std::time::{Duration, Instant};

use crate::class::Class;

const CLASSES: usize = Class::ALL.len();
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
    /// The bytes a second for all classes together.
    pub budget: f64,
    /// The bytes a second for the [capped](Class::is_capped) classes together.
    cap: f64,
    /// Whether commits wait for a member, whose class then has no limit.
    pub is_member_awaited: bool,
    queues: [Queue; CLASSES],
    drained_at: Instant,
}

impl Shares {
    pub fn new(budget: f64, cap: f64, now: Instant) -> Self {
        Self { budget, cap, is_member_awaited: false, queues: Default::default(), drained_at: now }
    }

    /// Queues a piece, and returns its place.
    pub fn add(&mut self, class: Class, bytes: usize) -> f64 {
        let queue = &mut self.queues[class as usize];
        let place = queue.added;
        queue.added += bytes as f64;
        queue.busy_until = f64::INFINITY;
        let rate = self.rates()[class as usize];
        let queue = &mut self.queues[class as usize];
        queue.busy_until = queue.added + rate * CREDIT_SECONDS;
        place
    }

    /// How long the piece at `place` has to wait, if the rates stay as they are.
    pub fn wait(&self, class: Class, place: f64) -> Duration {
        let ahead = place - self.queues[class as usize].drained;
        if ahead < 1.0 || self.is_exempt(class) {
            return Duration::ZERO;
        }
        Duration::try_from_secs_f64(ahead / self.rates()[class as usize]).unwrap_or(Duration::MAX)
    }

    /// Drains the queues up to `now`. Whenever one runs out of work, the others take its share.
    pub fn drain(&mut self, now: Instant) {
        let mut seconds = now.saturating_duration_since(self.drained_at).as_secs_f64();
        self.drained_at = self.drained_at.max(now);
        if self.is_member_awaited {
            let queue = &mut self.queues[Class::Member as usize];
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

    fn is_exempt(&self, class: Class) -> bool {
        class == Class::Member && self.is_member_awaited
    }

    /// The bytes a second at which each queue drains now.
    fn rates(&self) -> [f64; CLASSES] {
        let has_work = |class: Class| {
            let queue = &self.queues[class as usize];
            queue.drained < queue.busy_until
        };
        let weights: f64 =
            Class::ALL.into_iter().filter(|it| has_work(*it)).map(Class::weight).sum();
        let share = |class: Class| (self.budget * class.weight() / weights).max(class.floor());
        let mut rates = Class::ALL.map(|class| if has_work(class) { share(class) } else { 0.0 });
        let capped = || Class::ALL.into_iter().filter(|class| class.is_capped());
        let wanted: f64 = capped().map(|class| rates[class as usize]).sum();
        if wanted > self.cap {
            capped().for_each(|class| rates[class as usize] *= self.cap / wanted);
        }
        rates
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: usize = 1 << 20;
    const NO_CAP: f64 = f64::INFINITY;

    fn shares(budget_mib: f64, cap_mib: f64) -> Shares {
        Shares::new(budget_mib * MIB as f64, cap_mib * MIB as f64, Instant::now())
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
    fn a_class_that_is_alone_gets_the_whole_budget_however_long_it_was_idle() {
        let mut shares = shares(600.0, NO_CAP);
        run(&mut shares, &[Class::Backup, Class::Member]);
        shares.drain(shares.drained_at + Duration::from_mins(1));
        assert_eq!(run(&mut shares, &[Class::Backup])[Class::Backup as usize], 600);
    }

    #[test]
    fn two_hundred_watchers_take_no_more_from_a_member_than_one_does() {
        for watchers in [1, 200] {
            let mut classes = vec![Class::Watch; watchers];
            classes.push(Class::Member);
            let got = run(&mut shares(360.0, NO_CAP), &classes);
            assert_eq!([got[Class::Member as usize], got[Class::Watch as usize]], [320, 40]);
        }
    }

    #[test]
    fn without_any_budget_each_class_gets_its_floor() {
        let floors = Class::ALL.map(|class| class.floor() as u64 >> 20);
        assert_eq!(run(&mut shares(0.0, NO_CAP), &Class::ALL), floors);
    }

    #[test]
    fn the_cap_goes_before_the_floors_and_spares_the_upkeep_of_the_state() {
        let got = run(&mut shares(440.0, 9.0), &[Class::Member, Class::Backup, Class::State]);
        assert_eq!(got, [8, 80, 0, 1, 0, 0]);
    }

    #[test]
    fn a_member_that_commits_wait_for_neither_waits_nor_pays_later_and_the_others_still_wait() {
        let mut shares = shares(100.0, 0.001);
        let [member, backup] = [Class::Member, Class::Backup].map(|class| {
            shares.add(class, MIB);
            shares.add(class, MIB)
        });
        assert!(shares.wait(Class::Member, member) > Duration::from_mins(1));
        shares.is_member_awaited = true;
        assert_eq!(shares.wait(Class::Member, member), Duration::ZERO);
        shares.drain(shares.drained_at);
        shares.is_member_awaited = false;
        let member = shares.add(Class::Member, MIB);
        assert_eq!(shares.wait(Class::Member, member), Duration::ZERO);
        assert!(shares.wait(Class::Backup, backup) > Duration::from_mins(1));
    }
}
