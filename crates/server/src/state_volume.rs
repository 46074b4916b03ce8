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
/// In the state's directory, it says that this was empty when that volume was missing.
const STANDS_IN: &str = ".stands-in";

/// What to tell the operator, if the state's volume is missing. It must be called before the state is opened.
pub(crate) fn warning_if_missing(dirs: &NodeDirs) -> Option<String> {
    let mount_points = |dir| Volume::of(dir).map(|it| it.mount_points);
    warning_for(dirs, mount_points(&dirs.state)? != mount_points(&dirs.root)?)
}

fn warning_for(dirs: &NodeDirs, is_mounted: bool) -> Option<String> {
    let (has_volume, stands_in) = (dirs.root.join(HAS_VOLUME), dirs.state.join(STANDS_IN));
    if is_mounted {
        leave_sign(&dirs.root, &has_volume);
        return None;
    }
    if !has_volume.exists() {
        _ = fs::remove_file(stands_in);
        return None;
    }
    if !stands_in.exists() && fs::read_dir(&dirs.state).ok()?.next().is_some() {
        // The operator has moved the state here.
        _ = fs::remove_file(has_volume);
        return None;
    }
    leave_sign(&dirs.state, &stands_in);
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
    fn a_volume_is_missing_until_it_is_back_or_given_up_but_not_if_the_state_was_moved() {
        let home = tempfile::tempdir().unwrap();
        let dirs = NodeDirs::anchored(home.path());
        let is_missing = |is_mounted| warning_for(&dirs, is_mounted).is_some();
        assert_eq!([false, true, false].map(is_missing), [false, false, true]);
        fs::write(dirs.state.join("FORMAT"), "").unwrap();
        assert_eq!([false, true, false].map(is_missing), [true, false, true]);
        fs::remove_file(dirs.root.join(HAS_VOLUME)).unwrap();
        assert_eq!([false, true, false].map(is_missing), [false; 3]);
    }
}
