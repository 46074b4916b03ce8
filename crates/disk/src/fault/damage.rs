//! Corruption and operator mistakes on a [`FaultDisk`]. All of it is durable at once, and none
//! of it counts as a change or meets an injected fault.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;

use super::FaultDisk;
use super::content::Content;
use super::tree::{Body, Tree};

/// A deep copy of a directory, as `cp -r` would have read it. It shares unchanged pages.
#[derive(Clone, Debug)]
pub struct DirImage(Image);

#[derive(Clone, Debug)]
enum Image {
    File(Content),
    Dir(BTreeMap<String, Image>),
}

/// How an old copy comes back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Restore {
    /// As new files, with new inode numbers and birth times: a restore from a backup.
    NewFiles,
    /// Into the files that are there, where they still are: a rollback of the block device.
    InPlace,
}

impl FaultDisk {
    /// Flips one bit, chosen by the seed, of the byte at `offset`. Past the end it does nothing.
    pub fn flip_bit(&self, path: &Path, offset: u64) -> io::Result<()> {
        let state = &mut *self.0.lock();
        let content = state.tree.content(state.tree.find(path)?)?;
        let mut byte = [0];
        content.read(offset, &mut byte, false);
        content.corrupt(offset, &[byte[0] ^ (1 << state.rng.u8(..8))]);
        Ok(())
    }

    /// Makes every read of the sector at `offset` fail with `EIO`, until that sector is written again.
    pub fn spoil_sector(&self, path: &Path, offset: u64) -> io::Result<()> {
        let tree = &mut self.0.lock().tree;
        tree.content(tree.find(path)?)?.spoil_sector(offset);
        Ok(())
    }

    /// Makes every sector readable again, with the bytes that it had.
    pub fn mend_sectors(&self) {
        for inode in self.0.lock().tree.inodes.values_mut() {
            if let Body::File(content) = &mut inode.body {
                content.mend_sectors();
            }
        }
    }

    /// Replaces the bytes at `offset`, as far as the file reaches.
    pub fn overwrite(&self, path: &Path, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let tree = &mut self.0.lock().tree;
        tree.content(tree.find(path)?)?.corrupt(offset, bytes);
        Ok(())
    }

    /// Sets a file's length.
    pub fn truncate(&self, path: &Path, len: u64) -> io::Result<()> {
        let tree = &mut self.0.lock().tree;
        let content = tree.content(tree.find(path)?)?;
        content.set_len(len);
        content.sync();
        Ok(())
    }

    /// Deletes a file, or a directory with all that it holds. A volatile directory is emptied.
    pub fn delete(&self, path: &Path) -> io::Result<()> {
        let tree = &mut self.0.lock().tree;
        let ((parent, _), _) = tree.slot(path)?;
        let inode = tree.find(path)?;
        if tree.inode(inode).volatile && !tree.inode(parent).volatile {
            return restore(tree, path, &Image::Dir(BTreeMap::new()));
        }
        delete(tree, path)
    }

    /// Copies a directory, unsynced bytes included.
    pub fn copy_dir(&self, dir: &Path) -> io::Result<DirImage> {
        let tree = &self.0.lock().tree;
        Ok(DirImage(copy(tree, tree.find(dir)?)))
    }

    /// Makes `dir`, whose parent exists, hold exactly what `image` does.
    pub fn restore_dir(&self, dir: &Path, image: &DirImage, how: Restore) -> io::Result<()> {
        let tree = &mut self.0.lock().tree;
        if how == Restore::NewFiles && tree.find(dir).is_ok() {
            delete(tree, dir)?;
        }
        restore(tree, dir, &image.0)
    }
}

fn copy(tree: &Tree, inode: u64) -> Image {
    match &tree.inodes[&inode].body {
        Body::File(content) => {
            let mut content = content.clone();
            content.sync();
            Image::File(content)
        }
        Body::Dir(names) => {
            Image::Dir(names.iter().map(|(name, &n)| (name.clone(), copy(tree, n))).collect())
        }
    }
}

fn delete(tree: &mut Tree, path: &Path) -> io::Result<()> {
    let inode = tree.find(path)?;
    let names = tree.names(inode).ok().cloned();
    for name in names.iter().flat_map(BTreeMap::keys) {
        delete(tree, &path.join(name))?;
    }
    tree.remove(path, names.is_some())?;
    sync_name(tree, path)
}

fn restore(tree: &mut Tree, path: &Path, image: &Image) -> io::Result<()> {
    let inode = match (tree.find(path), image) {
        (Ok(inode), _) => inode,
        (Err(_), Image::File(_)) => tree.create(path, Body::File(Content::default()))?,
        (Err(_), Image::Dir(_)) => tree.create(path, Body::Dir(BTreeMap::new()))?,
    };
    match image {
        Image::File(content) => *tree.content(inode)? = content.clone(),
        Image::Dir(images) => {
            for name in tree.names(inode)?.clone().keys().filter(|n| !images.contains_key(*n)) {
                delete(tree, &path.join(name))?;
            }
            for (name, image) in images {
                restore(tree, &path.join(name), image)?;
            }
        }
    }
    sync_name(tree, path)
}

fn sync_name(tree: &mut Tree, path: &Path) -> io::Result<()> {
    let ((parent, _), _) = tree.slot(path)?;
    tree.sync_where(|dir| dir == parent);
    Ok(())
}
