//! The state machine of one member, or of one `tidemark backup`.
//!
//! It goes round one loop: *look* at the newest manifest, compare its anchor with the own log, and *create* the next
//! manifest if there is something to [propose](super::proposal). Runs, a base and a sweep go on beside that loop.
//!
//! **It learns only by looking.** The outcome of a create proves nothing, and work is done once a manifest that was looked at
//! has it. So a lost reply, a repeated request and a lost race need no case of their own. Nor does a member that pauses,
//! and then creates a number which has been used and deleted since: that manifest is not the newest.

use std::collections::VecDeque;

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::claim::Claim;
use super::coverage::Gap;
use super::faults::Faults;
use super::holes::Holes;
use super::housekeeping::{DAY_MILLIS, Housekeeping, REST_MILLIS};
use super::io::{Action, Creation, Event, Job, Now, Purpose, Report, Settings, Standing, Unshown};
use super::lag::Lag;
use super::manifest::{Anchor, Base, Manifest, Span};
use super::run_size::RunSize;
use super::trail::{Sampling, Trail};
use super::turns::Turns;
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
/// An archive that has vanished is waited for so long, before another is begun in its place.
const VANISHED_MILLIS: u64 = 60_000;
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
    /// The archive's last mark when that base began.
    base_millis_min: u64,
    /// When this process last saw a base being added.
    pub(super) base_added_at: Option<u64>,
    run_size: RunSize,
    pub(super) housekeeping: Housekeeping,
    turns: Turns,
    sampling: Option<Sampling>,
    /// The first entry that the log had when this process first served.
    pub(super) first_entry_ever: Option<Index>,
    /// The marks up to this entry may be from this machine's clock.
    pub(super) may_have_led_through: Option<Index>,
    /// The last manifest of an archive that is no longer there, and since when.
    vanished: Option<(Manifest, u64)>,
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
    /// The log has dropped the anchor, so it has yet to ask for the archive's hash of this sample.
    Sampled(Anchor, Span),
    /// It has asked, and this is its own hash.
    HashingArchived(u64),
    Idle,
    Creating(Box<Manifest>),
}

pub(super) struct Run {
    ticket: u64,
    began_at: u64,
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

impl Archiver {
    /// An archiver that has seen nothing yet.
    pub fn new(settings: Settings) -> Self {
        Self {
            housekeeping: Housekeeping::new(&settings),
            settings,
            step: Step::Outdated,
            view: None,
            runs: VecDeque::new(),
            uploads: 0,
            next_ticket: 0,
            next_run_at: 0,
            base: BaseWork::Resting(0),
            base_millis_min: 0,
            base_added_at: None,
            run_size: RunSize::new(),
            turns: Turns::default(),
            sampling: None,
            first_entry_ever: None,
            may_have_led_through: None,
            vanished: None,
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
        self.settings.trail.keep_if_of(standing.cluster_id);
        self.first_entry_ever.get_or_insert(standing.log_first);
        if self.may_have_led_through.is_none() || standing.leader == Some(standing.member) {
            self.may_have_led_through = Some(standing.committed);
        }
        let has_failed = |is_it: fn(Job) -> bool| self.faults.iter().any(|(job, _)| is_it(job));
        let is_refusing = has_failed(|it| matches!(it, Job::Create | Job::Upload(_)))
            && !has_failed(|it| it == Job::Look);
        self.housekeeping.note_refusing(is_refusing, now.elapsed);
        let mut actions = self.next_samples(&standing);
        actions.extend(self.next_step(now, &standing));
        let is_pressing = self.settings.purpose == Purpose::OneBase || self.is_taking_base();
        if is_pressing && self.turns.should_ask(now.elapsed) {
            actions.push(Action::AskForTurn);
        }
        if !self.is_foreign() {
            actions.extend(self.next_upload(now.elapsed, &standing));
            actions.extend(self.next_housekeeping(now, &standing));
        }
        actions.extend(self.next_for_base(now));
        actions
    }

    /// Takes the outcome of an action.
    pub fn handle(&mut self, now: Now, event: Event) {
        let (clocks, now) = (now, now.elapsed);
        match event {
            Event::Found(manifest) => {
                let Step::Looking(asked_at) = self.step else { panic!("nobody has looked") };
                self.succeed(Job::Look);
                self.adopt(manifest.unwrap_or_default(), asked_at, now);
            }
            Event::Hashed(hash) => {
                assert!(matches!(self.step, Step::Hashing), "nobody has asked for a hash");
                self.judge(hash);
            }
            Event::HashedArchived(theirs) => {
                let Step::HashingArchived(own) = self.step else { panic!("nobody has asked") };
                self.view.as_mut().expect("it has looked").judge_by_sample(own, theirs);
                self.succeed(Job::Hash);
                self.step = Step::Idle;
            }
            Event::Sampled(index, hash) => self.settings.trail.note(Anchor { index, hash }),
            Event::TurnAsked => self.turns.give(now),
            Event::Created | Event::Preceded => {
                let step = std::mem::replace(&mut self.step, Step::Outdated);
                let Step::Creating(_own) = step else { panic!("nobody has created a manifest") };
                self.succeed(Job::Create);
                self.turns.note_create(matches!(event, Event::Created));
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
                    self.run_size.note_upload(span.bytes, now - run.began_at);
                    run.uploaded = Some(span);
                }
            }
            Event::BaseTaken(base) => {
                let BaseWork::Running { born, .. } = self.base else {
                    panic!("no base is being taken")
                };
                self.succeed(Job::Base);
                // One slow clock would make the base look old, and have the runs before it pruned.
                let millis =
                    (base.millis + (clocks.later() - clocks.unix)).max(self.base_millis_min);
                self.base = BaseWork::Taken { born, base: Base { millis, ..base } };
            }
            Event::Surveyed(holes) => {
                self.succeed(Job::Survey);
                self.housekeeping.end_survey(Some(holes), now);
            }
            Event::Swept(holes) => {
                self.succeed(Job::Sweep);
                self.housekeeping.end_sweep(Some(holes), now);
            }
            Event::Forgotten => {
                self.succeed(Job::Forget);
                self.housekeeping.is_forgetting = false;
            }
            Event::Unshown(what) => self.disbelieve(what, now),
            Event::Failed(job, why) => self.fail(job, why, now),
        }
        if let Some(view) = &mut self.view {
            view.manifest.holes.clone_from(&self.housekeeping.holes);
        }
    }

    /// Compares the anchor with the `own` hash of that entry. If the log has dropped it, the trail must serve.
    fn judge(&mut self, own: Option<u64>) {
        let (view, trail) = (self.view.as_mut().expect("it has looked"), &mut self.settings.trail);
        let index = view.manifest.anchor.map_or(Index(0), |it| it.index);
        let own =
            own.or_else(|| trail.samples().iter().find(|it| it.index == index).map(|it| it.hash));
        if let Some((sample, span)) = view.sample_to_compare(trail).filter(|_| own.is_none()) {
            self.step = Step::Sampled(sample, span.clone());
            return;
        }
        view.judge(own);
        match (view.verdict, own) {
            (Verdict::Ours, _) => trail.forget_through(index),
            (Verdict::Other, Some(hash)) => trail.note(Anchor { index, hash }),
            _ => {}
        }
        self.succeed(Job::Hash);
        self.step = Step::Idle;
    }

    /// Drops whatever rests on something that the store lacks, and looks again.
    fn disbelieve(&mut self, what: Unshown, now: u64) {
        let lost = |what| {
            format!("the store lacks {what} that it has just taken, as if its mount had changed")
        };
        self.housekeeping.doubt_store();
        match what {
            Unshown::Manifest(Job::Survey) => self.housekeeping.end_survey(None, now),
            Unshown::Manifest(Job::Sweep) => self.housekeeping.end_sweep(None, now),
            Unshown::Manifest(Job::Forget) => self.housekeeping.is_forgetting = false,
            Unshown::Manifest(_) => self.step = Step::Outdated,
            Unshown::Run => {
                self.runs.clear();
                self.fail(Job::Create, lost("a run"), now);
            }
            Unshown::Base => {
                self.step = Step::Outdated;
                self.fail(Job::Base, lost("a base"), now);
            }
        }
        if matches!(self.step, Step::Idle) {
            self.step = Step::Outdated;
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
                self.run_size.note_failure();
                // While the store is down, the taker of a base cannot show that it is alive.
                self.view.iter_mut().for_each(|view| view.basing_since = now);
            }
            Job::Upload(ticket) => {
                self.uploads -= 1;
                self.run_size.note_failure();
                if let Some(at) = self.runs.iter().position(|it| it.ticket == ticket) {
                    self.runs.truncate(at);
                }
                (self.next_run_at, self.claims_again_at) = (retry_at, now + REST_MILLIS);
            }
            Job::Base => return self.base = BaseWork::Resting(now + REST_MILLIS),
            Job::Survey => return self.housekeeping.end_survey(None, now),
            Job::Sweep => return self.housekeeping.end_sweep(None, now),
            Job::Forget => return self.housekeeping.is_forgetting = false,
        }
        self.retry_millis = RETRY_MILLIS_MAX.min(2 * self.retry_millis);
    }

    /// Takes `manifest` for the newest, and drops the work that it has, or has made useless.
    fn adopt(&mut self, manifest: Manifest, asked_at: u64, now: u64) {
        self.step = Step::Idle;
        while self.runs.pop_front_if(|it| !manifest.takes_run_from(it.first)).is_some() {}
        self.notice_other_store(&manifest, now);
        let mut view = View::after(self.view.as_ref(), manifest, asked_at, now);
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
        if view.basing_since == now && self.turns.take_back() {
            // The writer has been silent on purpose.
            view.quiet_since = now;
        }
        self.view = Some(view);
    }

    /// Notes if the `found` manifest is not from the archive that was seen last, or is from an older copy of that.
    fn notice_other_store(&mut self, found: &Manifest, now: u64) {
        let Some(View { manifest: before, .. }) = &self.view else { return };
        let last_base =
            |it: &Manifest| it.bases.iter().rfind(|it| it.takes_runs()).map(|it| it.index);
        if last_base(found) > last_base(before) {
            self.base_added_at = Some(now);
        }
        let has_past = found.has_past_of(before);
        if found.number < before.number || !has_past {
            self.housekeeping.doubt_store();
        }
        match &self.vanished {
            // The archive under the mount point grows, and would come to pass for the true one.
            Some((last, _)) if found.has_past_of(last) && !found.shares_base_with(before) => {
                self.vanished = None;
            }
            None if !has_past && before.is_of(self.standing.cluster_id) => {
                self.vanished = Some((before.clone(), now));
            }
            _ => {}
        }
    }

    /// Whether the store is empty, and its archive may yet come back. A new one would lie under the mount point, on this machine's disk.
    ///
    /// A backup never writes to another archive than the one that it has found first.
    fn awaits_archive(&self, now: u64) -> bool {
        if self.settings.purpose == Purpose::OneBase {
            return self.has_vanished();
        }
        self.view.as_ref().is_some_and(|it| it.manifest.number == 0)
            && self.vanished.as_ref().is_some_and(|(_, since)| now < since + VANISHED_MILLIS)
    }

    fn next_samples(&mut self, standing: &Standing) -> Vec<Action> {
        if self.settings.purpose == Purpose::OneBase {
            return Vec::new();
        }
        let sampling = self.sampling.get_or_insert(Sampling::from(standing.limit()));
        std::iter::from_fn(|| sampling.next(standing.limit())).map(Action::Sample).collect()
    }

    /// What the host should keep for the node's next process.
    pub fn trail(&self) -> &Trail {
        &self.settings.trail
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
            Step::Sampled(sample, ref span) => {
                let action = Action::HashArchived(sample.index, span.clone());
                self.step = Step::HashingArchived(sample.hash);
                return Some(action);
            }
            Step::Idle => {
                if let Some(action) = self.act_on_view(now, standing) {
                    return Some(action);
                }
                matches!(self.step, Step::Idle)
                    && now.elapsed
                        >= self
                            .next_step_at
                            .max(self.view.as_ref()?.asked_at + self.look_millis(now, standing))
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
            return Some(
                self.create(now, Creation::after(&self.view.as_ref()?.manifest, manifest)),
            );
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
            None if view.needs_hash => {
                self.judge(None);
                return None;
            }
            None => {}
        }
        let is_held = self.turns.is_given(now.elapsed) || self.awaits_archive(now.elapsed);
        if now.elapsed < self.next_step_at || self.is_foreign() || is_held {
            return None;
        }
        let creation = self.propose(now, standing)?;
        Some(self.create(now, creation))
    }

    fn create(&mut self, now: Now, creation: Creation) -> Action {
        assert!(creation.manifest.is_sound(), "a manifest that is written can be read");
        assert_eq!(creation.manifest.number, creation.predecessor.number + 1);
        self.step = Step::Creating(Box::new(creation.manifest.clone()));
        self.next_step_at = now.elapsed + CREATE_PAUSE_MILLIS;
        mutant!(AddUnshownRuns => return Action::Create(Box::new(Creation { runs: Vec::new(), ..creation })));
        Action::Create(Box::new(creation))
    }

    /// The writer looks after each create anyway.
    fn look_millis(&self, now: Now, standing: &Standing) -> u64 {
        match self.lag.since() {
            _ if self.turns.is_given(now.elapsed) && self.is_writer(standing) => GATHER_MILLIS,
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
        self.runs.push_back(Run {
            ticket,
            began_at: now,
            first,
            offered,
            last: None,
            uploaded: None,
        });
        self.next_ticket += 1;
        self.uploads += 1;
        if !is_behind {
            self.next_run_at = now + GATHER_MILLIS;
        }
        let (bytes_max, born) = (self.run_size.bytes_max(), view.manifest.number);
        Some(Action::Upload { ticket, entries: first..=offered, bytes_max, born })
    }

    fn next_for_base(&mut self, now: Now) -> Option<Action> {
        let view @ View { manifest, .. } = self.view.as_ref()?;
        match self.base {
            BaseWork::Resting(until) if until <= now.elapsed && !self.is_foreign() => {
                let born = manifest.basing.filter(|it| it.taker == self.settings.process)?.born;
                self.base = BaseWork::Running { born, is_cancelled: false };
                self.base_millis_min = manifest.last_mark().unwrap_or(0);
                Some(Action::TakeBase {
                    born,
                    at_least: manifest.next.map_or(Index(0), |next| next - 1),
                    earlier: manifest.bases.last().and_then(|it| it.object),
                    turn: now.unix / DAY_MILLIS + manifest.bases.len() as u64,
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

    fn next_housekeeping(&mut self, now: Now, standing: &Standing) -> Vec<Action> {
        let (is_writer, may_prune) = (self.is_writer(standing), self.may_prune(now, standing));
        let is_basing = matches!(self.base, BaseWork::Running { .. } | BaseWork::Added(_));
        let Some(view) = self.view.as_mut().filter(|it| it.manifest.number > 0) else {
            return Vec::new();
        };
        let (housekeeping, mut actions) = (&mut self.housekeeping, Vec::new());
        if !may_prune && !housekeeping.holes.is_empty() {
            // Nothing would tell this process that the objects are back.
            housekeeping.doubt_store();
            view.manifest.holes = Holes::default();
        }
        if is_writer && view.verdict != Verdict::Open {
            actions.extend(housekeeping.next_survey(&view.manifest, now.elapsed));
        }
        if may_prune && view.verdict != Verdict::Open {
            actions.extend(housekeeping.next_sweep(&view.manifest, now));
        }
        if is_writer || is_basing {
            actions.extend(housekeeping.next_forget(&view.manifest));
        }
        actions
    }

    /// The writer prunes. In a full store no other member can become the writer, so there any may.
    fn may_prune(&self, now: Now, standing: &Standing) -> bool {
        match self.settings.purpose {
            Purpose::Continuous => {
                self.is_writer(standing) || self.housekeeping.is_store_full(now.elapsed)
            }
            Purpose::OneBase => self.base_in_archive().is_some() && !self.is_pruned_by_members(),
        }
    }

    /// Whether the members write this archive, so that a backup leaves the pruning to them.
    ///
    /// They are set to keep ten years, and somebody copies a command with `--archive-keep 30d` from the manual.
    pub fn is_pruned_by_members(&self) -> bool {
        mutant!(BackupPrunesForMembers => return false);
        self.view.as_ref().is_some_and(|View { manifest, .. }| {
            manifest.has_runs() && (self.standing.has_archive || !manifest.have_runs_ended())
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
        let is_due = |it: &View| self.housekeeping.is_pruning_due(&it.manifest, now);
        let is_due = self.view.as_ref().is_some_and(is_due) && !self.is_pruned_by_members();
        !self.housekeeping.is_forgetting
            && (!is_due || self.housekeeping.is_sweep_resting(now.elapsed))
    }

    /// Whether its own base is being uploaded, or waits for a manifest.
    pub fn is_taking_base(&self) -> bool {
        matches!(self.base, BaseWork::Running { .. } | BaseWork::Taken { .. })
    }

    /// Whether the basing in the archive is this process's, if there is one.
    pub fn holds_basing(&self) -> Option<bool> {
        self.view.as_ref()?.manifest.basing.map(|it| it.taker == self.settings.process)
    }

    /// Whether it has seen the archive, and has no base to go on with there.
    pub fn has_no_basing(&self) -> bool {
        self.view.as_ref().is_some_and(|it| it.manifest.number > 0)
            && self.holds_basing() != Some(true)
    }

    /// Whether the archive that it has seen is no longer at its URL.
    pub fn has_vanished(&self) -> bool {
        self.vanished.is_some()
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
            let index = view
                .manifest
                .spans
                .last()
                .filter(|_| index == 0)
                .map_or(index, |it| it.last.index.0);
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
        let (mut gaps, lag_ms) =
            (manifest.map(Manifest::gaps).unwrap_or_default(), self.lag.millis(now.elapsed));
        gaps.retain(|it| !it.is_pending);
        let open_gap = gaps.last().filter(|it| it.last_revision.is_none());
        let open_gap = manifest.zip(open_gap).map(|(manifest, gap)| explain_gap(manifest, gap));
        let vanished = self.vanished.as_ref().map(|(last, _)| {
            format!(
                "all that it had up to revision {} has vanished, as if its mount were gone. Bring that back, or restart \
                 this member to accept a new archive",
                last.anchor.map_or(0, |it| it.index.0)
            )
        });
        let lossy = manifest.and_then(|it| {
            let base = it.lossy_base_that_holds_pruning(self.housekeeping.cutoff(it, now)?)?;
            Some(format!(
                "it is not pruned, since the base of revision {} lacks values that the cluster has lost, and older \
                 objects may have the last copy",
                base.index.0
            ))
        });
        let lag = (lag_ms >= ALARM_MILLIS)
            .then(|| format!("it lacks the revisions after {}", self.archived().0));
        let failure = self.faults.iter().next_back().map(|(_, why)| why.to_owned());
        let faults: Vec<_> =
            [vanished, open_gap, lossy, lag, failure].into_iter().flatten().collect();
        let last_base = manifest.and_then(|it| it.bases.iter().map(|it| it.millis).max());
        Report {
            is_writer: manifest.is_some() && self.is_writer(&self.standing),
            archived_index: self.archived().0,
            lag_ms,
            gaps,
            last_base_at: last_base.map(|millis| millis / 1000),
            alarm: self.refusal(now).or_else(|| (!faults.is_empty()).then(|| faults.join("; "))),
            trail: self.settings.trail.clone(),
        }
    }
}

/// Why the `open` gap of a manifest is there.
fn explain_gap(manifest: &Manifest, open: &Gap) -> String {
    let is_forced = |it: &Claim| !it.is_planned && open.first_revision <= it.lineage.first_index.0;
    let cause = if !manifest.as_stored().gaps().contains(open) {
        "objects are missing or damaged, so the present cannot be restored"
    } else if manifest.claim.as_ref().is_some_and(is_forced) {
        "a forced promotion has begun a new history"
    } else {
        "the log dropped entries before they were archived"
    };
    format!(
        "{cause}. Nothing from revision {} on can be restored until a new base is whole",
        open.first_revision
    )
}
