//! A member whose disk has a copy on another machine. The two never run at the same time.

use tidemark_log::FaultDisk;
use tidemark_log_openraft::{Awaited, Gate, LEASE, SIT_OUT, Start};

use crate::old_disks::{Machines, until};
use crate::{Types, pass};

/// Member 2, which has stopped, goes to the machine `next`, and sits out there if it says so. Returns the machine
/// that it has left.
async fn switch(
    machines: &mut Machines,
    next: FaultDisk,
    start: Start,
) -> (FaultDisk, Gate<Types>) {
    let left = machines.disks.insert(2, next).unwrap();
    left.crash();
    let gate = machines.start_without_waiting(2, start).await.gate;
    if let Some(Awaited::Lease { left: time }) = gate.awaited() {
        pass(&left, time);
        pass(&machines.disks[&2], time);
    }
    (left, gate)
}

/// Stops member 2, and returns another machine with a copy of its volume.
async fn clone_volume(machines: &Machines) -> FaultDisk {
    machines.cluster.stop(2).await.unwrap();
    let clone = machines.disks[&2].fork();
    clone.power_loss();
    clone
}

#[tokio::test]
async fn copy_that_was_left_behind_elects_nobody_without_the_last_holder() {
    for (start, is_undone) in [(Start::Moved, false), (Start::Restart, false), (Start::Moved, true)]
    {
        let mut machines = Machines::found(3).await;
        let clone = clone_volume(&machines).await;
        let (mut left, mut gate) = switch(&mut machines, clone, start).await;
        until(|| gate.is_open()).await;
        if is_undone {
            machines.cluster.stop(2).await.unwrap();
            (left, gate) = switch(&mut machines, left, Start::Restart).await;
            until(|| gate.is_open()).await;
        }
        machines.cluster.stop(3).await.unwrap();
        let sum = machines.cluster.add(7).await;
        machines.power_off(&[1]).await;
        machines.cluster.stop(2).await.unwrap();

        switch(&mut machines, left, Start::Restart).await;
        machines.disks[&3].crash();
        machines.start(3, Start::Restart).await;
        machines.assert_takes_no_write().await;
        machines.start(1, Start::Restart).await;
        assert_eq!(machines.cluster.add(0).await, sum);
    }
}

#[tokio::test]
async fn copy_acknowledges_nothing_while_its_original_may_have_a_lease() {
    let mut machines = Machines::found(3).await;
    let clone = clone_volume(&machines).await;
    machines.disks.insert(2, clone.clone());
    machines.cluster.stop(3).await.unwrap();
    machines.start_without_waiting(2, Start::Restart).await.gate.vouch_for_disk();
    // A second start on that machine finds a lease of its own.
    machines.cluster.stop(2).await.unwrap();
    clone.crash();
    machines.start_without_waiting(2, Start::Restart).await.gate.vouch_for_disk();
    pass(&clone, LEASE);
    machines.assert_takes_no_write().await;
    pass(&clone, SIT_OUT.saturating_sub(LEASE));
    machines.cluster.add(0).await;
}

#[tokio::test]
async fn member_that_wakes_from_a_long_pause_takes_no_part_and_then_sits_out() {
    let machines = Machines::found(3).await;
    machines.cluster.stop(2).await.unwrap();
    machines.disks[&2].crash();
    let gate = machines.start_without_waiting(2, Start::Restart).await.gate;
    assert!(gate.is_open());
    machines.cluster.stop(3).await.unwrap();
    pass(&machines.disks[&2], SIT_OUT);
    assert!(gate.check().unwrap_err().to_string().contains("was paused for 31s"));
    machines.assert_takes_no_write().await;

    _ = machines.cluster.stop(2).await;
    machines.disks[&2].crash();
    let gate = machines.start_without_waiting(2, Start::Restart).await.gate;
    assert!(matches!(gate.awaited(), Some(Awaited::Lease { .. })));
}
