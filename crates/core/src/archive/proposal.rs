//! What an archiver wants in the next manifest.
//!
//! Who writes is decided by patience. Each member waits for the archive to move on, for a time that grows with its rank, and
//! then names itself. So a member that is down, behind or cut off from the store is replaced without a message. A former
//! writer still adds the runs that it has uploaded, so even members that keep replacing each other make progress.

use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::archiver::{Archiver, BaseWork};
use super::claim::Claim;
use super::housekeeping::DAY_MILLIS;
use super::io::{Creation, Now, Purpose, Standing};
use super::manifest::{Base, Basing, Manifest, ObjectId, Page};
use super::view::{Verdict, View, patience_for};

/// The first member in rank takes over from a silent writer after this long, and each other waits one step more.
const PATIENCE_MILLIS: u64 = 1000;
const RANK_STEP_MILLIS: u64 = 500;
/// A writer that moves on, but lags by this much, is replaced once it has had its turn.
const LAG_MILLIS_MAX: u64 = 5000;
const TURN_MILLIS: u64 = 30_000;
/// How long a stranded archive waits for a member that still has the next entry.
const STRANDED_MILLIS: u64 = 6000;
/// A process that has never had that entry waits for so long. The others may still be in a request that the outage has swallowed.
const NEWCOMER_STRANDED_MILLIS: u64 = 35_000;
/// The taker of a base renews its basing this often.
const RENEWAL_MILLIS: u64 = 4000;
/// No base is taken for fewer bytes of runs than this, however small the state.
const RUN_BYTES_PER_BASE_MIN: u64 = 1 << 30;
/// Nor are more than about so many taken for the runs' size within the time that is kept, since each manifest lists them all.
const BASES_MAX: u64 = 512;

impl Archiver {
    /// The next manifest, if there is anything to change.
    pub(super) fn propose(&self, now: Now, standing: &Standing) -> Option<Creation> {
        let view = self.view.as_ref()?;
        let mut next = view.manifest.clone();
        next.number += 1;
        if next.number == 1 {
            (next.cluster_id, next.pruned_at) = (standing.cluster_id, now.earlier());
            next.claim.clone_from(&self.claim);
        }
        let unchanged = next.clone();
        let mut creation = Creation::after(&view.manifest, Manifest::default());
        if view.verdict != Verdict::Open {
            if self.settings.purpose == Purpose::Continuous {
                self.propose_writer(view, &mut next, now, standing);
                self.propose_runs(view, &mut next, &mut creation);
            }
            self.propose_base(view, &mut next, now, standing);
            if self.has_second_clock(&next, now, standing) {
                self.housekeeping.prune(&mut next, now);
            }
        }
        self.propose_renewal(view, &mut next, now.elapsed);
        let is_new = |it: &&Base| !unchanged.bases.contains(it);
        creation.base = next.bases.iter().filter(is_new).find_map(|it| it.object);
        let frees_room = next.pruned_through > unchanged.pruned_through
            || (unchanged.basing.is_some() && next.basing.is_none());
        creation.needs_room = frees_room && self.housekeeping.is_store_full(now.elapsed);
        (next != unchanged).then(|| Creation { manifest: next.as_stored(), ..creation })
    }

    /// Whether the archive's last mark is from another machine, or no other can be had. Otherwise one wrong clock would prune alone.
    fn has_second_clock(&self, manifest: &Manifest, now: Now, standing: &Standing) -> bool {
        let marked = manifest.spans.iter().rfind(|it| it.times.is_some());
        self.settings.purpose == Purpose::OneBase
            || standing.is_alone
            || self.housekeeping.is_store_full(now.elapsed)
            || marked.is_none_or(|it| {
                self.may_have_led_through.is_some_and(|led| led + 1 < it.last.index)
            })
    }

    /// A leader writes only until a follower relieves it, unless none can.
    fn is_settled(view: &View, now: Now, standing: &Standing) -> bool {
        standing.leader != Some(standing.member)
            || standing.rank == 0
            || now.elapsed >= view.writer_since + LAG_MILLIS_MAX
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
        let has_had_entry = self.first_entry_ever.is_some_and(|it| it <= wanted);
        let stranded_millis = if has_had_entry || standing.is_alone {
            STRANDED_MILLIS
        } else {
            NEWCOMER_STRANDED_MILLIS
        };
        if !lacks_entry {
            if !is_trimmed && self.has_waited_to_write(view, now.elapsed, standing) {
                next.writer = standing.member;
            }
        } else if !next.is_stranded {
            next.is_stranded = next.writer == standing.member
                || self.has_waited_to_write(view, now.elapsed, standing);
            mutant!(GiveUpOnEntriesAlone => if next.is_stranded { next.begin_gap(standing.member) });
        } else if view.asked_at >= view.quiet_since + stranded_millis {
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

    fn propose_runs(&self, view: &View, next: &mut Manifest, creation: &mut Creation) {
        if view.verdict != Verdict::Ours {
            return;
        }
        for run in self.runs.iter().map_while(|it| it.uploaded.clone()) {
            if !next.takes_run_from(run.first) {
                break;
            }
            creation.runs.push(run.clone());
            let (born, mut encoded) = (next.number, Vec::new());
            let spans = next.add_run(run, self.settings.page_spans, |page: Page| {
                encoded.push(page.encode());
                ObjectId::new(born, (self.settings.hash)(&encoded[encoded.len() - 1]))
            });
            creation.pages.extend(spans.into_iter().zip(encoded));
        }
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
                let is_first = is_backup
                    || (self.is_writer(standing) && Self::is_settled(view, now, standing));
                let wait =
                    if is_first && next.basing.is_none() { 0 } else { patience_for(next.basing) };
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
        let mut bases = manifest.usable_bases().filter(|it| it.takes_runs());
        let Some(last) = bases.clone().next_back() else { return false };
        let interval =
            self.settings.keep_millis.map_or(DAY_MILLIS, |keep| DAY_MILLIS.min(keep / 2));
        // A base that a wrong clock has dated far ahead would never grow old.
        let taken_at = bases.rfind(|it| it.millis <= now.unix + interval).unwrap_or(last).millis;
        // Beside a leader whose clock is fast, every new base has such a date, and none would count.
        let seen_age = self.base_added_at.map_or(u64::MAX, |at| now.elapsed - at);
        let age = now.unix.saturating_sub(taken_at).min(seen_age);
        let is_outgrown = manifest.bytes_since_base / intervals
            >= last.bytes.max(RUN_BYTES_PER_BASE_MIN)
            && age >= self.settings.keep_millis.map_or(0, |keep| keep / BASES_MAX);
        manifest.next.is_some_and(|next| next > last.index + 1)
            && (is_outgrown || age / intervals >= interval)
    }
}

impl Creation {
    /// That of a `manifest` which adds no object.
    pub fn after(predecessor: &Manifest, manifest: Manifest) -> Self {
        let (predecessor, pages, runs) = (predecessor.as_stored(), Vec::new(), Vec::new());
        Self { manifest, pages, predecessor, runs, base: None, needs_room: false }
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
        let mut next = has_right.then(|| self.as_stored())?;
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
