//! Scenarios in which the network splits, cleanly or not.

use anyhow::Result;

use crate::runner::harness::Harness;

/// The majority's side serves, and the minority's answers nothing.
pub(super) fn minority_cut_off(harness: &mut Harness) -> Result<()> {
    let (few, rest) = harness.minority();
    harness.separate("partition", &few, &rest);
    harness.expect_service()?;
    harness.wait(300..1500)
}

/// No side has a majority, so nobody answers: whether the others are cut off, dead or paused.
pub(super) fn no_majority(harness: &mut Harness) -> Result<()> {
    let nodes = harness.shuffled_nodes();
    let (two, three) = nodes.split_at(2);
    match harness.rng.u8(..3) {
        0 => harness.kill(three)?,
        1 => harness.pause(three),
        _ => {
            harness.separate("partition", two, three);
            harness.separate("partition", &three[..2], &three[2..]);
        }
    }
    harness.wait(1000..2500)
}

/// A minority can only send or only receive. The majority is fully connected, and must serve.
pub(super) fn one_way(harness: &mut Harness) -> Result<()> {
    let (few, rest) = harness.minority();
    if harness.rng.bool() {
        harness.silence(&few, &rest);
    } else {
        harness.silence(&rest, &few);
    }
    harness.expect_service()?;
    harness.wait(300..1500)
}

/// Nodes disagree about who is reachable.
pub(super) fn partial(harness: &mut Harness) -> Result<()> {
    const KIND: &str = "partition, partial";
    let [n1, n2, n3, n4, n5] = harness.shuffled_nodes();
    match harness.rng.u8(..4) {
        // Two sides and a bridge, each side a majority with the bridge's help.
        0 => harness.separate(KIND, &[n1, n2], &[n3, n4]),
        // One node, often the leader, can reach only one peer.
        1 => harness.separate(KIND, &[n1], &[n2, n3, n4]),
        // A ring, in which every node sees a majority and no two see the same one.
        2 => {
            harness.separate(KIND, &[n1], &[n3, n4]);
            harness.separate(KIND, &[n2], &[n4, n5]);
            harness.separate(KIND, &[n3], &[n5]);
        }
        // Random links are cut. That may leave no majority, so only safety is promised.
        _ => {
            for _ in 0..8 {
                let [from, to, ..] = harness.shuffled_nodes();
                harness.silence(&[from], &[to]);
            }
            return harness.wait(1000..2500);
        }
    }
    harness.wait(500..1500)?;
    harness.expect_service()
}
