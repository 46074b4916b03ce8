//! What an archiver wants in the next manifest.
//!
//! Who writes is decided by patience. Each member waits for the archive to move on, for a time that grows with its rank, and
//! then names itself. So a member that is down, behind or cut off from the store is replaced without a message. A former
//! writer still adds the runs that it has uploaded, so even members that keep replacing each other make progress.

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::archiver::{Archiver, BaseWork, SweepWork};
use super::claim::Claim;
use super::io::{Now, Purpose, Standing};
use super::manifest::{Base, Basing, Manifest, ObjectId, Page, Span};
use super::view::{BASING_MILLIS, Verdict, View};

/// The first member in rank takes over from a silent writer after this long, and each other waits one step more.
const PATIENCE_MILLIS: u64 = 1000;
const RANK_STEP_MILLIS: u64 = 500;
/// A writer that moves on, but lags by this much, is replaced once it has had its turn.
const LAG_MILLIS_MAX: u64 = 5000;
const TURN_MILLIS: u64 = 30_000;
/// How long a stranded archive waits for a member that still has the next entry.
const STRANDED_MILLIS: u64 = 6000;
/// The taker of a base renews its basing this often.
const RENEWAL_MILLIS: u64 = 4000;
/// No base is taken for fewer bytes of runs than this, however small the state.
const RUN_BYTES_PER_BASE_MIN: u64 = 1 << 30;
const DAY_MILLIS: u64 = 24 * 60 * 60 * 1000;

type Pages = Vec<(Span, Vec<u8>)>;

impl Archiver {
    /// The next manifest and its new pages, if there is anything to change.
    pub(super) fn propose(&self, now: Now, standing: &Standing) -> Option<(Manifest, Pages)> {
        let view = self.view.as_ref()?;
        let mut next = view.manifest.clone();
        next.number += 1;
        if next.number == 1 {
            (next.cluster_id, next.pruned_at) = (standing.cluster_id, now.unix);
            next.claim.clone_from(&self.claim);
        }
        let unchanged = next.clone();
        let mut pages = Vec::new();
        if view.verdict != Verdict::Open {
            if self.settings.purpose == Purpose::Continuous {
                self.propose_writer(view, &mut next, now, standing);
                pages = self.propose_runs(view, &mut next);
            }
            self.propose_base(view, &mut next, now, standing);
            self.propose_pruning(&mut next, now);
        }
        self.propose_renewal(view, &mut next, now.elapsed);
        (next != unchanged).then_some((next, pages))
    }

    fn propose_writer(&self, view: &View, next: &mut Manifest, now: Now, standing: &Standing) {
        let is_trimmed = view.verdict == Verdict::Trimmed;
        let Some(wanted) = next.next else {
            if next.writer == 0 || self.has_waited_to_write(view, now.elapsed, standing) {
                next.writer = standing.member;
            }
            if next.number == 1 && Self::is_early(standing) {
                next.next = Some(Index(1));
                next.add_base(Base {
                    index: Index(0),
                    hash: None,
                    millis: now.unix,
                    bytes: 0,
                    object: None,
                });
            }
            // It is that of an old backup, which no run will continue.
            next.anchor.take_if(|_| is_trimmed && next.writer == standing.member);
            return;
        };
        let lacks_entry = wanted <= standing.limit() && (is_trimmed || wanted < standing.log_first);
        if !lacks_entry {
            if !is_trimmed && self.has_waited_to_write(view, now.elapsed, standing) {
                next.writer = standing.member;
            }
        } else if !next.is_stranded {
            next.is_stranded = next.writer == standing.member
                || self.has_waited_to_write(view, now.elapsed, standing);
            mutant!(GiveUpOnEntriesAlone => if next.is_stranded { next.begin_gap(standing.member) });
        } else if view.asked_at >= view.quiet_since + STRANDED_MILLIS {
            // Marking the archive has shown that the store works, and no member has brought the entry since.
            next.begin_gap(standing.member);
        }
    }

    fn has_waited_to_write(&self, view: &View, now: u64, standing: &Standing) -> bool {
        let (manifest, ranks_turn) = (&view.manifest, standing.rank * RANK_STEP_MILLIS);
        let Some(lag_since) = self.lag.since() else { return false };
        let is_leader = standing.leader == Some(standing.member);
        let silent_at = view.quiet_since.max(lag_since) + PATIENCE_MILLIS;
        let slow_at = (view.writer_since + TURN_MILLIS).max(lag_since + LAG_MILLIS_MAX);
        // The leader has the least time to spare.
        let relieves_leader = standing.leader == Some(manifest.writer) && !is_leader;
        let due_at = if relieves_leader { view.writer_since } else { silent_at.min(slow_at) };
        manifest.is_stranded
            || (now >= self.claims_again_at && view.asked_at >= due_at + ranks_turn)
    }

    fn propose_runs(&self, view: &View, next: &mut Manifest) -> Pages {
        let mut pages = Vec::new();
        if view.verdict != Verdict::Ours {
            return pages;
        }
        for run in self.runs.iter().map_while(|it| it.uploaded.clone()) {
            if !next.takes_run_from(run.first) {
                break;
            }
            let (born, mut encoded) = (next.number, Vec::new());
            let spans = next.add_run(run, self.settings.page_spans, |page: Page| {
                encoded.push(page.encode());
                ObjectId::new(born, (self.settings.hash)(&encoded[encoded.len() - 1]))
            });
            pages.extend(spans.into_iter().zip(encoded));
        }
        pages
    }

    fn propose_base(&self, view: &View, next: &mut Manifest, now: Now, standing: &Standing) {
        let (is_ours, is_backup) =
            (view.verdict == Verdict::Ours, self.settings.purpose == Purpose::OneBase);
        let own = next.basing.filter(|it| it.taker == self.settings.process);
        match self.base {
            BaseWork::Taken { born, base }
                if base.index <= standing.limit() && (is_ours || is_backup) =>
            {
                let stands = own.is_some_and(|it| it.born == born);
                mutant!(AddBaseWithoutBasing => if !stands { next.add_base(base) });
                if stands {
                    next.add_base(Base { hash: base.hash.filter(|_| is_ours), ..base });
                    next.basing = None;
                }
            }
            BaseWork::Resting(until) if until > now.elapsed => {
                next.basing.take_if(|_| own.is_some());
            }
            BaseWork::Resting(_) if own.is_none() => {
                // Others step in only if the writer keeps failing.
                // A leader writes only until a follower relieves it, unless none can.
                let is_settled = standing.leader != Some(standing.member)
                    || standing.rank == 0
                    || now.elapsed >= view.writer_since + LAG_MILLIS_MAX;
                let is_first = is_backup || (self.is_writer(standing) && is_settled);
                let wait = if is_first && next.basing.is_none() { 0 } else { BASING_MILLIS };
                let is_free = wait == 0 || view.asked_at >= view.basing_since + wait;
                let is_needed = is_first || next.lacks_base() || self.is_base_overdue(next, now);
                if is_free && (is_backup || (is_ours && is_needed && self.is_base_due(next, now))) {
                    let (born, taker) = (next.number, self.settings.process);
                    next.basing = Some(Basing { born, taker, renewed: born });
                }
            }
            _ => {}
        }
    }

    fn propose_renewal(&self, view: &View, next: &mut Manifest, now: u64) {
        if let Some(basing) = next.basing.as_mut().filter(|it| it.taker == self.settings.process)
            && self.is_taking_base()
            && now >= view.basing_since + RENEWAL_MILLIS
        {
            basing.renewed = next.number;
        }
    }

    /// A restore replays at most as much as it has copied, and pruning needs a base that has grown old.
    fn is_base_due(&self, manifest: &Manifest, now: Now) -> bool {
        manifest.lacks_base() || self.is_last_base_behind(manifest, now, 1)
    }

    fn is_base_overdue(&self, manifest: &Manifest, now: Now) -> bool {
        self.is_last_base_behind(manifest, now, 2)
    }

    fn is_last_base_behind(&self, manifest: &Manifest, now: Now, intervals: u64) -> bool {
        let mut bases = manifest.bases.iter().filter(|it| it.takes_runs());
        let Some(last) = bases.clone().next_back() else { return false };
        let interval =
            self.settings.keep_millis.map_or(DAY_MILLIS, |keep| DAY_MILLIS.min(keep / 2));
        // A base that a wrong clock has dated far ahead would never grow old.
        let taken_at = bases.rfind(|it| it.millis <= now.unix + DAY_MILLIS).unwrap_or(last).millis;
        manifest.next.is_some_and(|next| next > last.index + 1)
            && (manifest.bytes_since_base / intervals >= last.bytes.max(RUN_BYTES_PER_BASE_MIN)
                || now.unix.saturating_sub(taken_at) / intervals >= interval)
    }

    pub(super) fn is_pruning_due(&self, manifest: &Manifest, now: Now) -> bool {
        let interval =
            self.settings.keep_millis.map_or(DAY_MILLIS, |keep| DAY_MILLIS.min(keep / 4));
        manifest.number > 0 && now.unix.abs_diff(manifest.pruned_at) >= interval
    }

    /// Age is counted from the earlier of this member's clock and the archive's last time, which is a leader's. So one
    /// clock that jumps ahead cannot prune everything.
    fn propose_pruning(&self, next: &mut Manifest, now: Now) {
        if self.sweep != SweepWork::Done(next.pruned_at) || !self.is_pruning_due(next, now) {
            return;
        }
        next.pruned_at = now.unix;
        if let (Some(keep), Some(last)) = (self.settings.keep_millis, next.last_time()) {
            next.prune(now.unix.min(last).saturating_sub(keep));
        }
    }
}

impl Manifest {
    /// Whether this is the archive of that cluster.
    pub fn is_of(&self, cluster_id: u64) -> bool {
        self.number > 0 && self.cluster_id == cluster_id
    }

    /// The next manifest, which gives the archive to that claim at the time `unix_millis`, unless it has no right to it.
    pub fn claimed_by(&self, claim: &Claim, unix_millis: u64) -> Option<Self> {
        let has_right = self.number == 0
            || claim.predecessors.contains(&self.cluster_id)
            || self.claim.as_ref().is_some_and(|earlier| claim.outbids(earlier));
        let mut next = has_right.then(|| self.clone())?;
        if !claim.is_planned {
            next.begin_gap(0);
        }
        if self.number == 0 {
            next.pruned_at = unix_millis;
        }
        (next.writer, next.basing) = (0, None);
        let (number, cluster_id) = (self.number + 1, claim.cluster_id);
        Some(Self { number, cluster_id, claim: Some(claim.clone()), ..next })
    }

    fn begin_gap(&mut self, writer: u64) {
        (self.next, self.anchor, self.is_stranded, self.writer) = (None, None, false, writer);
    }
}
