//! Transfers that end while files are unfinished. Node 0 receives.

use super::*;
use crate::tests::copy;

/// Leaves node 0 as a crash would, if it came when each fetched file had `sixths` of its values and was in no list.
fn crash_with_unfinished_files(cluster: &Cluster, sixths: u64) {
    drop(cluster.fetch(0, &cluster.wire(&[1])).unwrap());
    cluster.stop(0);
    let node = &cluster.nodes[0];
    fs::remove_dir_all(node.dir.path().join("incoming/database")).unwrap();
    fs::remove_file(&node.files("/values-", "VALUES")[0]).unwrap();
    for (extension, sixths) in [(".values", sixths), (".slots", 3)] {
        for path in node.files("/values-", extension) {
            let file = fs::File::options().write(true).open(path).unwrap();
            file.set_len(file.metadata().unwrap().len() * sixths / 6).unwrap();
        }
    }
    cluster.start(0);
}

/// After a kill the values are ahead of their slots. After a power cut they may be behind.
#[test]
fn a_value_in_an_unfinished_file_is_kept_although_every_member_has_lost_it_since() {
    for sixths in [4, 2] {
        let cluster = Cluster::with_keys(200, 1..NODES);
        crash_with_unfinished_files(&cluster, sixths);
        cluster.nodes[1..].iter().for_each(|node| node.corrupt(&cluster.value_of(7)));
        assert!(cluster.install(0, &cluster.wire(&[2])).value_bytes() < 140 * VALUE_BYTES);
        cluster.assert_nothing_leaks(0..1);
    }
}

/// Each try crashes at a request for values, by going back to a copy that was taken then.
#[test]
fn a_node_that_crashes_again_and_again_keeps_no_value_twice() {
    let cluster = Cluster::with_keys(200, 1..2);
    crash_with_unfinished_files(&cluster, 4);
    let node = &cluster.nodes[0];
    let (incoming, used_bytes) = (node.dir.path().join("incoming"), node.used_bytes());
    for _ in 0..5 {
        let crashed = directory_in_memory();
        let crash = |_, request: &_, _: &_| {
            if matches!(request, StateRequest::Values(_, ValueRequest::Values(_))) {
                copy(&incoming, crashed.path());
                return Err(silence());
            }
            Ok(())
        };
        cluster.fetch(0, &cluster.wire(&[1]).before(crash)).unwrap_err();
        cluster.stop(0);
        fs::remove_dir_all(&incoming).unwrap();
        copy(crashed.path(), &incoming);
        cluster.start(0);
    }
    assert!(node.used_bytes() < used_bytes + FILE_BYTES / 4);
    assert!(cluster.install(0, &cluster.wire(&[1])).value_bytes() < 110 * VALUE_BYTES);
}
