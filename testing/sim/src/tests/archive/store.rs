//! The simulated object store, and what must hold of its newest manifest.

use std::collections::{BTreeMap, HashMap, HashSet};

use tidemark_core::archive::{Base, Manifest, ObjectId, Page, Span};
use tidemark_log::Index;

/// An entry that some cluster has committed. Its hash names it.
pub struct Entry {
    pub cluster_id: u64,
    pub parent: u64,
    pub committed_at: u64,
    pub is_lost: bool,
}

pub type Entries = HashMap<u64, Entry>;

#[derive(Clone)]
pub enum Object {
    /// The hashes of its entries.
    Run(Span, Vec<u64>),
    Page(Span, Vec<u8>),
    /// The hash of a base's last entry, and its files.
    Base(u64, Vec<ObjectId>),
    File,
}

#[derive(Default)]
pub struct Store {
    pub manifests: BTreeMap<u64, Manifest>,
    pub objects: HashMap<ObjectId, Object>,
    /// Every base that a newest manifest has had.
    pub added_bases: HashSet<ObjectId>,
}

impl Store {
    pub fn newest(&self) -> Option<&Manifest> {
        self.manifests.values().next_back()
    }

    pub fn files_of(&self, base: ObjectId) -> Option<&[ObjectId]> {
        if let Object::Base(_, files) = self.objects.get(&base)? { Some(files) } else { None }
    }

    /// It lists and deletes at one moment, which may be long after the manifest was read.
    pub fn sweep(&mut self, by: &Manifest) -> Result<(), String> {
        let mut named = HashSet::new();
        for base in by.bases.iter().filter_map(|it| it.object) {
            named.extend(self.files_of(base).ok_or("a base is missing")?.iter().copied());
        }
        self.objects.retain(|id, object| match object {
            Object::Run(span, _) | Object::Page(span, _) => !by.is_dead_span(span.last.index),
            Object::Base(..) | Object::File => !by.is_dead_base(id.born()) || named.contains(id),
        });
        Ok(())
    }

    /// Restores from every base as far as the manifest promises.
    pub fn check_restores(&self, entries: &Entries) -> Result<(), String> {
        let Some(manifest) = self.newest() else { return Ok(()) };
        let predecessors = manifest.claim.as_ref().map_or(&[][..], |it| &it.predecessors);
        for base in &manifest.bases {
            let (mut index, mut hash) = (base.index, self.open(base)?);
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
            check(hash)?;
            let mut stack: Vec<_> = manifest.spans_after(base).iter().rev().cloned().collect();
            while let Some(span) = stack.pop() {
                match self.objects.get(&span.object) {
                    _ if span.last.index <= index => {}
                    Some(Object::Page(_, bytes)) => {
                        stack.extend(
                            Page::decode(bytes, &span)
                                .ok_or("a page is not as named")?
                                .0
                                .into_iter()
                                .rev(),
                        );
                    }
                    Some(Object::Run(_, hashes)) if span.first <= index + 1 => {
                        if entries[&hashes[(index.0 + 1 - span.first.0) as usize]].parent != hash {
                            return Err(format!(
                                "the entries after {index} are of another history"
                            ));
                        }
                        (index, hash) = (span.last.index, span.last.hash);
                        check(hash)?;
                    }
                    _ => return Err(format!("the entries after {index} are missing")),
                }
            }
        }
        Ok(())
    }

    /// The hash of its last entry.
    fn open(&self, base: &Base) -> Result<u64, String> {
        match base.object.map(|id| self.objects.get(&id)) {
            None => Ok(0),
            Some(Some(Object::Base(hash, files)))
                if files.iter().all(|it| self.objects.contains_key(it)) =>
            {
                Ok(*hash)
            }
            _ => Err(format!("the base of {} is not whole", base.index)),
        }
    }
}

/// Whatever could be restored, and is not yet old, still can.
pub fn check_retention(
    before: &Manifest,
    after: &Manifest,
    is_retained: impl Fn(Index) -> bool,
) -> Result<(), String> {
    let edges = before.stretches().into_iter().flat_map(|it| [it.first, it.last]);
    let around_bases = before.bases.iter().flat_map(|it| [it.index, it.index + 1]);
    let mut restorable =
        edges.chain(around_bases).filter(|it| it.0 > 0 && before.base_for(*it).is_some());
    let lost = restorable.find(|it| is_retained(*it) && after.base_for(*it).is_none());
    lost.map_or(Ok(()), |index| Err(format!("{index} can no longer be restored")))
}
