//! Copies a node's files as they are, for a local backup of a state that is too damaged to give a checkpoint.
//!
//! The node checks nothing, and gives zeroes for what its disk cannot read. The copy is laid out like a data
//! directory, so the receiver rescues it just as it would a stopped node. That needs no room on the node.
//!
//! ```text
//! log/                the written entries. The listing's position says how far they are known to be committed
//! state/db-1-0/       the last snapshot of the live database
//! state/damaged/      the database that the node keeps because it failed to open, if there is one
//! ```

use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Acquire;

use bytes::Bytes;
use tidemark_disk::{BLOCK, RealDisk, link_or_copy};
use tidemark_log::{Files, Index};

use super::donors::{Donors, Session};
use super::listing::{DAMAGED, LIVE, LOG, is_of_blobs, is_valid_name};
use crate::blobs::BlobContext;
use crate::database::Database;
use crate::error::{At, StoreError, unless_bad};
use crate::files::checksum::{FileInfo, PIECE_BYTES, crc32c};
use crate::files::durable;
use crate::format::write_format_file;

/// Where a node has the bytes of one listed file.
#[derive(Clone)]
pub(super) enum Source {
    File(PathBuf),
    Memory(Bytes),
}

/// Links the files of `database` into the new directory `links`. Returns all files of the copy, with their
/// sources, and the last entry that is known to be committed.
pub(super) fn list(
    database: &Database,
    context: &BlobContext,
    links: &Path,
) -> Result<(Vec<(FileInfo, Source)>, Index), StoreError> {
    let committed = Index(context.committed.load(Acquire));
    let mut files = Vec::new();
    let mut add = |directory: &str, name: &str, size, source| {
        files.push((FileInfo { name: format!("{directory}/{name}"), size, crc: 0 }, source));
    };
    let name_of = |path: &Path| path.file_name().unwrap_or_default().to_string_lossy().into_owned();

    fs::create_dir(links).at(links)?;
    // `CURRENT` goes first. Whatever it refers to then stays, and the blobs only grow.
    database.rocks.without_deletions(|| {
        let link = |name: &str| match link_or_copy(
            &RealDisk,
            &database.path().join(name),
            &links.join(name),
        ) {
            Err((_, error)) if error.kind() != ErrorKind::NotFound => Err(error).at(links),
            _ => Ok(()),
        };
        link("CURRENT")?;
        let names = durable::list(&RealDisk, database.path())?.into_iter().map(|it| name_of(&it));
        let is_of_rows =
            |name: &String| is_valid_name(name) && !is_of_blobs(name) && name != "CURRENT";
        names.filter(is_of_rows).try_for_each(|name| link(&name))
    })??;
    database.blobs.link_into(links)?;

    // The log is not linked, so it is copied first.
    if let Some(log) = context.log.get() {
        let Files { list_name, list, segments } = log.files();
        add(LOG, list_name, list.len() as u64, Source::Memory(list.into()));
        for (path, size) in segments {
            add(LOG, &name_of(&path), size, Source::File(path));
        }
    }
    let damaged = context.directory.has_damaged()?.then(|| (DAMAGED, context.directory.damaged()));
    for (directory, path) in [(LIVE, links.to_owned())].into_iter().chain(damaged) {
        for path in durable::list(&RealDisk, &path)? {
            let (name, stat) = (name_of(&path), unless_bad(fs::metadata(&path), &path)?);
            if let Some(stat) = stat.filter(|_| is_valid_name(&name)) {
                add(directory, &name, stat.len(), Source::File(path));
            }
        }
    }
    Ok((files, committed))
}

impl Source {
    /// The piece at `offset` of a file that has `size` bytes, followed by a checksum for its way to the receiver.
    pub fn read(&self, size: u64, offset: u64) -> Result<Bytes, StoreError> {
        let mut piece = vec![0; size.saturating_sub(offset).min(PIECE_BYTES as u64) as usize];
        match self {
            Self::Memory(bytes) => {
                let (start, len) = (offset.min(size) as usize, piece.len());
                piece.copy_from_slice(&bytes[start..][..len]);
            }
            Self::File(path) => {
                if let Some(file) = unless_bad(File::open(path), path)?
                    && file.read_exact_at(&mut piece, offset).is_err()
                {
                    for (offset, block) in (offset..).step_by(BLOCK).zip(piece.chunks_mut(BLOCK)) {
                        block.fill(0);
                        unless_bad(file.read_at(block, offset), path)?;
                    }
                }
            }
        }
        piece.extend_from_slice(&crc32c(&piece).to_le_bytes());
        Ok(piece.into())
    }
}

/// Copies the files of the first donor into the new directory `target`, as a data directory's `log` and `state`.
/// Returns the last entry that the donor knows to be committed.
pub fn copy_raw_files(donors: &dyn Donors, target: &Path) -> Result<Index, StoreError> {
    let session = Session::new(donors, None, false);
    session.with_checkpoint(None, |listing| {
        donors.note_progress(listing.progress.position.index, listing.bytes());
        for directory in [LOG, LIVE].map(|name| target.join(name)) {
            fs::create_dir_all(&directory).at(&directory)?;
        }
        write_format_file(&target.join("state"), listing.cluster_version)?;
        for (place, info) in listing.files.iter().enumerate() {
            let path = target.join(&info.name);
            path.parent().map(fs::create_dir_all).transpose().at(&path)?;
            let mut output = File::create_new(&path).at(&path)?;
            session.read_pieces((place, info), |bytes| match bytes.split_last_chunk() {
                Some((piece, crc)) if crc32c(piece) == u32::from_le_bytes(*crc) => {
                    output.write_all(piece).at(&path)
                }
                _ => Err(StoreError::donor("a piece was damaged on its way")),
            })?;
            output.sync_all().at(&path)?;
        }
        Ok(listing.progress.position.index)
    })
}
