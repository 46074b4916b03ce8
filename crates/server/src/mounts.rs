//! Finds the mount that has put a folder where it is, in Linux's table of mounts.
//!
//! systemd binds a service's folders onto themselves, whether or not their volume is there. Such a mount
//! shows just what it covers, so it is looked through.

use std::collections::HashMap;
use std::path::{Path, PathBuf};

/// A line of `/proc/self/mountinfo`.
struct Mount<'a> {
    /// The id of the mount in which this one covers a folder.
    parent: u64,
    device: &'a str,
    /// The folder that it shows, as a path within that device's file system.
    source: PathBuf,
    top: PathBuf,
}

impl<'a> Mount<'a> {
    fn parse(line: &'a str) -> Option<(u64, Self)> {
        let fields: Vec<&str> = line.split(' ').collect();
        let &[id, parent, device, source, top] = fields.first_chunk()?;
        let [source, top] = [source, top].map(unescape);
        Some((id.parse().ok()?, Self { parent: parent.parse().ok()?, device, source, top }))
    }

    fn shows_what_it_covers_in(&self, parent: &Self) -> bool {
        let covered = self.top.strip_prefix(&parent.top).map(|rest| parent.source.join(rest));
        self.device == parent.device && covered.is_ok_and(|it| it == self.source)
    }
}

fn unescape(path: &str) -> PathBuf {
    let escapes = [(r"\040", " "), (r"\011", "\t"), (r"\012", "\n"), (r"\134", r"\")];
    escapes.iter().fold(path.to_owned(), |path, (code, text)| path.replace(code, text)).into()
}

/// The mount point of an existing folder, and the folder of the file system that is mounted there, if the system tells them.
pub(crate) fn top_and_source_of(dir: &Path) -> Option<(PathBuf, PathBuf)> {
    let table = std::fs::read("/proc/self/mountinfo").ok()?;
    top_and_source_in(&String::from_utf8_lossy(&table), mount_id(dir)?)
}

fn top_and_source_in(table: &str, id: u64) -> Option<(PathBuf, PathBuf)> {
    let mut mounts: HashMap<u64, Mount> = table.lines().filter_map(Mount::parse).collect();
    let mut mount = mounts.remove(&id)?;
    while let Some(parent) = mounts.remove(&mount.parent)
        && mount.shows_what_it_covers_in(&parent)
    {
        mount = parent;
    }
    Some((mount.top, mount.source))
}

#[cfg(target_os = "linux")]
fn mount_id(path: &Path) -> Option<u64> {
    use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
    statx(CWD, path, AtFlags::empty(), StatxFlags::MNT_ID).ok().map(|it| it.stx_mnt_id)
}

#[cfg(not(target_os = "linux"))]
fn mount_id(_: &Path) -> Option<u64> {
    None
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_folder_that_is_bound_onto_itself_is_looked_through() {
        let cases = [
            ("1 1 8:1 /@ / rw", "/"),
            ("2 1 8:1 /@/srv /srv rw", "/"),
            ("3 2 8:1 /@/srv/ledger /srv/ledger rw", "/"),
            ("4 1 8:1 /@/volume /srv/ledger rw", "/srv/ledger"),
            ("5 4 8:1 /@/volume /srv/ledger rw", "/srv/ledger"),
            ("6 5 8:1 /@/volume/log /srv/ledger/log rw", "/srv/ledger"),
            (r"7 1 8:2 /@/my\040disk /my\040disk rw", "/my disk"),
        ];
        let table = cases.map(|(line, _)| line).join("\n");
        for (id, (line, top)) in (1..).zip(cases) {
            assert_eq!(top_and_source_in(&table, id).unwrap().0, Path::new(top), "{line}");
        }
        let sources = [3, 6].map(|id| top_and_source_in(&table, id).unwrap().1);
        assert_eq!(sources, ["/@", "/@/volume"].map(PathBuf::from));
    }
}
