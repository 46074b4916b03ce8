//! The state machine of one member, or of one `tidemark backup`.
//!
//! It goes round one loop: *look* at the newest manifest, compare its anchor with the own log, and *create* the next
//! manifest if there is something to [propose](super::proposal). Runs, a base and a sweep go on beside that loop.
//!
//! **It learns only by looking.** The outcome of a create is ignored, and work is done once a manifest that was looked at
//! has it. So a lost reply, a repeated request and a lost race need no case of their own. Nor does a member that pauses,
//! and then creates a number which has been used and deleted since: that manifest is not the newest.

use std::collections::VecDeque;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::claim::Claim;
use super::faults::Faults;
use super::io::{Action, Event, Job, Now, Purpose, Report, Settings, Standing};
use super::lag::Lag;
use super::manifest::{Base, Manifest, Span};
use super::view::{BASING_MILLIS, Verdict, View};

/// A run gathers entries for this long, unless it is full.
const GATHER_MILLIS: u64 = 200;
/// So many runs are read or uploaded at a time, and so many may wait for a manifest.
const UPLOADS_MAX: usize = 6;
const RUNS_MAX: usize = 64;
/// How often the first two members in rank, and the others, look while the archive lacks entries.
const NEAR_LOOK_MILLIS: u64 = 500;
const FAR_LOOK_MILLIS: u64 = 2000;
/// How often anybody looks otherwise.
const IDLE_LOOK_MILLIS: u64 = 10_000;
/// The least time between two creates, which leaves others a chance to win one.
const CREATE_PAUSE_MILLIS: u64 = 50;
/// The pause after a failure doubles within these bounds.
const RETRY_MILLIS_MIN: u64 = 50;
const RETRY_MILLIS_MAX: u64 = 2000;
/// A member whose upload, base or sweep has failed leaves that work to others for this long.
const REST_MILLIS: u64 = 15_000;
/// So many old manifests are kept, and at times twice as many.
const MANIFESTS_KEPT: u64 = 32;
/// A lag, or an archive that is ahead of the cluster, raises the alarm after this long.
const ALARM_MILLIS: u64 = 10_000;
/// A new cluster's archive begins with its first entry, unless there are more than this.
const EARLY_ENTRIES_MAX: u64 = 100_000;

/// Decides what one process does with the archive. See the [module](super).
pub struct Archiver {
    pub(super) settings: Settings,
    step: Step,
    pub(super) view: Option<View>,
    /// The runs that no manifest has yet, in order.
    pub(super) runs: VecDeque<Run>,
    /// Uploads that are running, whether or not their runs are still wanted.
    uploads: usize,
    next_ticket: u64,
    next_run_at: u64,
    pub(super) base: BaseWork,
    pub(super) sweep: SweepWork,
    forgotten_below: u64,
    is_forgetting: bool,
    pub(super) lag: Lag,
    faults: Faults,
    retry_millis: u64,
    next_step_at: u64,
    pub(super) claims_again_at: u64,
    standing: Standing,
    pub(super) claim: Option<Claim>,
}

enum Step {
    /// It must look before it does anything else.
    Outdated,
    /// It has been looking since this time.
    Looking(u64),
    Hashing,
    Idle,
    Creating(Box<Manifest>),
}

pub(super) struct Run {
    ticket: u64,
    pub first: Index,
    /// The last entry that it was offered, and the last that it took.
    offered: Index,
    last: Option<Index>,
    pub uploaded: Option<Span>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum BaseWork {
    /// It takes none before this time.
    Resting(u64),
    Running {
        born: u64,
        is_cancelled: bool,
    },
    Taken {
        born: u64,
        base: Base,
    },
    /// The one base of a backup is in the archive.
    Added(Base),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum SweepWork {
    /// It starts none before this time.
    Resting(u64),
    /// Both have the `pruned_at` of the manifest that was swept.
    Running(u64),
    Done(u64),
}

impl Archiver {
    /// An archiver that has seen nothing yet.
    pub fn new(settings: Settings) -> Self {
        Self {
            settings,
            step: Step::Outdated,
            view: None,
            runs: VecDeque::new(),
            uploads: 0,
            next_ticket: 0,
            next_run_at: 0,
            base: BaseWork::Resting(0),
            sweep: SweepWork::Resting(0),
            forgotten_below: 0,
            is_forgetting: false,
            lag: Lag::default(),
            faults: Faults::default(),
            retry_millis: RETRY_MILLIS_MIN,
            next_step_at: 0,
            claims_again_at: 0,
            standing: Standing::default(),
            claim: None,
        }
    }

    /// Says that a promotion has made this member's cluster, which therefore takes over its predecessors' archive.
    pub fn set_claim(&mut self, claim: Option<Claim>) {
        self.claim = claim;
    }

    /// The claim of another cluster that has the archive now. The member must halt if that has replaced its own.
    pub fn claim_of_owner(&self) -> Option<&Claim> {
        self.owner().and(self.view.as_ref()?.manifest.claim.as_ref())
    }

    /// The manifest by which this member's cluster would take the archive over, if it has yet to and may.
    fn takeover(&self, now: Now) -> Option<Manifest> {
        self.owner()?;
        let next = self.view.as_ref()?.manifest.claimed_by(self.claim.as_ref()?, now.unix)?;
        Some(Manifest { writer: self.standing.member, ..next })
    }

    /// Returns what to do now. Call it after each event, and every few milliseconds, for as long as the member serves.
    pub fn poll(&mut self, now: Now, standing: Standing) -> Vec<Action> {
        self.standing = standing;
        self.faults.expire(now.elapsed, self.is_taking_base());
        self.lag.note(now.elapsed, self.archived(), standing.limit());
        let mut actions = Vec::from_iter(self.next_step(now, &standing));
        if !self.is_foreign() {
            actions.extend(self.next_upload(now.elapsed, &standing));
            actions.extend(self.next_sweep(now, &standing));
            actions.extend(self.next_forget(&standing));
        }
        actions.extend(self.next_for_base(now.elapsed));
        actions
    }

    /// Takes the outcome of an action.
    pub fn handle(&mut self, now: Now, event: Event) {
        let now = now.elapsed;
        match event {
            Event::Found(manifest) => {
                let Step::Looking(asked_at) = self.step else { panic!("nobody has looked") };
                self.succeed(Job::Look);
                self.adopt(manifest.unwrap_or_default(), asked_at, now);
            }
            Event::Hashed(hash) => {
                assert!(matches!(self.step, Step::Hashing), "nobody has asked for a hash");
                self.view.as_mut().expect("it has looked").judge(hash);
                self.succeed(Job::Hash);
                self.step = Step::Idle;
            }
            Event::Created => {
                let step = std::mem::replace(&mut self.step, Step::Outdated);
                let Step::Creating(_own) = step else { panic!("nobody has created a manifest") };
                self.succeed(Job::Create);
                mutant!(TrustOwnManifest => self.adopt(*_own, now, now));
            }
            Event::Cut(ticket, last) => {
                if let Some(run) = self.runs.iter_mut().find(|it| it.ticket == ticket) {
                    assert!(
                        (run.first..=run.offered).contains(&last),
                        "a run has what it was offered"
                    );
                    run.last = Some(last);
                }
            }
            Event::Uploaded(ticket, span) => {
                self.uploads -= 1;
                self.succeed(Job::Upload(ticket));
                if let Some(run) = self.runs.iter_mut().find(|it| it.ticket == ticket) {
                    assert_eq!((run.first, run.last), (span.first, Some(span.last.index)));
                    run.uploaded = Some(span);
                }
            }
            Event::BaseTaken(base) => {
                let BaseWork::Running { born, .. } = self.base else {
                    panic!("no base is being taken")
                };
                self.succeed(Job::Base);
                self.base = BaseWork::Taken { born, base };
            }
            Event::Swept => {
                let SweepWork::Running(pruned_at) = self.sweep else {
                    panic!("no sweep is running")
                };
                self.succeed(Job::Sweep);
                self.sweep = SweepWork::Done(pruned_at);
            }
            Event::Forgotten => {
                self.succeed(Job::Forget);
                self.is_forgetting = false;
            }
            Event::Failed(job, why) => self.fail(job, why, now),
        }
    }

    fn succeed(&mut self, job: Job) {
        self.faults.clear(job);
        if self.faults.is_empty() {
            self.retry_millis = RETRY_MILLIS_MIN;
        }
    }

    fn fail(&mut self, job: Job, why: String, now: u64) {
        self.faults.note(job, why, now);
        let retry_at = now + self.retry_millis;
        match job {
            Job::Look | Job::Hash | Job::Create => {
                (self.step, self.next_step_at) = (Step::Outdated, retry_at);
                // While the store is down, the taker of a base cannot show that it is alive.
                self.view.iter_mut().for_each(|view| view.basing_since = now);
            }
            Job::Upload(ticket) => {
                self.uploads -= 1;
                if let Some(at) = self.runs.iter().position(|it| it.ticket == ticket) {
                    self.runs.truncate(at);
                }
                (self.next_run_at, self.claims_again_at) = (retry_at, now + REST_MILLIS);
            }
            Job::Base => return self.base = BaseWork::Resting(now + REST_MILLIS),
            Job::Sweep => return self.sweep = SweepWork::Resting(now + REST_MILLIS),
            Job::Forget => return self.is_forgetting = false,
        }
        self.retry_millis = RETRY_MILLIS_MAX.min(2 * self.retry_millis);
    }

    /// Takes `manifest` for the newest, and drops the work that it has, or has made useless.
    fn adopt(&mut self, manifest: Manifest, asked_at: u64, now: u64) {
        self.step = Step::Idle;
        while self.runs.pop_front_if(|it| !manifest.takes_run_from(it.first)).is_some() {}
        let view = View::after(self.view.as_ref(), manifest, asked_at, now);
        if let BaseWork::Taken { born, base } = self.base {
            let is_added = view.manifest.has_base_born(born);
            let is_given_up = self.has_lost_basing(&view, born);
            if is_added && self.settings.purpose == Purpose::OneBase {
                self.base = BaseWork::Added(base);
            } else if is_added || is_given_up {
                self.base = BaseWork::Resting(now);
            }
        }
        let is_member = self.settings.purpose == Purpose::Continuous;
        if is_member && view.manifest.writer != self.standing.member && view.quiet_since == now {
            // Another member is doing the work at which this one has failed.
            self.faults.keep_only(Job::Base);
        }
        if is_member
            && view.basing_since == now
            && view.manifest.basing.is_some_and(|it| it.taker != self.settings.process)
        {
            self.succeed(Job::Base);
        }
        self.view = Some(view);
    }

    /// A late listing may show a manifest from before the basing. So does an archive that has been emptied, but for longer.
    fn has_lost_basing(&self, view: &View, born: u64) -> bool {
        mutant!(AddBaseWithoutBasing => return false);
        let (manifest, own) = (&view.manifest, (self.settings.process, born));
        let is_sure = manifest.number > born || view.asked_at >= view.basing_since + BASING_MILLIS;
        is_sure && manifest.basing.is_none_or(|it| (it.taker, it.born) != own)
    }

    /// Whether the archive is another cluster's, or of another history of this one.
    ///
    /// A backup is restored for a rehearsal, and its nodes get production's settings. If they wrote here, a restore of
    /// production would get the rehearsal's bookings.
    pub(super) fn is_foreign(&self) -> bool {
        self.view.as_ref().is_some_and(|it| it.verdict == Verdict::Other) || self.owner().is_some()
    }

    /// The cluster that the archive belongs to, if that is not ours.
    fn owner(&self) -> Option<u64> {
        mutant!(WriteAsAnotherOwner => return None);
        let manifest = &self.view.as_ref()?.manifest;
        Some(manifest.cluster_id)
            .filter(|id| manifest.number > 0 && *id != self.standing.cluster_id)
    }

    fn archived(&self) -> Index {
        let manifest = self.view.as_ref().filter(|_| !self.is_foreign()).map(|it| &it.manifest);
        manifest.and_then(|it| it.next).map_or(Index(0), |next| next - 1)
    }

    fn next_step(&mut self, now: Now, standing: &Standing) -> Option<Action> {
        let is_due = match self.step {
            Step::Outdated => now.elapsed >= self.next_step_at || self.faults.is_empty(),
            Step::Idle => {
                if let Some(action) = self.act_on_view(now, standing) {
                    return Some(action);
                }
                now.elapsed
                    >= self
                        .next_step_at
                        .max(self.view.as_ref()?.asked_at + self.look_millis(standing))
            }
            _ => false,
        };
        is_due.then(|| {
            self.step = Step::Looking(now.elapsed);
            Action::Look
        })
    }

    fn act_on_view(&mut self, now: Now, standing: &Standing) -> Option<Action> {
        if self.owner().is_some() {
            let manifest = self.takeover(now).filter(|_| now.elapsed >= self.next_step_at)?;
            return Some(self.create(now, manifest, Vec::new()));
        }
        let view = self.view.as_mut()?;
        let unjudged = view.manifest.anchor.filter(|_| view.needs_hash);
        match unjudged {
            Some(anchor) if anchor.index > standing.limit() => {
                _ = view.ahead_since.get_or_insert(now.elapsed);
            }
            Some(anchor) => {
                self.step = Step::Hashing;
                return Some(Action::HashEntry(anchor.index));
            }
            None => {}
        }
        if now.elapsed < self.next_step_at || self.is_foreign() {
            return None;
        }
        let (manifest, pages) = self.propose(now, standing)?;
        Some(self.create(now, manifest, pages))
    }

    fn create(&mut self, now: Now, manifest: Manifest, pages: Vec<(Span, Vec<u8>)>) -> Action {
        assert!(manifest.is_sound(), "a manifest that is written can be read");
        self.step = Step::Creating(Box::new(manifest.clone()));
        self.next_step_at = now.elapsed + CREATE_PAUSE_MILLIS;
        Action::Create(manifest, pages)
    }

    /// The writer looks after each create anyway.
    fn look_millis(&self, standing: &Standing) -> u64 {
        match self.lag.since() {
            _ if self.is_foreign() => IDLE_LOOK_MILLIS,
            _ if self.settings.purpose == Purpose::OneBase => NEAR_LOOK_MILLIS,
            None => IDLE_LOOK_MILLIS,
            Some(_) if standing.rank < 2 && !self.is_writer(standing) => NEAR_LOOK_MILLIS,
            Some(_) => FAR_LOOK_MILLIS,
        }
    }

    pub(super) fn is_writer(&self, standing: &Standing) -> bool {
        self.settings.purpose == Purpose::Continuous
            && self.view.as_ref().is_some_and(|it| it.manifest.writer == standing.member)
    }

    fn next_upload(&mut self, now: u64, standing: &Standing) -> Option<Action> {
        let has_room = self.uploads < UPLOADS_MAX && self.runs.len() < RUNS_MAX;
        let view = self.view.as_ref().filter(|it| it.verdict == Verdict::Ours);
        let view = view.filter(|_| has_room && self.is_writer(standing))?;
        let (first, is_behind) = match (self.runs.back(), view.manifest.next) {
            (Some(run), _) => (run.last? + 1, run.last? < run.offered),
            (None, Some(next)) => (next, false),
            (None, None) => (standing.limit().max(standing.log_first), false),
        };
        let is_failing = self.faults.iter().any(|(job, _)| matches!(job, Job::Upload(_)));
        let is_due = now >= self.next_run_at || (is_behind && !is_failing);
        let fits = !self.runs.is_empty() || view.manifest.takes_run_from(first);
        if !(is_due && fits && (standing.log_first..=standing.limit()).contains(&first)) {
            return None;
        }
        let (ticket, offered) = (self.next_ticket, standing.limit());
        self.runs.push_back(Run { ticket, first, offered, last: None, uploaded: None });
        self.next_ticket += 1;
        self.uploads += 1;
        if !is_behind {
            self.next_run_at = now + GATHER_MILLIS;
        }
        Some(Action::Upload { ticket, entries: first..=offered, born: view.manifest.number })
    }

    fn next_for_base(&mut self, now: u64) -> Option<Action> {
        let view @ View { manifest, .. } = self.view.as_ref()?;
        match self.base {
            BaseWork::Resting(until) if until <= now && !self.is_foreign() => {
                let born = manifest.basing.filter(|it| it.taker == self.settings.process)?.born;
                self.base = BaseWork::Running { born, is_cancelled: false };
                Some(Action::TakeBase {
                    born,
                    at_least: manifest.next.map_or(Index(0), |next| next - 1),
                    earlier: manifest.bases.last().and_then(|it| it.object),
                })
            }
            BaseWork::Running { born, is_cancelled: false }
                if self.is_foreign() || self.has_lost_basing(view, born) =>
            {
                self.base = BaseWork::Running { born, is_cancelled: true };
                Some(Action::CancelBase)
            }
            _ => None,
        }
    }

    /// A sweep comes before each pruning, and so deletes what the pruning before has given up. A restore that began
    /// before that has had a whole interval to finish.
    fn next_sweep(&mut self, now: Now, standing: &Standing) -> Option<Action> {
        let manifest = &self.view.as_ref().filter(|it| it.verdict != Verdict::Open)?.manifest;
        let is_free = match self.sweep {
            SweepWork::Resting(until) => until <= now.elapsed,
            SweepWork::Running(_) => false,
            SweepWork::Done(pruned_at) => pruned_at != manifest.pruned_at,
        };
        (is_free && self.keeps_house(standing) && self.is_pruning_due(manifest, now)).then(|| {
            self.sweep = SweepWork::Running(manifest.pruned_at);
            Action::Sweep(manifest.clone())
        })
    }

    fn keeps_house(&self, standing: &Standing) -> bool {
        self.is_writer(standing) || matches!(self.base, BaseWork::Added(_))
    }

    fn next_forget(&mut self, standing: &Standing) -> Option<Action> {
        let below = self.view.as_ref()?.manifest.number.saturating_sub(MANIFESTS_KEPT);
        // An archive that has been emptied counts from 1 again.
        self.forgotten_below = self.forgotten_below.min(below);
        let is_due = below >= self.forgotten_below + MANIFESTS_KEPT && !self.is_forgetting;
        let is_basing = matches!(self.base, BaseWork::Running { .. });
        (is_due && (is_basing || self.keeps_house(standing))).then(|| {
            (self.forgotten_below, self.is_forgetting) = (below, true);
            Action::Forget(below)
        })
    }

    /// Whether a member of this standing may begin an empty archive with the empty state.
    pub(super) fn is_early(standing: &Standing) -> bool {
        standing.began_empty
            && standing.log_first == Index(1)
            && standing.limit().0 <= EARLY_ENTRIES_MAX
    }

    /// The base that a backup has added.
    pub fn base_in_archive(&self) -> Option<Base> {
        if let BaseWork::Added(base) = self.base { Some(base) } else { None }
    }

    /// Whether no pruning is due, or its sweep has failed.
    pub fn has_tidied_up(&self, now: Now) -> bool {
        let is_due = self.view.as_ref().is_some_and(|it| self.is_pruning_due(&it.manifest, now));
        !self.is_forgetting
            && (!is_due || matches!(self.sweep, SweepWork::Resting(until) if until > now.elapsed))
    }

    /// Whether its own base is being uploaded, or waits for a manifest.
    pub fn is_taking_base(&self) -> bool {
        matches!(self.base, BaseWork::Running { .. } | BaseWork::Taken { .. })
    }

    /// Whether the basing in the archive is this process's, if there is one.
    pub fn holds_basing(&self) -> Option<bool> {
        self.view.as_ref()?.manifest.basing.map(|it| it.taker == self.settings.process)
    }

    /// The recent failures that no success has followed, oldest first.
    pub fn failures(&self) -> impl Iterator<Item = (Job, &str)> {
        self.faults.iter()
    }

    /// Why this process will not write here, if that is so.
    pub fn refusal(&self, now: Now) -> Option<String> {
        let view = self.view.as_ref()?;
        let index = view.manifest.anchor.map_or(0, |it| it.index.0);
        let advice = "Nothing has been written. Give each cluster its own URL";
        let succeeds = |it: &&Claim| it.predecessors.contains(&self.standing.cluster_id);
        if self.takeover(now).is_some() {
            None
        } else if let Some(Claim { cluster_id, .. }) = self.claim_of_owner().filter(succeeds) {
            Some(format!("it has passed to the promoted cluster {cluster_id:x}"))
        } else if let Some(owner) = self.owner() {
            Some(format!(
                "two clusters have one URL: the archive belongs to cluster {owner:x}, and this is cluster {:x}. {advice}",
                self.standing.cluster_id
            ))
        } else if view.verdict == Verdict::Other {
            Some(format!(
                "the archive has another write at revision {index}. Two copies of this cluster have one URL, or it \
                 has been rolled back. {advice}"
            ))
        } else {
            view.ahead_since.filter(|since| now.elapsed - since >= ALARM_MILLIS).map(|_| {
                format!("the archive has revision {index}, which this member lacks. If no member has it, \
                         the cluster has been rolled back, and needs a new URL")
            })
        }
    }

    /// What to show of the archive.
    pub fn report(&self, now: Now) -> Report {
        let manifest = self.view.as_ref().filter(|_| !self.is_foreign()).map(|it| &it.manifest);
        let (gaps, lag_ms) =
            (manifest.map(Manifest::gaps).unwrap_or_default(), self.lag.millis(now.elapsed));
        let open_gap = gaps.last().filter(|it| it.last_revision.is_none()).map(|gap| {
            format!(
                "the log dropped entries before they were archived, so nothing from revision {} on can be \
                 restored until a new base is whole",
                gap.first_revision
            )
        });
        let lag = (lag_ms >= ALARM_MILLIS)
            .then(|| format!("it lacks the revisions after {}", self.archived().0));
        let failure = self.faults.iter().next_back().map(|(_, why)| why.to_owned());
        let faults: Vec<_> = [open_gap, lag, failure].into_iter().flatten().collect();
        let last_base = manifest.and_then(|it| it.bases.iter().map(|it| it.millis).max());
        Report {
            is_writer: manifest.is_some() && self.is_writer(&self.standing),
            archived_index: self.archived().0,
            lag_ms,
            gaps,
            last_base_at: last_base.map(|millis| millis / 1000),
            alarm: self.refusal(now).or_else(|| (!faults.is_empty()).then(|| faults.join("; "))),
        }
    }
}
