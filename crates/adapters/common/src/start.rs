//! What the host expects to find in a directory.
//!
//! There is no "open or create". A wiped disk looks exactly like a new one, and only the host knows
//! whether this id has run before.

use std::sync::Arc;

use tidemark_log::{Config, Copied, Disk, Mode};

use crate::{Error, Found, Place, Result};

/// How a member starts. All but `Restart` are for one start that an operator orders. A host that
/// falls back to them by itself gives up the protection.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Start {
    /// For the first time, under an id that this cluster has never used.
    New,
    /// Again, on its own directory. An empty one is refused, and so is one that is seen to be a copy.
    Restart,
    /// On a directory that was copied while the member was stopped, and has not run since. One that
    /// this machine knows to be out of date is refused. The member counts as [rebooted](crate::Confirmation).
    Moved,
    /// As the only voter of a new cluster, which begins with all that this member still has.
    /// **Committed entries may be lost for good.** It is for a cluster that can elect nobody.
    ///
    /// Stop every member, and use it on **exactly one**, the most up to date. It serves once each other
    /// member has [given way or is named as fenced](crate::Claim). Then add the others as `New`, under new
    /// ids. A member of the old cluster that hears from the new one stops with [`Error::Replaced`], and
    /// keeps its entries.
    AcceptLoss,
}

impl Start {
    /// As [`examine_at`](Self::examine_at), in a directory of the member's own.
    pub fn examine(self, disk: Arc<dyn Disk>, config: Config) -> Result<Found> {
        self.examine_at(Place::own(disk, config))
    }

    /// Examines a log, and refuses one that does not fit this start.
    pub fn examine_at(self, place: Place) -> Result<Found> {
        if place.config().mode != Mode::Strict {
            let problem = "the relaxed mode needs election rules that this Raft library lacks";
            return Err(tidemark_log::Error::Config(problem).into());
        }
        if !place.disk().is_in_memory(place.runtime_dir()) {
            return Err(Error::RuntimeDirOnDisk { dir: place.runtime_dir().to_owned() });
        }
        let dir = place.name();
        let found = place.examine()?;
        match (self, found.fresh, found.copied) {
            (Self::New, false, _) => Err(Error::Exists { dir }),
            (Self::New, true, _)
            | (Self::Moved, false, Some(Copied::OtherFiles))
            | (_, false, None) => Ok(found),
            (_, true, _) => Err(Error::Empty { dir }),
            (_, false, Some(sign)) => Err(Error::Copied { dir, sign }),
        }
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use std::path::Path;

    use tidemark_disk::Restore;
    use tidemark_log::{FaultDisk, Log, Meta};

    use super::*;
    use crate::MemberLog;

    pub fn machine() -> FaultDisk {
        let disk = FaultDisk::new(1);
        disk.mount_volatile(Path::new("/run")).unwrap();
        disk
    }

    fn examine(disk: &FaultDisk, start: Start) -> Result<Found> {
        start.examine(Arc::new(disk.clone()), Config::new("/log", "/run"))
    }

    fn run(disk: &FaultDisk, start: Start) {
        MemberLog::accept(examine(disk, start).unwrap(), Meta::default(), || {}).unwrap();
    }

    #[test]
    fn only_a_new_member_starts_on_an_empty_disk() {
        let disk = machine();
        for start in [Start::Restart, Start::Moved, Start::AcceptLoss] {
            assert!(matches!(examine(&disk, start), Err(Error::Empty { .. })));
        }
        run(&disk, Start::New);
        assert!(matches!(examine(&disk, Start::New), Err(Error::Exists { .. })));
        run(&disk, Start::Restart);

        Log::set_aside(Arc::new(disk.clone()), Config::new("/log", "/run")).unwrap();
        assert!(matches!(examine(&disk, Start::Restart), Err(Error::Empty { .. })));
        run(&disk, Start::New);
    }

    #[test]
    fn runtime_directory_on_a_disk_is_refused_before_anything_is_written() {
        let disk = FaultDisk::new(1);
        assert!(matches!(examine(&disk, Start::New), Err(Error::RuntimeDirOnDisk { .. })));
        assert_eq!(disk.changes(), 0);
    }

    #[test]
    fn copy_is_refused_until_it_is_said_to_have_moved() {
        let (disk, dir) = (machine(), Path::new("/log"));
        run(&disk, Start::New);
        disk.restore_dir(dir, &disk.copy_dir(dir).unwrap(), Restore::NewFiles).unwrap();
        for start in [Start::Restart, Start::AcceptLoss, Start::Restart] {
            assert!(matches!(examine(&disk, start), Err(Error::Copied { .. })));
        }
        run(&disk, Start::Moved);
        run(&disk, Start::Restart);
    }

    /// The directory is copied to a new disk, the member runs once more on the old one and votes,
    /// and the operator then switches to the copy. The machine knows that the copy is out of date.
    #[test]
    fn copy_that_is_known_to_be_old_is_refused_even_as_moved() {
        let (disk, dir) = (machine(), Path::new("/log"));
        run(&disk, Start::New);
        let copy = disk.copy_dir(dir).unwrap();
        let vote = Meta { term: tidemark_log::Term(5), vote: Some(2), ..Meta::default() };
        let found = examine(&disk, Start::Restart).unwrap();
        MemberLog::accept(found, vote, || {}).unwrap();
        disk.restore_dir(dir, &copy, Restore::NewFiles).unwrap();
        let refusal = examine(&disk, Start::Moved).unwrap_err();
        assert!(matches!(refusal, Error::Copied { sign: Copied::RuntimeIsAhead, .. }));
        assert!(!refusal.to_string().contains("as moved"), "{refusal}");
    }
}
