//! Learns how long something takes without background work, in order to tell when that work slows it.

use std::collections::VecDeque;

const SAMPLES: usize = 8;
/// A time that is longer than usual by less than these seconds is never slow.
const MARGIN: f64 = 200e-6;

/// The last few undisturbed times, in seconds.
///
/// The second longest counts as usual. So one stall does not make a slow log look normal, but steady
/// noise does, such as that of a virtual machine whose host takes its cores away. No cut would help that.
#[derive(Debug, Default)]
pub(crate) struct Baseline {
    samples: VecDeque<f64>,
}

impl Baseline {
    pub fn is_known(&self) -> bool {
        !self.samples.is_empty()
    }

    /// Whether `time` exceeds this `multiple` of the usual one.
    pub fn finds_slow(&self, time: f64, multiple: f64) -> bool {
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_by(f64::total_cmp);
        sorted
            .get(sorted.len().saturating_sub(2))
            .is_some_and(|usual| time > usual * multiple + MARGIN)
    }

    /// A `time` of 0 stands for a period in which there was nothing to time.
    pub fn learn(&mut self, time: f64) {
        if time > 0.0 {
            self.samples.push_front(time);
            self.samples.truncate(SAMPLES);
        }
    }
}

#[test]
fn one_stall_is_ignored_but_steady_noise_raises_the_limit() {
    let finds_slow = |millis: [f64; 5]| {
        let mut baseline = Baseline::default();
        for time in millis {
            baseline.learn(time / 1e3);
        }
        baseline.finds_slow(3.5e-3, 1.3)
    };
    assert!(finds_slow([2.0, 2.1, 1.9, 2.0, 500.0]));
    assert!(!finds_slow([2.0, 1.0, 3.0, 1.1, 4.0]));
    assert!(!finds_slow([0.0; 5]));
}
