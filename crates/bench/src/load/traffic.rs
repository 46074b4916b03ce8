//! Decides the mix of requests and the choice of keys.

use std::sync::Arc;
use std::time::Duration;

use clap::value_parser;
use serde::Serialize;

use super::capacity::AMOUNT_MAX;
use super::key::{Class, Key, KeySpace};
use super::mix::Mix;
use super::request::Request;
use super::value::Write;
use crate::Workload;
use crate::schedule::Bursts;

/// Reads of slots and new keys go to this many newest, where a stale answer would show.
const RECENT_KEYS: u64 = 256;
const BIG_VALUE_BYTES: usize = 64 << 10;
/// This many requests follow a big write on its connection.
const REQUESTS_BEHIND_BIG: u32 = 4;

/// The shape of a load.
#[derive(Clone, Debug, Serialize, clap::Args)]
#[command(next_help_heading = "Traffic")]
pub struct Traffic {
    /// The sizes of the values.
    #[arg(long, value_enum, default_value_t)]
    pub workload: Workload,
    /// The kinds of writes, with their weights: claims of slots, puts of new keys, puts of hot keys, and
    /// sales, which are claims that also take 1 to 4 units from one capacity.
    #[arg(long, default_value = "claims=4,new=3,hot=3", value_name = "KIND=N,...")]
    pub mix: Mix,
    /// The units that the sales share. A sale that is told that too few are left counts as answered.
    #[arg(long, default_value_t = 1_000_000_000_000, value_name = "N", value_parser = value_parser!(i64).range(0..))]
    pub capacity: i64,
    /// The number of hot keys. Half of the reads go to them too.
    #[arg(long, default_value_t = 100_000, value_name = "N", value_parser = value_parser!(u64).range(1..=10_000_000))]
    pub hot_keys: u64,
    /// The exponent of the hot keys' Zipf distribution. At 0 they are equally busy, and at 2 the first gets 61%.
    #[arg(long, default_value_t = 0.99, value_name = "S")]
    pub zipf: f64,
    /// Linearizable reads for each write.
    #[arg(long, default_value_t = 0.25, value_name = "N")]
    pub reads: f64,
    // Off by default, because the usual load has none. It gains no speed, but shows what short
    // ranges cost the other requests. Turn it on after a change to ranges. See
    // journal/decisions/023-ranges.md.
    /// Linearizable scans for each write.
    #[arg(long, default_value_t = 0.0, value_name = "N")]
    pub scans: f64,
    /// The most keys that a scan returns. Its range holds about as many.
    #[arg(long, default_value_t = 10, value_name = "N", value_parser = value_parser!(u16).range(1..))]
    pub scan_keys: u16,
    /// The share of claims that go for one of the newest slots, not for a fresh one. So many claims lose.
    #[arg(long, default_value_t = 0.1, value_name = "SHARE")]
    pub contention: f64,
    /// The number of those newest slots. Claims race for a few, and find most of many long sold.
    #[arg(long, default_value_t = 8, value_name = "N", value_parser = value_parser!(u64).range(1..))]
    pub contended_slots: u64,
    // Off by default, because the usual load has none. It gains no speed, but shows how long large
    // writes hold up small ones: the p99 was 5.50 ms in one run of an earlier build. Turn it on
    // after a change to batching. See journal/runs/main-job-against-84ff2b0.md.
    /// The share of writes that are 64 KB, each with small requests behind it on its connection.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE")]
    pub big: f64,
    // Off by default, because the usual load has none. It gains no speed, but shows what transactions of
    // several keys cost. Turn it on after a change to evaluation. See journal/decisions/123-untuned-shapes.md.
    /// Put new keys this many at a time, in a transaction that counts as one write.
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = value_parser!(u8).range(1..=128))]
    pub txn_keys: u8,
    // Off by default, so that bursts are measured by themselves. It gains no speed, but shows how
    // queues drain. Turn it on after a change to admission or batching. See
    // journal/decisions/016-bench-sender.md.
    /// Multiply the rate by this for the last --burst-ms of every --burst-period-ms.
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR")]
    pub burst: f64,
    /// How long a burst lasts.
    #[arg(long, default_value_t = 100, value_name = "MS")]
    pub burst_ms: u64,
    /// The time from the start of one burst to that of the next. The first period includes the warm-up.
    #[arg(long, default_value_t = 1000, value_name = "MS", value_parser = value_parser!(u64).range(1..))]
    pub burst_period_ms: u64,
    // Off by default, because a ledger keeps its keys. It bounds the disk space that a run needs,
    // which was not measured. Turn it on for long runs. See journal/decisions/016-bench-sender.md.
    /// Keep at most about this many keys: new keys come round again, and claims delete old slots.
    #[arg(long, value_name = "N", value_parser = value_parser!(u64).range(3000..))]
    pub keys: Option<u64>,
    // Off by default, because it needs a preloaded state. It gains no speed, but shows what keys
    // outside the caches cost. Turn it on to measure a state that is larger than memory. See
    // journal/runs/scale-runs.md.
    /// Send the puts of new keys, and half of the reads, to this many preloaded keys instead.
    #[arg(long, default_value_t = 0, value_name = "N")]
    pub cold_keys: u64,
    // Off by default, because zeroes are otherwise a wrong answer. It gains no speed, but lets the load check a
    // state of 2 TB and keep its size level. Only the scenario `steady` turns it on, once for each state. See
    // journal/decisions/410-a-computed-state.md.
    /// The cold keys are those of a computed state, and are deleted as fast as slots are sold. Values are nearly all zeroes.
    #[arg(long, hide = true, requires = "cold_keys", conflicts_with_all = ["keys", "preload"])]
    pub computed: bool,
}

impl Traffic {
    /// The mean size of the values of a write, big ones included.
    pub fn mean_value_bytes(&self) -> f64 {
        let one = self.big * BIG_VALUE_BYTES as f64 + (1.0 - self.big) * self.workload.mean_bytes();
        one * (1.0 + self.mix.new * f64::from(self.txn_keys - 1))
    }

    /// The mean rate with bursts, as a multiple of the rate between them.
    pub fn burst_factor(&self) -> f64 {
        self.bursts().mean_factor()
    }

    pub(super) fn bursts(&self) -> Bursts {
        let [length, period] = [self.burst_ms, self.burst_period_ms].map(Duration::from_millis);
        Bursts { factor: self.burst, length, period }
    }

    /// The shares of claims and of deletes among the writes. Deletes displace claims and puts of hot keys alike.
    fn claim_and_delete_shares(&self) -> (f64, f64) {
        let Mix { claims, hot, .. } = self.mix;
        if !self.computed || claims == 0.0 {
            return (claims, 0.0);
        }
        let deletes = claims * (1.0 - self.contention);
        let scale = (claims + hot) / (claims + hot + deletes);
        (claims * scale, deletes * scale)
    }

    pub(super) fn key_space(&self) -> KeySpace {
        KeySpace::new(self.keys, self.cold_keys, self.computed)
            .with_hot_keys(self.hot_keys)
            .with_capacity(self.capacity)
    }

    pub(super) fn requests_per_write(&self) -> f64 {
        1.0 + self.reads + self.scans
    }
}

/// One thread's source of requests.
pub(super) struct Generator {
    traffic: Traffic,
    keys: Arc<KeySpace>,
    rng: fastrand::Rng,
    /// For each hot key, its weight plus those of all before it.
    hot_weights: Vec<f64>,
    behind_big: u32,
}

impl Generator {
    pub(super) fn new(traffic: Traffic, keys: Arc<KeySpace>) -> Self {
        let weights = (1..=keys.count(Class::Hot)).scan(0.0, |sum, rank| {
            *sum += (rank as f64).powf(-traffic.zipf);
            Some(*sum)
        });
        let hot_weights = weights.collect();
        Self { traffic, keys, rng: fastrand::Rng::new(), hot_weights, behind_big: 0 }
    }

    /// Whether the next request must use the same connection as the last.
    pub(super) fn is_behind_big(&self) -> bool {
        self.behind_big > 0
    }

    pub(super) fn request(&mut self) -> Request {
        self.behind_big = self.behind_big.saturating_sub(1);
        let (claims, deletes) = self.traffic.claim_and_delete_shares();
        let new = self.traffic.mix.new;
        match self.rng.f64() * self.traffic.requests_per_write() {
            draw if draw < claims => Request::Claim(self.slot(), self.write()),
            draw if draw < claims + new => {
                match (self.cold_key(self.keys.deletable_cold_keys()), self.traffic.txn_keys) {
                    (Some(key), _) => Request::Put(key, self.write()),
                    (None, 1) => Request::Put(self.keys.draw_new(1), self.write()),
                    (None, count) => {
                        Request::PutMany(self.keys.draw_new(count), count, self.write())
                    }
                }
            }
            draw if draw < claims + new + deletes => Request::Delete(self.keys.draw_delete()),
            draw if draw < claims + new + deletes + self.traffic.mix.sales => {
                Request::Sale(self.slot(), self.write(), self.rng.u8(1..=AMOUNT_MAX))
            }
            draw if draw < 1.0 => Request::Put(self.hot_key(), self.write()),
            draw if draw < 1.0 + self.traffic.reads => Request::Get(self.key_to_read()),
            _ => Request::Scan(self.key_to_read(), self.traffic.scan_keys),
        }
    }

    pub(super) fn write(&mut self) -> Write {
        let value_bytes = if self.rng.f64() < self.traffic.big {
            self.behind_big = REQUESTS_BEHIND_BIG;
            BIG_VALUE_BYTES
        } else {
            self.traffic.workload.sizes().draw(&mut self.rng)
        };
        Write { id: self.rng.u64(1..), value_bytes, is_thin: self.traffic.computed }
    }

    fn slot(&mut self) -> Key {
        if self.rng.f64() < self.traffic.contention
            && let Some(slot) = self.recent_key(Class::Slot, self.contended_slots())
        {
            return slot;
        }
        self.keys.open_slot()
    }

    fn contended_slots(&self) -> u64 {
        self.traffic.contended_slots.min(self.keys.count(Class::Slot)).max(1)
    }

    fn key_to_read(&mut self) -> Key {
        let cold = self.rng.bool().then(|| self.cold_key(self.keys.deleted_cold_keys())).flatten();
        let recent = match self.rng.u8(..4) {
            0 => self.recent_key(Class::Slot, RECENT_KEYS),
            1 if self.traffic.computed => self.recently_deleted_key(),
            1 => self.recent_key(Class::New, RECENT_KEYS),
            _ => None,
        };
        cold.or(recent).unwrap_or_else(|| self.hot_key())
    }

    fn recent_key(&mut self, class: Class, among: u64) -> Option<Key> {
        let number = self.keys.count(class).checked_sub(self.rng.u64(1..=among))?;
        Some(Key { class, number })
    }

    fn recently_deleted_key(&mut self) -> Option<Key> {
        let number = self.keys.deleted_cold_keys().checked_sub(self.rng.u64(1..=RECENT_KEYS))?;
        Some(Key { class: Class::Cold, number })
    }

    fn cold_key(&mut self, first: u64) -> Option<Key> {
        let count = self.keys.count(Class::Cold);
        (count > first).then(|| Key { class: Class::Cold, number: self.rng.u64(first..count) })
    }

    fn hot_key(&mut self) -> Key {
        let draw = self.rng.f64() * self.hot_weights.last().expect("there are hot keys");
        let rank = self.hot_weights.partition_point(|weight| *weight < draw);
        Key { class: Class::Hot, number: rank as u64 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;

    /// The first requests of a load, and the keys that they have drawn.
    fn drawn(flags: &str) -> (Vec<Request>, Arc<KeySpace>) {
        let traffic = Plan::from_flags(flags).unwrap().traffic;
        let keys = Arc::new(traffic.key_space());
        let mut generator = Generator::new(traffic, Arc::clone(&keys));
        generator.rng.seed(1);
        ((0..10_000).map(|_| generator.request()).collect(), keys)
    }

    #[test]
    fn the_hottest_key_gets_the_share_that_the_flags_give_it() {
        for (flags, expected) in [("--hot-keys 1", 10_000), ("--zipf 2", 6079), ("--zipf 0", 0)] {
            let (requests, _) = drawn(&format!("--mix hot --reads 0 {flags}"));
            assert!(requests.iter().all(|it| it.is_write() && it.key().class == Class::Hot));
            let hottest = requests.iter().filter(|it| it.key().number == 0).count();
            assert!(hottest.abs_diff(expected) < 150, "{flags}: {hottest}");
        }
    }

    #[test]
    fn contended_claims_open_few_slots() {
        for slots in [1, 1_000_000] {
            let (requests, keys) = drawn(&format!(
                "--mix claims --reads 0 --contention 0.95 --contended-slots {slots}"
            ));
            assert!(requests.iter().all(|it| matches!(it, Request::Claim(..))));
            assert!(keys.count(Class::Slot).abs_diff(500) < 60, "{slots}");
        }
    }

    #[test]
    fn the_load_of_a_computed_state_deletes_as_many_keys_as_it_adds() {
        const WRITES: u64 = 200_000;
        let traffic = Plan::from_flags("--cold-keys 40000 --computed --reads 0").unwrap().traffic;
        let keys = Arc::new(traffic.key_space());
        let mut generator = Generator::new(traffic, Arc::clone(&keys));
        generator.rng.seed(1);
        let (mut deletes, mut old_puts) = (0_u64, 0_u64);
        for _ in 0..WRITES {
            match generator.request() {
                Request::Delete(_) => deletes += 1,
                Request::Put(key @ Key { class: Class::Cold, .. }, _) => {
                    assert!(!keys.may_be_released(key));
                    old_puts += 1;
                }
                _ => {}
            }
        }
        assert!(deletes > keys.deletable_cold_keys(), "slots are deleted too");
        assert!(deletes.abs_diff(keys.count(Class::Slot)) < WRITES / 100);
        assert!(old_puts.abs_diff(WRITES * 3 / 10) < WRITES / 100);
    }
}
