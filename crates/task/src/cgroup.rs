//! Finds out how much memory the kernel lets this process have.

use std::fs;
use std::path::Path;

/// The lowest memory limit of this process's cgroup and of those above it, if any has one.
pub fn cgroup_bytes() -> Option<u64> {
    lowest_limit(&fs::read_to_string("/proc/self/cgroup").ok()?, Path::new("/sys/fs/cgroup"))
}

/// `groups` has a line `ID:CONTROLLERS:PATH` for each hierarchy. That of version 2 names no controller.
///
/// A container may be shown the host's path, and have only its own group mounted. That group is then
/// found as the root.
fn lowest_limit(groups: &str, mount: &Path) -> Option<u64> {
    let limit_of = |line: &str| {
        let (controllers, path) = line.split_once(':')?.1.split_once(':')?;
        let (root, file) = match controllers {
            "" => (mount.to_owned(), "memory.max"),
            names if names.split(',').any(|name| name == "memory") => {
                (mount.join("memory"), "memory.limit_in_bytes")
            }
            _ => return None,
        };
        // A group without a limit has no such file, or one that says `max`.
        let read =
            |group| fs::read_to_string(root.join(group).join(file)).ok()?.trim().parse().ok();
        Path::new(path.trim_start_matches('/')).ancestors().filter_map(read).min()
    };
    groups.lines().filter_map(limit_of).min()
}

#[test]
fn the_lowest_limit_on_the_way_to_the_root_counts_in_either_version() {
    let mount = tempfile::tempdir().unwrap();
    for (file, text) in [
        ("pod/memory.max", "500\n"),
        ("pod/node/memory.max", "max\n"),
        ("pod/small/memory.max", "300\n"),
        ("memory/memory.limit_in_bytes", "700\n"),
    ] {
        let path = mount.path().join(file);
        fs::create_dir_all(path.parent().unwrap()).unwrap();
        fs::write(path, text).unwrap();
    }
    let limit = |groups| lowest_limit(groups, mount.path());
    assert_eq!(limit("0::/pod/node\n"), Some(500));
    assert_eq!(limit("0::/pod/small\n"), Some(300));
    assert_eq!(limit("5:cpu:/pod\n4:memory:/docker/1\n0::/\n"), Some(700));
    assert_eq!(limit("0::/other\n"), None);
}
