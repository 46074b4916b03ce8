//! Gives the tables of a running database's last snapshot second names, without holding up its writes.

use std::collections::HashSet;
use std::fs;
use std::path::Path;

use tidemark_disk::RealDisk;

use super::manifest;
use crate::error::{At, StoreError};
use crate::files::checksum::{FileInfo, crc32c};
use crate::files::durable;

const CURRENT: &str = "CURRENT";

/// Makes the new directory `target` a database with the rows of the last snapshot in `source`, and lists its
/// files. It syncs nothing.
///
/// RocksDB writes a new MANIFEST for each change, so that one file describes the snapshot. It may delete a
/// table at any moment, but only after it has written another MANIFEST. The linking then begins again. To
/// have RocksDB keep its files instead would stop applying for 43 ms at 2 TB, while it lists the blob files.
///
/// Without hard links the tables are copied, which may outlast many MANIFESTs. So each try keeps what the last has made.
pub(crate) fn link_snapshot(source: &Path, target: &Path) -> Result<Vec<FileInfo>, StoreError> {
    let read_current = || fs::read(source.join(CURRENT)).at(&source.join(CURRENT));
    fs::create_dir(target).at(target)?;
    loop {
        let current = read_current()?;
        match link_files(&current, source, target) {
            Err(_) if read_current()? != current => {}
            linked => return linked,
        }
    }
}

fn link_files(current: &[u8], source: &Path, target: &Path) -> Result<Vec<FileInfo>, StoreError> {
    let manifest_name = String::from_utf8_lossy(current).trim_end().to_owned();
    let path = source.join(&manifest_name);
    let manifest = fs::read(&path).map_err(|error| StoreError::unread(&path, &error))?;
    let unreadable = || StoreError::damaged(source, "the MANIFEST is unreadable");
    let checksums = manifest::file_checksums(&manifest).ok_or_else(unreadable)?;
    let mut tables = manifest::live_tables(&manifest).ok_or_else(unreadable)?;
    tables.sort_by_key(|table| table.number);

    let mut of_earlier_tries: HashSet<_> = durable::list(&RealDisk, target)?.into_iter().collect();
    let mut files = Vec::new();
    for table in tables {
        let name = format!("{:06}.sst", table.number);
        if !of_earlier_tries.remove(&target.join(&name)) {
            durable::link_or_copy(&RealDisk, &source.join(&name), &target.join(&name))?;
        }
        let crc = *checksums.get(&table.number).ok_or_else(unreadable)?;
        files.push(FileInfo { name, size: table.size, crc });
    }
    of_earlier_tries.iter().try_for_each(|path| fs::remove_file(path).at(path))?;
    for (name, bytes) in [(manifest_name, &manifest[..]), (CURRENT.to_owned(), current)] {
        fs::write(target.join(&name), bytes).at(target)?;
        files.push(FileInfo { name, size: bytes.len() as u64, crc: crc32c(bytes) });
    }
    Ok(files)
}
