//! A simulated object store, and what can truly be restored from it.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use fastrand::Rng;
use tidemark_core::archive::{Base, Flaw, Holes, Manifest, ObjectId, Page, Span};
use tidemark_log::Index;

/// An entry that some cluster has committed. Its hash names it.
pub struct Entry {
    pub cluster_id: u64,
    pub parent: u64,
    pub committed_at: u64,
    /// By its leader's clock.
    pub marked_at: u64,
    pub is_lost: bool,
}

pub type Entries = std::collections::HashMap<u64, Entry>;

#[derive(Clone)]
pub enum Object {
    /// The hashes of its entries.
    Run(Span, Vec<u64>),
    Page(Span, Vec<u8>),
    Base {
        /// That of its last entry.
        hash: u64,
        files: Vec<ObjectId>,
        /// Names the values that it lacks.
        lacks: Option<u64>,
    },
    File,
}

#[derive(Clone, Default)]
pub struct Store {
    pub manifests: BTreeMap<u64, Manifest>,
    pub objects: BTreeMap<ObjectId, Object>,
    /// Every base that a newest manifest has had.
    pub added_bases: HashSet<ObjectId>,
    /// How many requests for a turn it has had.
    pub turns: u64,
    /// It takes no more objects and manifests than this.
    pub capacity: Option<usize>,
    /// The files that have rotted, and that nobody has read since.
    rotten: BTreeSet<ObjectId>,
    /// The objects that it has lost through no fault of an archiver's, and when that became noticeable.
    destroyed: BTreeMap<ObjectId, (Object, u64)>,
}

impl Store {
    pub fn newest(&self) -> Option<&Manifest> {
        self.manifests.values().next_back()
    }

    pub fn has(&self, manifest: &Manifest) -> bool {
        self.manifests
            .get(&manifest.number)
            .map_or(manifest.number == 0 && self.manifests.is_empty(), |it| it == manifest)
    }

    pub fn is_full(&self) -> bool {
        self.capacity.is_some_and(|it| self.objects.len() + self.manifests.len() >= it)
    }

    pub fn shows(&self, id: &ObjectId) -> bool {
        self.objects.contains_key(id)
    }

    /// Loses one object, or has a file rot. Half of the time it is a base's.
    pub fn harm(&mut self, rng: &mut Rng, now: u64) {
        let of_base = rng.bool();
        let is_fit = |it: &Object| of_base == matches!(it, Object::Base { .. } | Object::File);
        let fit: Vec<_> = self.objects.iter().filter(|it| is_fit(it.1)).map(|it| *it.0).collect();
        match rng.choice(fit) {
            Some(id) if matches!(self.objects[&id], Object::File) && rng.bool() => {
                self.rotten.insert(id);
            }
            Some(id) => self.destroy(id, now),
            None => {}
        }
    }

    pub fn destroy(&mut self, id: ObjectId, now: u64) {
        self.destroyed.extend(self.objects.remove(&id).map(|it| (id, (it, now))));
    }

    /// As it would be if nothing had been destroyed after this time.
    pub fn unharmed_since(&self, time: u64) -> Self {
        let mut store = self.clone();
        let recent = self.destroyed.iter().filter(|(_, (_, at))| *at >= time);
        store.objects.extend(recent.map(|(id, (object, _))| (*id, object.clone())));
        store
    }

    /// The file that a new base takes over from this one. It reads them all, and so finds those that have rotted.
    pub fn inherit(&mut self, base: ObjectId, now: u64) -> Option<ObjectId> {
        let files = self.files_of(base)?.to_vec();
        for file in &files {
            if self.rotten.remove(file) {
                self.destroy(*file, now);
            }
        }
        files.last().copied().filter(|it| self.shows(it))
    }

    fn files_of(&self, base: ObjectId) -> Option<&[ObjectId]> {
        if let Object::Base { files, .. } = self.objects.get(&base)? { Some(files) } else { None }
    }

    /// It lists and deletes at one moment, which may be long after the manifest was read.
    pub fn sweep(&mut self, by: &Manifest) {
        let (mut named, mut unknown_through) = (HashSet::new(), 0);
        for base in by.bases.iter().filter_map(|it| it.object) {
            match self.files_of(base) {
                Some(files) => named.extend(files.iter().copied()),
                None => unknown_through = unknown_through.max(base.born()),
            }
        }
        self.objects.retain(|id, object| match object {
            Object::Run(span, _) | Object::Page(span, _) => !by.is_dead_span(span.last.index),
            Object::Base { .. } | Object::File => {
                !by.is_dead_base(id.born()) || named.contains(id) || id.born() <= unknown_through
            }
        });
    }

    /// The runs under `spans` that end beyond `after`, in order. A missing run or page has no hashes.
    fn runs(&self, spans: &[Span], after: Index) -> Vec<(Span, Option<&[u64]>)> {
        let (mut runs, mut stack) = (Vec::new(), spans.iter().rev().cloned().collect::<Vec<_>>());
        while let Some(span) = stack.pop() {
            match self.objects.get(&span.object) {
                _ if span.last.index <= after => {}
                Some(Object::Page(_, bytes)) => {
                    stack.extend(
                        Page::decode(bytes, &span).expect("it is as named").0.into_iter().rev(),
                    );
                }
                Some(Object::Run(_, hashes)) => runs.push((span, Some(&hashes[..]))),
                _ => runs.push((span, None)),
            }
        }
        runs
    }

    pub fn hash_of(&self, index: Index, span: &Span) -> Option<u64> {
        let (run, hashes) = self.runs(std::slice::from_ref(span), index - 1).into_iter().next()?;
        Some(hashes?[(index.0 - run.first.0) as usize])
    }

    pub fn survey(&self, manifest: &Manifest) -> Holes {
        let mut holes = Holes::default();
        for (base, id) in manifest.bases.iter().filter_map(|it| Some((it, it.object?))) {
            match self.open(base) {
                Err(_) => holes.add_base(id.born(), Flaw::Broken),
                Ok((_, Some(values))) => holes.add_base(id.born(), Flaw::LacksValues(values)),
                Ok((_, None)) => {}
            }
        }
        for (span, _) in
            self.runs(&manifest.spans, manifest.pruned_through).iter().filter(|it| it.1.is_none())
        {
            holes.add_entries(span.first..=span.last.index);
        }
        holes
    }

    /// The hash of its last entry and the values that it lacks, or else an object that is missing.
    fn open(&self, base: &Base) -> Result<(u64, Option<u64>), ObjectId> {
        let Some(id) = base.object else { return Ok((0, None)) };
        let Some(Object::Base { hash, files, lacks }) = self.objects.get(&id) else {
            return Err(id);
        };
        files.iter().find(|it| !self.shows(it)).map_or(Ok((*hash, *lacks)), |it| Err(*it))
    }

    /// Each revision that the objects of a manifest give, with its hash and whether it can be had with all values. It asks the
    /// manifest only for the names.
    pub fn restorable(&self, manifest: &Manifest) -> BTreeMap<u64, (u64, bool)> {
        let mut restorable = BTreeMap::new();
        for base in &manifest.bases {
            let Ok((mut hash, lacks)) = self.open(base) else { continue };
            let (mut index, mut note) = (base.index.0, |index, hash| {
                restorable.entry(index).or_insert((hash, false)).1 |= lacks.is_none();
            });
            note(index, hash);
            for (span, hashes) in self.runs(&manifest.spans, base.index) {
                let follows =
                    span.first.0 <= index || (span.first.0, span.link) == (index + 1, Some(hash));
                let Some(hashes) = hashes.filter(|_| follows && base.takes_runs()) else { break };
                for next in &hashes[(index + 1 - span.first.0) as usize..] {
                    (index, hash) = (index + 1, *next);
                    note(index, hash);
                }
            }
        }
        restorable
    }

    /// All that the newest manifest names is here, unless it was destroyed, and is of one true history.
    pub fn check_nothing_is_missing(&self, entries: &Entries) -> Result<(), String> {
        let Some(manifest) = self.newest() else { return Ok(()) };
        let predecessors = manifest.claim.as_ref().map_or(&[][..], |it| &it.predecessors);
        let check = |hash| match entries.get(&hash) {
            Some(it) if it.is_lost => Err("the archive has an entry that the cluster has lost"),
            Some(it)
                if it.cluster_id != manifest.cluster_id
                    && !predecessors.contains(&it.cluster_id) =>
            {
                Err("the archive has another cluster's entry")
            }
            _ => Ok(()),
        };
        for base in &manifest.bases {
            let (mut index, mut hash) = match self.open(base) {
                Ok((hash, _)) => (base.index, hash),
                Err(id) if self.destroyed.contains_key(&id) => continue,
                Err(_) => return Err(format!("the base of {} is not whole", base.index)),
            };
            check(hash)?;
            for (span, hashes) in self.runs(manifest.spans_after(base), index) {
                match hashes {
                    Some(hashes) if span.first <= index + 1 => {
                        if entries[&hashes[(index.0 + 1 - span.first.0) as usize]].parent != hash {
                            return Err(format!(
                                "the entries after {index} are of another history"
                            ));
                        }
                    }
                    None if self.destroyed.contains_key(&span.object) => {}
                    _ => return Err(format!("the entries after {index} are missing")),
                }
                (index, hash) = (span.last.index, span.last.hash);
                check(hash)?;
            }
        }
        Ok(())
    }
}
