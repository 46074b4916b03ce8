//! When an archiver looks for holes, deletes old objects, and prunes.

use tidemark_mutant::mutant;

use super::holes::Holes;
use super::io::{Action, Now, Purpose, Settings};
use super::manifest::{MANIFESTS_KEPT, Manifest};

pub(super) const DAY_MILLIS: u64 = 24 * 60 * 60 * 1000;
/// A member whose upload, base or sweep has failed leaves that work to others for this long.
pub(super) const REST_MILLIS: u64 = 15_000;
/// The pause after a survey is so many times as long as that took, within these bounds. An idle archive gets the longest.
const SURVEY_PAUSE_FACTOR: u64 = 100;
const SURVEY_PAUSE_MILLIS_MIN: u64 = 5000;
const SURVEY_PAUSE_MILLIS_MAX: u64 = 60 * 60 * 1000;
/// A store that has answered, and has refused writes, for this long is taken to be full.
const FULL_MILLIS: u64 = 20_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Sweep {
    /// None starts before this time.
    Resting(u64),
    /// It has the `pruned_at` of the manifest that is swept.
    Running(u64),
    /// Likewise, but the store may have been replaced since it began.
    Outdated,
    Done {
        pruned_at: u64,
        at: u64,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Survey {
    Due,
    Running {
        since: u64,
        number: u64,
    },
    /// It runs, but the store may have been replaced since it began.
    Outdated,
    Done {
        at: u64,
        pause_millis: u64,
        number: u64,
    },
}

pub(super) struct Housekeeping {
    purpose: Purpose,
    keep_millis: Option<u64>,
    sweep: Sweep,
    survey: Survey,
    /// What the last survey or sweep has found.
    pub holes: Holes,
    forgotten_at: u64,
    pub is_forgetting: bool,
    /// Since when the store has answered, and has refused writes.
    refusing_since: Option<u64>,
}

impl Housekeeping {
    pub fn new(settings: &Settings) -> Self {
        Self {
            purpose: settings.purpose,
            keep_millis: settings.keep_millis,
            sweep: Sweep::Resting(0),
            survey: Survey::Due,
            holes: Holes::default(),
            forgotten_at: 0,
            is_forgetting: false,
            refusing_since: None,
        }
    }

    /// Forgets what the store has shown, since it may be another by now.
    pub fn doubt_store(&mut self) {
        self.holes = Holes::default();
        self.survey = match self.survey {
            Survey::Running { .. } | Survey::Outdated => Survey::Outdated,
            _ => Survey::Due,
        };
        match self.sweep {
            Sweep::Running(_) => self.sweep = Sweep::Outdated,
            Sweep::Done { .. } => self.sweep = Sweep::Resting(0),
            _ => {}
        }
    }

    pub fn note_refusing(&mut self, is_refusing: bool, now: u64) {
        self.refusing_since = is_refusing.then(|| self.refusing_since.unwrap_or(now));
    }

    pub fn is_store_full(&self, now: u64) -> bool {
        self.refusing_since.is_some_and(|since| now >= since + FULL_MILLIS)
    }

    pub fn next_survey(&mut self, manifest: &Manifest, now: u64) -> Option<Action> {
        let is_due = match self.survey {
            Survey::Due => true,
            Survey::Running { .. } | Survey::Outdated => false,
            Survey::Done { at, number, .. }
                if number == manifest.number && self.holes.is_empty() =>
            {
                now >= at + SURVEY_PAUSE_MILLIS_MAX
            }
            Survey::Done { at, pause_millis, .. } => now >= at + pause_millis,
        };
        mutant!(BelieveManifest => return None);
        is_due.then(|| {
            self.survey = Survey::Running { since: now, number: manifest.number };
            Action::Survey(manifest.as_stored())
        })
    }

    /// There are no `holes` if it has failed.
    pub fn end_survey(&mut self, holes: Option<Holes>, now: u64) {
        self.survey = match (self.survey, holes) {
            (Survey::Running { since, number }, Some(holes)) => {
                self.holes = holes;
                let pause_millis = (SURVEY_PAUSE_FACTOR * (now - since))
                    .clamp(SURVEY_PAUSE_MILLIS_MIN, SURVEY_PAUSE_MILLIS_MAX);
                Survey::Done { at: now, pause_millis, number }
            }
            (Survey::Outdated, Some(_)) => Survey::Due,
            (_, None) => Survey::Done { at: now, pause_millis: SURVEY_PAUSE_MILLIS_MIN, number: 0 },
            _ => panic!("no survey is running"),
        };
    }

    /// A sweep comes before each pruning, and so deletes what the pruning before has given up. A restore that began
    /// before that has had a whole interval to finish. Only a full store cannot wait for so long.
    pub fn next_sweep(&mut self, manifest: &Manifest, now: Now) -> Option<Action> {
        let is_free = match self.sweep {
            Sweep::Resting(until) => until <= now.elapsed,
            Sweep::Running(_) | Sweep::Outdated => false,
            Sweep::Done { pruned_at, at } => {
                pruned_at != manifest.pruned_at || now.elapsed >= at + REST_MILLIS
            }
        };
        let is_due = self.is_pruning_due(manifest, now) || self.is_store_full(now.elapsed);
        (is_free && is_due).then(|| {
            self.sweep = Sweep::Running(manifest.pruned_at);
            Action::Sweep(manifest.as_stored())
        })
    }

    /// There are no `holes` if it has failed.
    pub fn end_sweep(&mut self, holes: Option<Holes>, now: u64) {
        self.sweep = match (self.sweep, holes) {
            (Sweep::Running(pruned_at), Some(holes)) => {
                self.holes = holes;
                Sweep::Done { pruned_at, at: now }
            }
            (Sweep::Outdated, _) => Sweep::Resting(now),
            (_, None) => Sweep::Resting(now + REST_MILLIS),
            _ => panic!("no sweep is running"),
        };
    }

    pub fn is_sweep_resting(&self, now: u64) -> bool {
        matches!(self.sweep, Sweep::Resting(until) if until > now)
    }

    pub fn next_forget(&mut self, manifest: &Manifest) -> Option<Action> {
        // An archive that has been emptied counts from 1 again.
        self.forgotten_at = self.forgotten_at.min(manifest.number);
        let is_due = manifest.number >= self.forgotten_at.max(MANIFESTS_KEPT) + MANIFESTS_KEPT;
        (is_due && !self.is_forgetting).then(|| {
            (self.forgotten_at, self.is_forgetting) = (manifest.number, true);
            Action::Forget(manifest.as_stored())
        })
    }

    fn interval_millis(&self) -> u64 {
        self.keep_millis.map_or(DAY_MILLIS, |keep| DAY_MILLIS.min(keep / 4))
    }

    pub fn is_pruning_due(&self, manifest: &Manifest, now: Now) -> bool {
        manifest.number > 0 && now.earlier().abs_diff(manifest.pruned_at) >= self.interval_millis()
    }

    /// Prunes `next` if that is due. A sweep must just have shown which of its bases are whole.
    pub fn prune(&self, next: &mut Manifest, now: Now) {
        let Sweep::Done { pruned_at, at } = self.sweep else { return };
        if pruned_at != next.pruned_at || now.elapsed >= at + REST_MILLIS {
            return;
        }
        let (is_due, before) = (self.is_pruning_due(next, now), next.pruned_through);
        if let Some(cutoff) = self.cutoff(next, now)
            && (is_due || self.is_store_full(now.elapsed))
        {
            next.prune(cutoff);
        }
        if is_due || next.pruned_through != before {
            next.pruned_at = now.earlier();
        }
    }

    /// The oldest time that must stay restorable. Age is counted from the earliest of all the clocks that there are: this
    /// process's, its node's, and the archive's last time, which is a leader's.
    ///
    /// In a cluster of one those are one clock. If that jumps a year ahead, the date of the last pruning saves the past
    /// until the next.
    pub fn cutoff(&self, manifest: &Manifest, now: Now) -> Option<u64> {
        mutant!(PruneByOneClock => return Some(now.unix.saturating_sub(self.keep_millis?)));
        let last = match (self.purpose, manifest.last_mark()) {
            // A full store takes no manifest that only moves that date on.
            (Purpose::Continuous, Some(mark)) if self.is_store_full(now.elapsed) => mark,
            (Purpose::Continuous, Some(mark)) => {
                let has_jumped = now.earlier() > manifest.pruned_at + 2 * self.interval_millis();
                if has_jumped { mark.min(manifest.pruned_at) } else { mark }
            }
            _ => manifest.last_time()?,
        };
        let present = now.earlier().min(last);
        Some(present.saturating_sub(self.keep_millis?))
    }
}
