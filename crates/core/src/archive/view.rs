//! What an archiver has seen of the archive, and whether that is of its own history.

use tidemark_mutant::mutant;

use super::manifest::{Anchor, Basing, Manifest, Span};
use super::trail::Trail;

/// A basing that is not seen to be renewed for this long is lost.
pub(super) const BASING_MILLIS: u64 = 20_000;
/// A long one may be silent for so much more for each manifest that it has lasted, which is at most a quarter of its age.
const BASING_MILLIS_PER_MANIFEST: u64 = 50;
const BASING_MILLIS_MAX: u64 = 30 * 60 * 1000;

/// For how long others wait for the silent taker of a base. After hours of upload, its restart is worth waiting for.
pub(super) fn patience_for(basing: Option<Basing>) -> u64 {
    let manifests = basing.map_or(0, |it| it.renewed.saturating_sub(it.born));
    manifests.saturating_mul(BASING_MILLIS_PER_MANIFEST).clamp(BASING_MILLIS, BASING_MILLIS_MAX)
}

/// The last manifest that was looked at, and since when this process has seen its parts as they are.
pub(super) struct View {
    /// In an empty archive, it has the number 0.
    pub manifest: Manifest,
    pub verdict: Verdict,
    /// When the look began. So the manifest was the newest at this time or later.
    pub asked_at: u64,
    pub writer_since: u64,
    /// Of the writer, the next entry and whether the archive is stranded.
    pub quiet_since: u64,
    /// Of the basing and the number of bases.
    pub basing_since: u64,
    /// Since when its anchor has been beyond this member's entries.
    pub ahead_since: Option<u64>,
    /// Whether its anchor has yet to be compared.
    pub needs_hash: bool,
}

/// Whether the manifest's anchor is in this member's history.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Verdict {
    /// That has yet to be asked, perhaps because the member does not have the entry yet.
    Open,
    /// It is, or there is no anchor.
    Ours,
    /// The log has dropped that entry.
    Trimmed,
    Other,
}

impl View {
    pub fn after(before: Option<&Self>, manifest: Manifest, asked_at: u64, now: u64) -> Self {
        let since = |is_same: fn(&Manifest, &Manifest) -> bool, since: fn(&Self) -> u64| {
            before.filter(|it| is_same(&it.manifest, &manifest)).map_or(now, since)
        };
        let is_same_anchor = before.is_some_and(|it| it.manifest.anchor == manifest.anchor);
        let is_judged =
            |it: &&Self| is_same_anchor && !it.needs_hash && it.verdict != Verdict::Trimmed;
        let (verdict, needs_hash) = match (before.filter(is_judged), before) {
            _ if manifest.anchor.is_none() && manifest.spans.is_empty() => (Verdict::Ours, false),
            (Some(judged), _) => (judged.verdict, false),
            (_, Some(it)) if it.verdict == Verdict::Other => (Verdict::Other, true),
            _ => (Verdict::Open, true),
        };
        Self {
            verdict,
            needs_hash,
            asked_at,
            writer_since: since(|a, b| a.writer == b.writer, |it| it.writer_since),
            quiet_since: since(
                |a, b| (a.writer, a.next, a.is_stranded) == (b.writer, b.next, b.is_stranded),
                |it| it.quiet_since,
            ),
            basing_since: since(
                |a, b| (a.basing, a.bases.last()) == (b.basing, b.bases.last()),
                |it| it.basing_since,
            ),
            ahead_since: before.and_then(|it| it.ahead_since).filter(|_| verdict == Verdict::Open),
            manifest,
        }
    }

    /// The last sample of the `trail` that the runs have, and its span.
    pub fn sample_to_compare(&self, trail: &Trail) -> Option<(Anchor, &Span)> {
        mutant!(ForgetOwnHistory => return None);
        let samples = trail.samples().iter().filter(|it| !self.manifest.is_dead_span(it.index));
        let mut pairs =
            samples.flat_map(|sample| self.manifest.spans.iter().map(move |it| (*sample, it)));
        pairs.rfind(|(sample, span)| (span.first..=span.last.index).contains(&sample.index))
    }

    /// Takes the verdict of a sample, if the log has dropped the anchor, or a gap has left none.
    pub fn judge_by_sample(&mut self, own: u64, theirs: Option<u64>) {
        self.judge(None);
        mutant!(ContinueAnotherHistory => return);
        if theirs.is_some_and(|it| it != own) {
            self.verdict = Verdict::Other;
        }
    }

    /// Compares the anchor with the `own` hash of that entry.
    ///
    /// A cluster's VMs are cloned, and both copies go on. If each added its runs, a restore would get the first half of one
    /// history and the second half of the other.
    pub fn judge(&mut self, own: Option<u64>) {
        (self.ahead_since, self.needs_hash) = (None, false);
        let Some(Anchor { hash: theirs, .. }) = self.manifest.anchor else {
            return self.verdict = Verdict::Ours;
        };
        mutant!(ContinueAnotherHistory => return self.verdict = Verdict::Ours);
        self.verdict = match own {
            // Otherwise the log would drop the evidence of a fork, and this member would take over after a gap.
            None if self.verdict == Verdict::Other => Verdict::Other,
            None => Verdict::Trimmed,
            Some(own) if own == theirs => Verdict::Ours,
            Some(_) => Verdict::Other,
        };
    }
}
