//! Finds this user's own directory in a place where every user may create any name.

use std::fs::{self, DirBuilder};
use std::io;
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::process::getuid;

const OTHERS_MAY_WRITE: u32 = 0o022;

/// A private directory in `shared`, for the node whose own `folder` will be in it. It is `tidemark-UID`, unless that
/// name was taken. It then has a suffix that nobody can guess.
///
/// The one that has the folder is always found again, whichever names have come or gone since. A node that lost its
/// folder would take a restart for a reboot.
pub(super) fn claim(shared: &Path, folder: &str) -> io::Result<PathBuf> {
    let name = format!("tidemark-{}", getuid().as_raw());
    let usual = shared.join(&name);
    let listed = fs::read_dir(shared).into_iter().flatten().flatten().map(|it| it.path());
    let named = listed.filter(|it| it.file_stem().is_some_and(|stem| *stem == *name));
    let own = named.chain([usual.clone()]).filter(|it| is_private(it));
    if let Some(found) = own.min_by_key(|it| (!it.join(folder).exists(), it.clone())) {
        return Ok(found);
    }
    // If this fails, another node of this user may have just made it.
    _ = create(&usual);
    if is_private(&usual) {
        return Ok(usual);
    }
    let suffix = getrandom::u64().map_err(|why| io::Error::other(why.to_string()))?;
    let other = usual.with_extension(format!("{suffix:016x}"));
    create(&other).map(|()| other)
}

fn create(path: &Path) -> io::Result<()> {
    DirBuilder::new().mode(0o700).create(path)
}

/// Another user creates the directory first, and puts a link where the node's file will be. The node would then
/// overwrite whichever of its own files that link names.
fn is_private(path: &Path) -> bool {
    fs::symlink_metadata(path).is_ok_and(|it| {
        it.is_dir() && it.uid() == getuid().as_raw() && it.mode() & OTHERS_MAY_WRITE == 0
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{PermissionsExt, chown, symlink};

    use super::*;

    #[test]
    fn a_directory_in_a_shared_place_is_used_only_if_no_other_user_can_write_to_it() {
        let shared = tempfile::tempdir().unwrap();
        let (ours, link) = (claim(shared.path(), "n1").unwrap(), shared.path().join("link"));
        symlink(&ours, &link).unwrap();
        assert!(is_private(&ours) && !is_private(&link));
        fs::set_permissions(&ours, fs::Permissions::from_mode(0o777)).unwrap();
        assert!(!is_private(&ours));
        fs::set_permissions(&ours, fs::Permissions::from_mode(0o700)).unwrap();
        // Only root can give a directory away.
        if chown(&ours, Some(getuid().as_raw() + 1), None).is_ok() {
            assert!(!is_private(&ours));
        }
    }

    #[test]
    fn a_node_gets_a_directory_and_keeps_it_whatever_becomes_of_the_usual_name() {
        let shared = tempfile::tempdir().unwrap();
        let of = |folder| claim(shared.path(), folder).unwrap();
        let usual = of("n1");
        fs::remove_dir(&usual).unwrap();
        symlink(shared.path(), &usual).unwrap();
        let other = of("n1");
        assert!(other != usual && is_private(&other));
        assert_eq!(of("n1"), other);

        fs::create_dir(other.join("n1")).unwrap();
        fs::remove_file(&usual).unwrap();
        create(&usual).unwrap();
        assert_eq!([of("n1"), of("n2")], [other, usual]);
    }
}
