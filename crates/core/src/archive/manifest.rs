//! What a manifest says, and the changes that lead from one to the next.

use serde::{Deserialize, Serialize};
use tidemark_log::Index;
use tidemark_mutant::mutant;

use super::claim::Claim;
use super::holes::{Flaw, Holes};

/// No index or count in a sound archive comes near this, so sums of them cannot overflow.
const NUMBER_MAX: u64 = 1 << 62;
const BORN_BYTES: usize = 6;
const DEPTH_MAX: u8 = 48;
/// So many of the last manifests are kept, and at times twice as many.
pub(super) const MANIFESTS_KEPT: u64 = 32;
/// An older one is kept for so many times the highest power of two that divides its number.
const MILESTONE_FACTOR: u64 = 4;

/// Names an object and proves its bytes. It has the number of the manifest under which the object was *born*, and
/// then 26 bytes of its hash.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ObjectId(pub [u8; 32]);

impl ObjectId {
    /// The id of an object with this `hash`.
    pub fn new(born: u64, mut hash: [u8; 32]) -> Self {
        hash[..BORN_BYTES].copy_from_slice(&born.to_be_bytes()[8 - BORN_BYTES..]);
        Self(hash)
    }

    /// The number of the manifest under which its upload began.
    pub fn born(self) -> u64 {
        self.0[..BORN_BYTES].iter().fold(0, |number, byte| number << 8 | u64::from(*byte))
    }
}

/// An entry, by the [hash](tidemark_kv::link::hash_of) that covers all entries before it too.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Anchor {
    /// Its index.
    pub index: Index,
    /// Its hash.
    pub hash: u64,
}

/// The [time marks](tidemark_kv::MarkTime) among some entries, in milliseconds since 1970. Leaders' clocks differ, so
/// they need not be in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Times {
    /// The lowest.
    pub earliest: u64,
    /// The highest.
    pub latest: u64,
    /// That of the last mark.
    pub last: u64,
}

impl Times {
    /// Those of one mark.
    pub fn of(millis: u64) -> Self {
        Self { earliest: millis, latest: millis, last: millis }
    }

    /// These, and then the `next`.
    #[must_use]
    pub fn then(self, next: Self) -> Self {
        Self {
            earliest: self.earliest.min(next.earliest),
            latest: self.latest.max(next.latest),
            last: next.last,
        }
    }
}

/// Consecutive entries: a run, or a [`Page`] of smaller spans.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    /// Its first entry.
    pub first: Index,
    /// The link in that entry, if it has one.
    pub link: Option<u64>,
    /// Its last entry.
    pub last: Anchor,
    /// Its time marks, if it has any.
    pub times: Option<Times>,
    /// The size of its runs.
    pub bytes: u64,
    /// 0 for a run. A page has one more than its spans.
    pub depth: u8,
    /// The run or the page.
    pub object: ObjectId,
}

impl Span {
    /// Whether the entries of `next` follow these in one history.
    pub fn is_followed_by(&self, next: &Self) -> bool {
        self.last.index + 1 == next.first && next.link.is_none_or(|link| link == self.last.hash)
    }

    fn is_sound(&self) -> bool {
        (1..=self.last.index.0).contains(&self.first.0)
            && self.last.index.0.max(self.bytes) < NUMBER_MAX
            && self.depth <= DEPTH_MAX
    }
}

/// Spans that have left the manifest, so that it stays small.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page(pub Vec<Span>);

impl Page {
    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a vector takes any length")
    }

    /// Decodes the page that `span` names, unless the bytes are of other entries.
    pub fn decode(bytes: &[u8], span: &Span) -> Option<Self> {
        let (page, []) = postcard::take_from_bytes::<Self>(bytes).ok()? else { return None };
        let is_sound = page.0.iter().all(|it| it.is_sound() && it.depth + 1 == span.depth)
            && page.0.is_sorted_by(Span::is_followed_by);
        (is_sound && page.span(span.object).as_ref() == Some(span)).then_some(page)
    }

    fn span(&self, object: ObjectId) -> Option<Span> {
        let (first, last) = (self.0.first()?, self.0.last()?);
        Some(Span {
            last: last.last,
            times: self.0.iter().filter_map(|it| it.times).reduce(Times::then),
            bytes: self.0.iter().fold(0, |sum, it| sum.saturating_add(it.bytes)),
            depth: first.depth + 1,
            object,
            ..*first
        })
    }
}

/// A whole state.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Base {
    /// The last entry that it has applied.
    pub index: Index,
    /// That entry's hash, if the base is known to be of the same history as the runs.
    pub hash: Option<u64>,
    /// All of it had been committed at this time, in milliseconds since 1970.
    pub millis: u64,
    /// The size of its files.
    pub bytes: u64,
    /// The list of its objects. The empty state, with which a new cluster begins, has none.
    pub object: Option<ObjectId>,
}

impl Base {
    /// Whether runs may be applied to it.
    pub fn takes_runs(&self) -> bool {
        self.hash.is_some() || self.object.is_none()
    }
}

/// Says that a base is being taken. There is one at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Basing {
    /// The manifest that first said so. Every object that the base uploads is born under it.
    pub born: u64,
    /// The [process](super::Settings::process) that takes it.
    pub taker: u64,
    /// The manifest with which that process last showed that it is alive.
    pub renewed: u64,
}

/// All that an archive holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The first is 1.
    pub number: u64,
    /// The only cluster that may write here.
    pub cluster_id: u64,
    /// The member that should upload the next runs, or 0. It is advice: any member may add any run that fits.
    pub writer: u64,
    /// A member has found that its log no longer has the next entry.
    pub is_stranded: bool,
    /// Where the next run must begin. Without it, as after a gap, a run may begin anywhere beyond the last.
    pub next: Option<Index>,
    /// The highest entry of the runs and of the bases that take runs, since the last gap. Whoever adds either must have it
    /// in its own history, so all of them are of one history.
    pub anchor: Option<Anchor>,
    /// In order.
    pub spans: Vec<Span>,
    /// In the order of their indexes.
    pub bases: Vec<Base>,
    /// The base that is under way.
    pub basing: Option<Basing>,
    /// The size of the runs that were added after the last base.
    pub bytes_since_base: u64,
    /// No restore needs the entries up to here. A page may still name some of them.
    pub pruned_through: Index,
    /// When it was last pruned, in milliseconds since 1970.
    pub pruned_at: u64,
    /// Present if a promotion has made that cluster. It follows the other fields, as JSON.
    #[serde(skip)]
    pub claim: Option<Claim>,
    /// What its reader has found the store to lack. It is not stored.
    #[serde(skip)]
    pub holes: Holes,
}

impl Manifest {
    /// As the store has it.
    #[must_use]
    pub fn as_stored(&self) -> Self {
        Self { holes: Holes::default(), ..self.clone() }
    }

    /// What is known to be wrong with one of its bases.
    pub fn flaw_of(&self, base: &Base) -> Option<Flaw> {
        self.holes.flaw(base.object?.born())
    }

    /// The bases that are not known to be broken.
    pub fn usable_bases(&self) -> impl DoubleEndedIterator<Item = &Base> + Clone {
        self.bases.iter().filter(|it| self.flaw_of(it) != Some(Flaw::Broken))
    }

    /// Its bytes.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = postcard::to_stdvec(self).expect("a vector takes any length");
        if let Some(claim) = &self.claim {
            serde_json::to_writer(&mut bytes, claim).expect("it has a JSON form");
        }
        bytes
    }

    /// Decodes a manifest, unless it contradicts itself.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut manifest, claim) = postcard::take_from_bytes::<Self>(bytes).ok()?;
        if !claim.is_empty() {
            manifest.claim = Some(serde_json::from_slice(claim).ok()?);
        }
        manifest.is_sound().then_some(manifest)
    }

    pub(super) fn is_sound(&self) -> bool {
        let indexes = (self.bases.iter().map(|it| it.index))
            .chain(self.anchor.map(|it| it.index))
            .chain([self.pruned_through]);
        let numbers = indexes.map(|it| it.0).chain([self.bytes_since_base, self.pruned_at]);
        (1..1 << (8 * BORN_BYTES)).contains(&self.number)
            && numbers.chain(self.bases.iter().map(|it| it.millis)).all(|it| it < NUMBER_MAX)
            && self.next.is_none_or(|it| (1..=NUMBER_MAX).contains(&it.0))
            && self.claim.as_ref().is_none_or(|it| it.cluster_id == self.cluster_id)
            && self.spans.iter().all(Span::is_sound)
            && self.spans.is_sorted_by(|one, next| one.last.index < next.first)
            && self.bases.is_sorted_by_key(|it| it.index)
            && self.bases.iter().all(|it| it.object.is_some() || it.index == Index(0))
    }

    /// Whether a run that begins at `first` may be added.
    pub(super) fn takes_run_from(&self, first: Index) -> bool {
        let last = self.spans.last().map_or(self.pruned_through, |it| it.last.index);
        self.next.map_or(first > last, |next| first == next)
    }

    /// Adds a run. Each `page_spans` spans of one depth become a page, which must be stored before this manifest.
    pub(super) fn add_run(
        &mut self,
        run: Span,
        page_spans: usize,
        mut store: impl FnMut(Page) -> ObjectId,
    ) -> Vec<Span> {
        assert!(self.takes_run_from(run.first), "a run continues the archive");
        self.raise_anchor(run.last);
        (self.next, self.is_stranded) = (Some(run.last.index + 1), false);
        self.bytes_since_base += run.bytes;
        self.spans.push(run);
        let mut pages = Vec::new();
        while let Some(at) = self.spans.len().checked_sub(page_spans)
            && self.spans[at..].is_sorted_by(|a, b| a.depth == b.depth && a.is_followed_by(b))
        {
            let page = Page(self.spans.split_off(at));
            let span = page.span(store(page.clone())).expect("a page is not empty");
            pages.push(span.clone());
            self.spans.push(span);
        }
        pages
    }

    pub(super) fn add_base(&mut self, base: Base) {
        if let Some(hash) = base.hash {
            self.raise_anchor(Anchor { index: base.index, hash });
        }
        if base.takes_runs() {
            self.bytes_since_base = 0;
        }
        self.bases.insert(self.bases.partition_point(|it| it.index <= base.index), base);
    }

    fn raise_anchor(&mut self, anchor: Anchor) {
        if self.anchor.is_none_or(|it| it.index < anchor.index) {
            self.anchor = Some(anchor);
        }
    }

    /// Gives up whatever no restore to the time `cutoff`, or to a later one, needs. The last base always stays.
    pub fn prune(&mut self, cutoff: u64) {
        let Some(&old) = self.bases_up_to(cutoff).filter(|it| self.may_come_first(it)).last()
        else {
            return;
        };
        // A backup that takes no runs cannot stand in for the base before it.
        let oldest_kept =
            *self.base_for(old.index + 1).filter(|it| it.index <= old.index).unwrap_or(&old);
        self.bases.retain(|it| it.index >= oldest_kept.index);
        self.pruned_through = self.pruned_through.max(oldest_kept.index);
        mutant!(PruneNeededRun => self.pruned_through = self.bases[self.bases.len() - 1].index);
        self.spans.retain(|it| it.last.index > self.pruned_through);
    }

    /// The bases that are as old as `cutoff`. One that a wrong clock has dated far ahead would keep all later ones for ever.
    fn bases_up_to(&self, cutoff: u64) -> impl Iterator<Item = &Base> {
        let present = self.last_time().unwrap_or(0).max(cutoff);
        let dated = self.bases.iter().filter(move |it| it.millis <= present);
        dated.take_while(move |it| it.millis <= cutoff)
    }

    /// Whether the bases and the runs before this base hold no last good copy.
    ///
    /// Ada's booking rots on the only member, so Tuesday's base lacks it. Monday's base and its runs can still give it.
    fn may_come_first(&self, base: &Base) -> bool {
        mutant!(PruneLastGoodCopy => return true);
        let first = self.usable_bases().next().and_then(|it| self.flaw_of(it));
        self.flaw_of(base).is_none_or(|flaw| Some(flaw) == first)
    }

    /// The last base, if it lacks values, and older ones are kept beyond the `cutoff` for such a reason.
    pub(super) fn lossy_base_that_holds_pruning(&self, cutoff: u64) -> Option<&Base> {
        let is_lossy = |it: &&Base| matches!(self.flaw_of(it), Some(Flaw::LacksValues(_)));
        let holds = |it: &&Base| is_lossy(it) && !self.may_come_first(it);
        self.bases_up_to(cutoff).last().filter(holds).and(self.bases.last().filter(holds))
    }

    /// Whether the earlier manifest with this number may be deleted.
    ///
    /// A few stay, which lie further apart the older they are. A tool that copies a live archive lists all names first, and
    /// comes to the manifests hours later. It would find none of them, and its copy would restore nothing.
    pub fn is_dead_manifest(&self, number: u64) -> bool {
        let age = self.number.saturating_sub(number);
        let is_milestone = age / MILESTONE_FACTOR < 1 << number.trailing_zeros().min(48)
            || (number > 1 && number.is_power_of_two() && self.pruned_through == Index(0));
        age > MANIFESTS_KEPT && !is_milestone
    }

    pub(super) fn shares_base_with(&self, other: &Self) -> bool {
        self.bases.iter().any(|it| other.bases.contains(it))
    }

    /// Whether it has what an `earlier` one had, or has been written for long enough to have pruned that or to have begun before it.
    ///
    /// If not, it is a new archive, or what a member once wrote under its mount point.
    pub(super) fn has_past_of(&self, earlier: &Self) -> bool {
        let Some(first) = earlier.bases.first() else { return true };
        let is_older = self.bases.first().is_some_and(|it| it.millis <= first.millis);
        let has_pruned = self.pruned_through > Index(0) && self.next > Some(first.index);
        self.shares_base_with(earlier)
            || (2 * self.number >= earlier.number && (is_older || has_pruned))
    }

    /// Whether a run or a page that ends at `last` may be deleted. `pruned_through` never falls, so no later manifest needs it either.
    pub fn is_dead_span(&self, last: Index) -> bool {
        last <= self.pruned_through
    }

    /// Whether the objects that a base has uploaded under the manifest `born` may be deleted, apart from those that the bases
    /// here name.
    ///
    /// No later manifest can name them: a base is added only while its [`Basing`] stands, and takes objects over only
    /// from the last base. Otherwise a member could pause during its upload, and return to add a base that has been deleted.
    pub fn is_dead_base(&self, born: u64) -> bool {
        mutant!(SweepBaseUnderWay => return born <= self.number && !self.has_base_born(born));
        born <= self.number
            && !self.has_base_born(born)
            && self.basing.is_none_or(|it| it.born != born)
    }

    pub(super) fn has_base_born(&self, born: u64) -> bool {
        self.bases.iter().any(|it| it.object.is_some_and(|it| it.born() == born))
    }
}
