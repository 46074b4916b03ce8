//! Chooses which source to follow. **This only advises:** nothing that a source says counts until its log has met ours.
//!
//! A standby follows one source, and tries one other at a time. It moves to a source that comes earlier in `--standby-of`, away
//! from the leader, and away from one that fails it. So standbys that list each other before the members end up sharing one feed.

use std::collections::BTreeMap;
use std::time::Duration;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::message::{Signal, Standing};
use super::{LinkId, Output};

/// A source says something twice a second, so one that is silent for this long is lost.
const SILENCE_MAX: Duration = Duration::from_secs(2);
/// A source that neither confirms what we have nor sends more for this long is failing.
const STARVING_MAX: Duration = Duration::from_secs(2);
/// After this long it is given up even for a fetch. The others have all been tried by then.
const STARVED_FOR: Duration = Duration::from_secs(10);
/// Such a source is not preferred to one that works for this long.
const SHUNNED_FOR: Duration = Duration::from_secs(30);
/// While all is well, a source that may be better is tried about this often.
const TRIAL_INTERVAL: Duration = Duration::from_secs(2);
/// The pause before a source is dialled again doubles between these.
const PAUSE_MIN: Duration = Duration::from_millis(125);
const PAUSE_MAX: Duration = Duration::from_secs(1);
/// No source is passed over for the sake of one that has failed to greet us within this time.
const ABSENT_FOR: Duration = Duration::from_secs(10);
/// The reason for leaving a source that has not failed.
pub(super) const OUTRANKED: &str = "another source may be better";
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
struct Source {
    dial_at: Duration,
    pause: Duration,
    shunned_until: Duration,
    absent_until: Duration,
    /// How often it has been passed over in favour of those not yet tried.
    passes: u8,
    /// It has said that it cannot give our next entry.
    lacks_entries: bool,
    /// Why it is not followed.
    failure: Option<String>,
}

struct Link {
    source: usize,
    heard_at: Duration,
    standing: Option<Standing>,
}

/// What to make of the source that is on trial.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Choice {
    /// Ask it for the next entries, or for a state if we need one anyway.
    Take,
    /// No source that answers has the next entries, so fetch a state from this one.
    Fetch,
    Pass(&'static str),
}

pub(super) struct Sources {
    own_name: String,
    listed: Vec<Source>,
    /// The current one, the one on trial, and earlier ones that still owe answers.
    links: BTreeMap<LinkId, Link>,
    current: Option<LinkId>,
    trial: Option<LinkId>,
    links_made: u64,
    next_source: usize,
    trial_at: Duration,
    kept_alive_at: Duration,
    /// When the current source last did all that could be expected of it.
    satisfied_at: Duration,
    rng: fastrand::Rng,
}

impl Sources {
    pub fn new(own_name: String, count: usize, seed: u64) -> Self {
        Self {
            own_name,
            listed: (0..count).map(|_| Source::default()).collect(),
            links: BTreeMap::new(),
            current: None,
            trial: None,
            links_made: 0,
            next_source: 0,
            trial_at: Duration::ZERO,
            kept_alive_at: Duration::ZERO,
            satisfied_at: Duration::ZERO,
            rng: fastrand::Rng::with_seed(seed),
        }
    }

    /// Puts one more source at the end of the list.
    pub fn add(&mut self) {
        self.listed.push(Source::default());
    }

    /// Makes this source the next to be tried.
    pub fn try_next(&mut self, source: usize) {
        self.next_source = source;
    }

    pub fn current(&self) -> Option<LinkId> {
        self.current
    }

    /// The place of a link's source in `--standby-of`, unless that link has been closed.
    pub fn source_of(&self, link: LinkId) -> Option<usize> {
        self.links.get(&link).map(|it| it.source)
    }

    /// What the current source last said of itself.
    pub fn standing(&self) -> Option<&Standing> {
        self.links[&self.current?].standing.as_ref()
    }

    pub fn links(&self) -> Vec<LinkId> {
        self.links.keys().copied().collect()
    }

    /// Whether a link is kept only for the answers that it owes.
    pub fn is_former(&self, link: LinkId) -> bool {
        ![self.current, self.trial].contains(&Some(link))
    }

    pub fn is_silent(&self, link: LinkId, now: Duration) -> bool {
        now > self.links[&link].heard_at + SILENCE_MAX
    }

    pub fn failures(&self) -> impl Iterator<Item = (usize, &str)> {
        self.listed.iter().enumerate().filter_map(|(at, it)| Some((at, it.failure.as_deref()?)))
    }

    /// Returns whether the link is still open.
    pub fn note_heard(&mut self, link: LinkId, now: Duration) -> bool {
        self.links.get_mut(&link).map(|it| it.heard_at = now).is_some()
    }

    pub fn note_satisfied(&mut self, now: Duration) {
        self.satisfied_at = now;
    }

    /// The current source's log has met ours.
    pub fn note_met(&mut self) {
        for source in &mut self.listed {
            (source.passes, source.lacks_entries) = (0, false);
        }
        if let Some(link) = self.current {
            self.listed[self.links[&link].source].pause = Duration::ZERO;
        }
    }

    pub fn note_gone(&mut self, link: LinkId) {
        self.listed[self.links[&link].source].lacks_entries = true;
    }

    /// A fetch from this source has ended. If it has failed, the next source comes first.
    pub fn note_fetched(&mut self, source: usize, failure: Option<String>) {
        self.note_met();
        self.next_source = source + usize::from(failure.is_some());
        self.listed[source].failure = failure;
    }

    /// Takes what a source says of itself. Returns a choice if it is on trial, or must be given up.
    ///
    /// `last` is the entry that we would follow on from, if we have a state. A source without a leader is of use if it has `wanted`.
    pub fn judge(
        &mut self,
        link: LinkId,
        standing: Standing,
        (last, wanted): (Option<Index>, Index),
        now: Duration,
    ) -> Option<Choice> {
        let is_on_trial = self.trial == Some(link);
        // One that is behind could not take our later entries while we named it in our route.
        let is_behind = last.is_some_and(|it| standing.through < it);
        let is_useless =
            standing.leader.is_none() && (is_behind || is_on_trial && standing.through < wanted);
        let choice = if standing.route.contains(&self.own_name) {
            Some(Choice::Pass("it has this standby's name, or takes its entries from it"))
        } else if is_useless {
            Some(Choice::Pass("it is in touch with no leader"))
        } else {
            is_on_trial.then(|| self.choose(self.links[&link].source, &standing, last, now))
        };
        self.links.get_mut(&link).expect("it is open").standing = Some(standing);
        choice
    }

    fn choose(
        &mut self,
        source: usize,
        theirs: &Standing,
        last: Option<Index>,
        now: Duration,
    ) -> Choice {
        let mut others = self.listed.iter().enumerate().filter(|it| it.0 != source);
        let has_choice = others.any(|it| now >= it.1.absent_until);
        let lacks_entries =
            last.is_some_and(|last| theirs.base > last || self.listed[source].lacks_entries);
        if let Some((current, ours)) = self.current.zip(self.standing()) {
            // A source that is cut off from the members keeps its link, and its log, for ever.
            let is_no_worse = theirs.leader.is_some() || ours.leader.is_none();
            if lacks_entries && is_no_worse && now > self.satisfied_at + STARVED_FOR {
                return Choice::Fetch;
            }
            let is_earlier =
                (theirs.is_leader, source) < (ours.is_leader, self.links[&current].source);
            let is_sound = theirs.leader.is_some() && theirs.is_ready;
            let is_better = self.is_failing(now) || (is_sound && (is_earlier || self.is_lagging()));
            let reason = Choice::Pass(OUTRANKED);
            return if is_better && !lacks_entries { Choice::Take } else { reason };
        }
        // The leader is taken once every other source has been tried, and a state is fetched a round after that.
        let passes = &mut self.listed[source].passes;
        let passes_due = if lacks_entries { 2 } else { u8::from(theirs.is_leader) };
        if has_choice && *passes < passes_due {
            *passes += 1;
            return Choice::Pass(OUTRANKED);
        }
        if lacks_entries { Choice::Fetch } else { Choice::Take }
    }

    /// Makes the link that is on trial the current one.
    pub fn take(&mut self, link: LinkId, now: Duration) {
        let is_starving = now > self.satisfied_at + STARVING_MAX;
        if let Some(former) = self.current.replace(link).filter(|_| is_starving) {
            self.listed[self.links[&former].source].shunned_until = now + SHUNNED_FOR;
        }
        self.listed[self.links[&link].source].failure = None;
        self.trial = None;
        self.satisfied_at = now;
    }

    pub fn close(&mut self, link: LinkId, why: &str, now: Duration) {
        let Link { source: number, standing, .. } = self.links.remove(&link).expect("it is open");
        if self.current.take_if(|it| *it == link).is_some() {
            self.next_source = number + 1;
        }
        self.trial.take_if(|it| *it == link);
        let source = &mut self.listed[number];
        source.pause = (2 * source.pause).clamp(PAUSE_MIN, PAUSE_MAX);
        source.dial_at = now + source.pause;
        source.absent_until = if standing.is_none() { now + ABSENT_FOR } else { Duration::ZERO };
        source.failure = (why != OUTRANKED).then(|| why.to_owned());
    }

    fn is_lagging(&self) -> bool {
        mutant!(StayWithLaggingSource => return false);
        self.standing().is_some_and(|it| !it.is_ready)
    }

    fn is_failing(&self, now: Duration) -> bool {
        self.standing().is_none_or(|it| it.leader.is_none())
            || now > self.satisfied_at + STARVING_MAX
    }

    /// Dials the next source, if that is due.
    pub fn poll(&mut self, now: Duration, outputs: &mut Vec<Output>) {
        if now >= self.kept_alive_at + KEEP_ALIVE_INTERVAL {
            self.kept_alive_at = now;
            let greeted = self.links.iter().filter(|(_, link)| link.standing.is_some());
            outputs.extend(greeted.map(|(id, _)| Output::Send(*id, Signal::Room(0).into())));
        }
        let is_urgent = self.is_failing(now) || self.is_lagging();
        if self.trial.is_some() || (!is_urgent && now < self.trial_at) {
            return;
        }
        // Two standbys that moved to each other at the same moment should not do so again.
        self.trial_at = now + TRIAL_INTERVAL.mul_f64(0.5 + self.rng.f64());
        let current = self.current.map(|it| self.links[&it].source);
        let follows_leader = self.standing().is_some_and(|it| it.is_leader);
        let count = self.listed.len();
        let found = (0..count).map(|step| (self.next_source + step) % count).find(|&number| {
            let source = &self.listed[number];
            let may_be_better =
                (follows_leader || Some(number) < current) && now >= source.shunned_until;
            Some(number) != current && now >= source.dial_at && (is_urgent || may_be_better)
        });
        let Some(source) = found else { return };
        self.links_made += 1;
        let link = LinkId(self.links_made);
        self.links.insert(link, Link { source, heard_at: now, standing: None });
        (self.trial, self.next_source) = (Some(link), source + 1);
        outputs.push(Output::Dial { link, source });
    }
}
