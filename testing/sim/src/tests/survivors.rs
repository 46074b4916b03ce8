//! A wait for the operator excuses no loss.

use tidemark_log::Mode::Strict;

use super::scenario::ends_in;
use crate::coverage::CoverageMark;
use crate::disks::{Damage, DiskFault};
use crate::faults::Stop;
use crate::plan::Plan;

/// A fault that the checks are not told of stands for a bug that cuts the last sound log.
#[test]
#[should_panic(expected = "is sound, and has dropped the committed")]
fn the_checks_notice_a_loss_in_a_cluster_that_waits_for_an_operator() {
    ends_in(CoverageMark::AwaitsOperator, &Plan::plain(Strict, 3), |world| {
        let [leader, others @ ..] = world.come_to_rest::<3>()?;
        world.write(leader, 3)?;
        world.switch_off(&others)?;
        world.restart(&[leader], Stop::Kill, &[DiskFault::Tail(Damage::Truncated, 12)])?;
        world.disks[leader].mark_sound();
        world.restart(&others, Stop::PowerLoss, &[DiskFault::Emptied])
    });
}
