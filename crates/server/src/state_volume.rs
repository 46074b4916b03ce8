//! Notices that the state's own volume is not mounted.
//!
//! A node then rebuilds its state under the mount point, from its log. If it trimmed that log, the mount would later bring back
//! a state that the log no longer continues, and hide the only one that it does. So the log is kept whole meanwhile.

use std::fs;
use std::path::Path;

use crate::node_dirs::NodeDirs;
use crate::volume::Volume;

/// In the data directory, it says that the state has had a volume of its own.
const HAS_VOLUME: &str = "STATE-VOLUME";

/// What to tell the operator, if the state's volume is missing. It must be called before the state is opened.
pub(crate) fn warning_if_missing(dirs: &NodeDirs) -> Option<String> {
    let mount_points = |dir| Volume::of(dir).map(|it| it.mount_points);
    warning_for(dirs, mount_points(&dirs.state)? != mount_points(&dirs.root)?)
}

/// Files under the mount point prove no move, since they may be from before the first mount.
fn warning_for(dirs: &NodeDirs, is_mounted: bool) -> Option<String> {
    let has_volume = dirs.root.join(HAS_VOLUME);
    if is_mounted {
        leave_sign(&dirs.root, &has_volume);
        return None;
    }
    if !has_volume.exists() {
        return None;
    }
    Some(format!(
        "{} had a volume of its own, which is not mounted, so the state is kept under the mount point. Mount it soon, since \
         a log that has every entry is kept whole only while there is room. If that volume is gone for good, delete {} and \
         restart this node",
        dirs.state.display(),
        has_volume.display()
    ))
}

/// A disk that is too full for this must not keep the node from starting.
fn leave_sign(dir: &Path, file: &Path) {
    _ = fs::File::create_new(file).and_then(|_| fs::File::open(dir)?.sync_all());
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_volume_is_missing_until_it_is_back_or_given_up_whatever_lies_under_its_mount_point() {
        let home = tempfile::tempdir().unwrap();
        let dirs = NodeDirs::anchored(home.path());
        let is_missing = |is_mounted| warning_for(&dirs, is_mounted).is_some();
        assert_eq!([false, true, false].map(is_missing), [false, false, true]);
        fs::write(dirs.state.join("FORMAT"), "").unwrap();
        assert_eq!([false, true, false].map(is_missing), [true, false, true]);
        fs::remove_file(dirs.root.join(HAS_VOLUME)).unwrap();
        assert_eq!([false, true, false].map(is_missing), [false, false, true]);
    }
}
