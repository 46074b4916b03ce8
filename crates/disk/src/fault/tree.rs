//! Names and inodes, with the changes of names that no sync has yet made durable.
//!
//! A change is atomic, even a rename between directories. A power loss undoes any set of the
//! unsynced ones, except that a change never outlives an earlier one that it builds on.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::{Component, Path};

use fastrand::Rng;
use rustix::io::Errno;

use super::content::Content;
use crate::Stat;

const ROOT: u64 = 1;
/// A real journal commits by itself now and then. Ours does when it pins this much deleted data.
const PINNED_BYTES_MAX: u64 = 256 << 20;
const UNSYNCED_CHANGES_MAX: usize = 1024;

#[derive(Clone, Debug)]
pub(super) enum Body {
    File(Content),
    Dir(BTreeMap<String, u64>),
}

#[derive(Clone, Debug)]
pub(super) struct Inode {
    pub body: Body,
    pub links: u32,
    pub handles: u32,
    /// It lives in memory only, as on tmpfs.
    pub volatile: bool,
}

/// A name in a directory.
pub(super) type Slot = (u64, String);

#[derive(Clone, Debug)]
struct Edit {
    slot: Slot,
    before: Option<u64>,
}

#[derive(Clone, Debug)]
struct Change(Vec<Edit>);

impl Change {
    fn builds_on(&self, earlier: &Change) -> bool {
        let removes = |edit: &Edit, dir| self.0.len() == 1 && edit.before == Some(dir);
        self.0.iter().any(|edit| {
            earlier.0.iter().any(|other| edit.slot == other.slot || removes(edit, other.slot.0))
        })
    }
}

#[derive(Clone, Debug)]
pub(super) struct Tree {
    pub inodes: BTreeMap<u64, Inode>,
    next_inode: u64,
    unsynced: Vec<Change>,
}

impl Tree {
    pub fn new() -> Self {
        let root =
            Inode { body: Body::Dir(BTreeMap::new()), links: 1, handles: 0, volatile: false };
        Self { inodes: [(ROOT, root)].into(), next_inode: ROOT + 1, unsynced: Vec::new() }
    }

    pub fn inode(&mut self, number: u64) -> &mut Inode {
        self.inodes.get_mut(&number).expect("a name or a handle keeps its inode")
    }

    pub fn content(&mut self, number: u64) -> io::Result<&mut Content> {
        match &mut self.inode(number).body {
            Body::File(content) => Ok(content),
            Body::Dir(_) => Err(Errno::ISDIR.into()),
        }
    }

    pub fn names(&self, number: u64) -> io::Result<&BTreeMap<String, u64>> {
        match &self.inodes[&number].body {
            Body::Dir(names) => Ok(names),
            Body::File(_) => Err(Errno::NOTDIR.into()),
        }
    }

    pub fn stat(&self, number: u64) -> Stat {
        let inode = &self.inodes[&number];
        let (is_dir, len) = match &inode.body {
            Body::File(content) => (false, content.len()),
            Body::Dir(_) => (true, 0),
        };
        Stat { is_dir, len, inode: number, birth_ns: Some(number * 1000), links: inode.links }
    }

    pub fn used_bytes(&self) -> u64 {
        let counts = |inode: &Inode| !inode.volatile && inode.links + inode.handles > 0;
        self.inodes.iter().filter(|(_, inode)| counts(inode)).map(|(&n, _)| self.stat(n).len).sum()
    }

    /// Finds a path. A relative one starts at the root.
    pub fn find(&self, path: &Path) -> io::Result<u64> {
        path.components().try_fold(ROOT, |dir, component| match component {
            Component::Normal(name) => {
                let found = self.names(dir)?.get(&*name.to_string_lossy());
                found.copied().ok_or_else(|| Errno::NOENT.into())
            }
            Component::ParentDir => Err(Errno::INVAL.into()),
            _ => Ok(dir),
        })
    }

    /// The place that a path names, and what is there now.
    pub fn slot(&self, path: &Path) -> io::Result<(Slot, Option<u64>)> {
        let (parent, name) = path.parent().zip(path.file_name()).ok_or(Errno::INVAL)?;
        let (dir, name) = (self.find(parent)?, name.to_string_lossy().into_owned());
        let present = self.names(dir)?.get(&name).copied();
        Ok(((dir, name), present))
    }

    fn vacant(&self, path: &Path) -> io::Result<Slot> {
        match self.slot(path)? {
            (slot, None) => Ok(slot),
            _ => Err(Errno::EXIST.into()),
        }
    }

    pub fn create(&mut self, path: &Path, body: Body) -> io::Result<u64> {
        let slot = self.vacant(path)?;
        let number = self.next_inode;
        self.next_inode += 1;
        let volatile = self.inodes[&slot.0].volatile;
        self.inodes.insert(number, Inode { body, links: 0, handles: 0, volatile });
        self.change([(slot, Some(number))]);
        Ok(number)
    }

    pub fn link(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let number = self.find(from)?;
        self.content(number)?;
        self.change([(self.vacant(to)?, Some(number))]);
        Ok(())
    }

    pub fn remove(&mut self, path: &Path, is_dir: bool) -> io::Result<()> {
        let (slot, present) = self.slot(path)?;
        self.check_removable(present.ok_or(Errno::NOENT)?, is_dir)?;
        self.change([(slot, None)]);
        Ok(())
    }

    pub fn rename(&mut self, from: &Path, to: &Path) -> io::Result<()> {
        let ((source, moved), (target, replaced)) = (self.slot(from)?, self.slot(to)?);
        let moved = moved.ok_or(Errno::NOENT)?;
        if replaced == Some(moved) {
            return Ok(());
        }
        if to.starts_with(from) {
            return Err(ErrorKind::InvalidInput.into());
        }
        if let Some(replaced) = replaced {
            self.check_removable(replaced, self.stat(moved).is_dir)?;
        }
        self.change([(target, Some(moved)), (source, None)]);
        Ok(())
    }

    fn check_removable(&mut self, number: u64, is_dir: bool) -> io::Result<()> {
        if !is_dir {
            self.content(number)?;
        } else if !self.names(number)?.is_empty() {
            return Err(Errno::NOTEMPTY.into());
        }
        Ok(())
    }

    fn change<const N: usize>(&mut self, edits: [(Slot, Option<u64>); N]) {
        let edits = edits.map(|(slot, after)| Edit { before: self.put(&slot, after), slot });
        self.unsynced.push(Change(edits.into()));
        let displaced = self.unsynced.iter().flat_map(|change| &change.0).filter_map(|e| e.before);
        let deleted = displaced.map(|number| self.stat(number)).filter(|stat| stat.links == 0);
        if deleted.map(|stat| stat.len).sum::<u64>() > PINNED_BYTES_MAX
            || self.unsynced.len() > UNSYNCED_CHANGES_MAX
        {
            self.sync_where(|_| true);
        }
    }

    fn put(&mut self, (dir, name): &Slot, number: Option<u64>) -> Option<u64> {
        let Body::Dir(names) = &mut self.inode(*dir).body else { unreachable!("checked by slot") };
        let before = match number {
            Some(number) => names.insert(name.clone(), number),
            None => names.remove(name),
        };
        if let Some(number) = number {
            self.inode(number).links += 1;
        }
        if let Some(before) = before {
            self.inode(before).links -= 1;
        }
        before
    }

    /// Makes durable the changes in the directories that `wanted` picks, and those they build on.
    pub fn sync_where(&mut self, wanted: impl Fn(u64) -> bool) {
        let mut synced: Vec<Change> = Vec::new();
        for at in (0..self.unsynced.len()).rev() {
            let change = &self.unsynced[at];
            if change.0.iter().any(|edit| wanted(edit.slot.0))
                || synced.iter().any(|later| later.builds_on(change))
            {
                synced.push(self.unsynced.remove(at));
            }
        }
        for number in synced.iter().flat_map(|change| &change.0).filter_map(|edit| edit.before) {
            self.collect(number);
        }
    }

    /// Frees an inode if no name, handle or undo can reach it.
    pub fn collect(&mut self, number: u64) {
        let unused = self.inodes.get(&number).is_some_and(|inode| inode.links + inode.handles == 0);
        let mut edits = self.unsynced.iter().flat_map(|change| &change.0);
        if unused && !edits.any(|edit| edit.before == Some(number) || edit.slot.0 == number) {
            self.inodes.remove(&number);
        }
    }

    pub fn close_all(&mut self) {
        for number in self.inodes.keys().copied().collect::<Vec<_>>() {
            self.inode(number).handles = 0;
            self.collect(number);
        }
    }

    pub fn forget_unsynced_writes(&mut self) {
        for inode in self.inodes.values_mut() {
            if let Body::File(content) = &mut inode.body {
                content.forget_unsynced();
            }
        }
    }

    pub fn lose_power(&mut self, rng: &mut Rng, garble: bool) {
        let undo_in_4 = [0, 1, 2, 4, 4][rng.usize(..5)];
        let mut undone: Vec<Change> = Vec::new();
        for change in std::mem::take(&mut self.unsynced) {
            if rng.u8(..4) < undo_in_4 || undone.iter().any(|earlier| change.builds_on(earlier)) {
                undone.push(change);
            }
        }
        for edit in undone.iter().rev().flat_map(|change| change.0.iter().rev()) {
            self.put(&edit.slot, edit.before);
        }
        // Rebuild from the root, which drops whatever an undone directory held.
        let mut old = std::mem::take(&mut self.inodes);
        let mut reached = vec![ROOT];
        while let Some(number) = reached.pop() {
            if let Some(mut inode) = old.remove(&number) {
                match &mut inode.body {
                    Body::Dir(names) if inode.volatile => names.clear(),
                    Body::Dir(names) => reached.extend(names.values()),
                    Body::File(content) => content.lose_power(rng, garble),
                }
                self.inodes.insert(number, Inode { links: 0, ..inode });
            }
            self.inode(number).links += 1;
        }
    }
}
