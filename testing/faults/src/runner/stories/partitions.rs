//! The network splits, cleanly or not.

use anyhow::Result;

use crate::runner::stage::Stage;

/// The majority's side serves, and the minority's answers nothing.
pub(super) fn minority_cut_off(stage: &mut Stage) -> Result<()> {
    let (few, rest) = stage.minority();
    stage.separate("partition", &few, &rest);
    stage.expect_service()?;
    stage.wait(300..1500)
}

/// No side has a majority, so nobody answers: whether the others are cut off, dead or paused.
pub(super) fn no_majority(stage: &mut Stage) -> Result<()> {
    let nodes = stage.cast();
    let (two, three) = nodes.split_at(2);
    match stage.rng.u8(..3) {
        0 => stage.kill(three)?,
        1 => stage.pause(three),
        _ => {
            stage.separate("partition", two, three);
            stage.separate("partition", &three[..2], &three[2..]);
        }
    }
    stage.wait(1000..2500)
}

/// A minority is deaf or mute. The majority hears itself perfectly well, and must serve.
pub(super) fn one_way(stage: &mut Stage) -> Result<()> {
    let (few, rest) = stage.minority();
    if stage.rng.bool() {
        stage.silence(&few, &rest);
    } else {
        stage.silence(&rest, &few);
    }
    stage.expect_service()?;
    stage.wait(300..1500)
}

/// Nodes disagree about who is reachable.
pub(super) fn partial(stage: &mut Stage) -> Result<()> {
    const KIND: &str = "partition, partial";
    let [ann, bob, cy, di, ed] = stage.cast();
    match stage.rng.u8(..4) {
        // Two sides and a bridge, each side a majority with the bridge's help.
        0 => stage.separate(KIND, &[ann, bob], &[cy, di]),
        // One node, often the leader, keeps a single friend.
        1 => stage.separate(KIND, &[ann], &[bob, cy, di]),
        // A ring, in which every node sees a majority and no two see the same one.
        2 => {
            stage.separate(KIND, &[ann], &[cy, di]);
            stage.separate(KIND, &[bob], &[di, ed]);
            stage.separate(KIND, &[cy], &[ed]);
        }
        // Any links at all, which may leave no majority: only safety is promised.
        _ => {
            for _ in 0..8 {
                let [from, to, ..] = stage.cast();
                stage.silence(&[from], &[to]);
            }
            return stage.wait(1000..2500);
        }
    }
    stage.wait(500..1500)?;
    stage.expect_service()
}
