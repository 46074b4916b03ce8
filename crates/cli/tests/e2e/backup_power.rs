//! The machine that takes a backup loses power.

use std::path::Path;

use tidemark_harness::mount::{Mount, can_mount};

use crate::backup::{assert_restores, back_up};
use crate::cluster::Cluster;
use crate::program::tidemark;

#[tokio::test]
async fn a_power_cut_leaves_no_backup_or_a_whole_one_and_takes_none_that_was_reported() {
    if !can_mount("a power cut under a backup") {
        return;
    }
    let mut cluster = Cluster::start(1, "").await;
    cluster.write(10, 50).await;
    cluster.write(10, 5000).await;
    let [original, rebooted] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let mount = Mount::new(original.path(), 1).unwrap();
    mount.disk().record_forks(true);
    back_up(&cluster, &original.path().join("backup")).await.unwrap();

    let backup = rebooted.path().join("backup");
    let midway = mount.disk().take_forks().into_iter().map(|disk| (disk, false));
    assert!(midway.len() > 20, "the backup made only {} changes", midway.len());
    // A power cut undoes an unsynced name only by chance.
    let ends = (0..10).map(|_| (mount.disk().fork(), true));
    let last = midway.len() + ends.len() - 1;
    for (number, (point, was_reported)) in midway.chain(ends).enumerate() {
        for forgets_all in [true, false] {
            let disk = point.fork();
            disk.set_forgetting(forgets_all);
            disk.power_loss();
            let _mount = Mount::of(rebooted.path(), disk).unwrap();
            let resumes = !was_reported && !backup.exists() && number % 16 == 8;
            if resumes {
                let flags = format!("{} --resume", backup.display());
                back_up(&cluster, Path::new(&flags)).await.unwrap();
            }
            if was_reported || resumes || backup.exists() {
                tidemark(&format!("verify {}", backup.display())).await.unwrap();
            }
            if number == last {
                assert_restores(&backup, &cluster).await;
            }
        }
    }
}
