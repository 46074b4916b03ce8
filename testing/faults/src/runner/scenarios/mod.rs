//! The scenarios. Each begins with a healthy cluster under load, and may leave any fault in force.
//! The runner then lifts all faults, and the cluster must recover by itself.
//!
//! A scenario stays within what is promised. It damages no more disks than the others can repair,
//! and tells the checker when it cuts the power of a majority in relaxed mode.

mod bootstrap;
mod crash_points;
mod disks;
mod hung_state;
mod large_ledger;
mod operator;
mod partitions;
mod power;
mod processes;

use std::time::Duration;

use anyhow::Result;

pub(super) use self::crash_points::bootstrap;
use super::harness::Harness;

/// What a scenario cannot do without.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Needs {
    Nothing,
    /// Disks mounted with FUSE.
    Mounts,
    /// Tidemark's files, or its promise to recover from damage unaided.
    Tidemark,
    /// Tidemark, and a load under which the state links segments and collects garbage all the time.
    Churn,
    /// Both Tidemark and disks mounted with FUSE.
    TidemarkOnMounts,
}

pub(super) struct Scenario {
    pub name: &'static str,
    pub needs: Needs,
    pub play: fn(&mut Harness) -> Result<()>,
}

const fn scenario(
    name: &'static str,
    needs: Needs,
    play: fn(&mut Harness) -> Result<()>,
) -> Scenario {
    Scenario { name, needs, play }
}

pub(super) static SCENARIOS: [Scenario; 49] = [
    scenario("kill", Needs::Nothing, processes::kill),
    scenario("kill-all", Needs::Nothing, processes::kill_all),
    scenario("pause", Needs::Nothing, processes::pause),
    scenario("rolling-restart", Needs::Nothing, processes::rolling_restart),
    scenario("chaos", Needs::Nothing, processes::chaos),
    scenario("minority-cut-off", Needs::Nothing, partitions::minority_cut_off),
    scenario("no-majority", Needs::Nothing, partitions::no_majority),
    scenario("one-way", Needs::Nothing, partitions::one_way),
    scenario("partial-partition", Needs::Nothing, partitions::partial),
    scenario("minority-loses-power", Needs::Nothing, power::minority),
    scenario("majority-loses-power", Needs::Nothing, power::majority),
    scenario("all-lose-power", Needs::Nothing, power::all),
    scenario("bare-majority-loses-power", Needs::Nothing, power::bare_majority),
    scenario("orderly-reboot", Needs::Nothing, power::orderly_reboot),
    scenario("bad-disk", Needs::Mounts, disks::bad_disk),
    scenario("all-disks-bad", Needs::Mounts, disks::all_disks_bad),
    scenario("hung-state", Needs::TidemarkOnMounts, hung_state::leader),
    scenario("torn-write-everywhere", Needs::Tidemark, disks::torn_write_everywhere),
    scenario("most-states-lost", Needs::Tidemark, disks::most_states_lost),
    scenario("every-disk-replaced", Needs::Tidemark, disks::every_disk_replaced),
    scenario("replaced-disk-returns", Needs::Tidemark, disks::replaced_disk_returns),
    scenario("damaged-tail", Needs::Tidemark, disks::damaged_tail),
    scenario("three-damaged-tails", Needs::Tidemark, disks::three_damaged_tails),
    scenario("changed-disk", Needs::Tidemark, disks::changed_disk),
    scenario("damage-at-rest", Needs::Tidemark, disks::damage_at_rest),
    scenario("rot", Needs::Tidemark, disks::corruption),
    scenario("short-log-meets-two-behind", Needs::Tidemark, disks::short_log_meets_two_behind),
    scenario(
        "changed-disk-meets-two-behind",
        Needs::Tidemark,
        disks::changed_disk_meets_two_behind,
    ),
    scenario("strike-election", Needs::Nothing, crash_points::election),
    scenario("strike-trimming", Needs::Tidemark, crash_points::trimming),
    scenario("strike-state-flush", Needs::Tidemark, crash_points::snapshot),
    scenario("strike-transfer", Needs::Tidemark, crash_points::transfer),
    scenario("strike-recovery", Needs::Nothing, crash_points::recovery),
    scenario("hand-over", Needs::Nothing, operator::hand_over),
    scenario("remove-and-add", Needs::Tidemark, operator::remove_and_add),
    scenario("accept-loss", Needs::Tidemark, operator::accept_loss),
    scenario("adopt", Needs::Tidemark, operator::adopt),
    scenario("no-disk-mounted", Needs::Tidemark, bootstrap::no_disk_mounted),
    scenario("sole-founder-replaced", Needs::Tidemark, bootstrap::sole_founder_replaced),
    scenario("remove-and-add-back", Needs::Tidemark, operator::remove_and_add_back),
    scenario("strike-borrowing", Needs::Churn, crash_points::segment_sharing),
    scenario("strike-collection", Needs::Churn, crash_points::collection),
    scenario("shared-tails-damaged", Needs::Churn, disks::shared_tails_damaged),
    scenario("stale-recovery", Needs::Tidemark, operator::stale_recovery),
    scenario("damaged-last-writes", Needs::Tidemark, disks::damaged_last_writes),
    scenario("leader-loss", Needs::Tidemark, processes::leader_loss),
    scenario("old-majority-returns", Needs::Tidemark, operator::old_majority_returns),
    scenario("rot-everywhere", Needs::Tidemark, disks::corruption_everywhere),
    scenario("one-disk-lies", Needs::TidemarkOnMounts, power::one_disk_lies),
];

// Off by default for the reason below. They add faults that the runner otherwise spares the
// system. That gain was not measured. Turn them on with --scenario after a change to fencing or
// mending. See journal/runs/tests-that-were-wrong.md.
/// These are played only when they are named, so that a seed keeps the order of the others.
pub(super) static EXTRA_SCENARIOS: [Scenario; 3] = [
    scenario("old-majority-wakes", Needs::Tidemark, operator::old_majority_wakes),
    scenario("tables-rot-everywhere", Needs::Tidemark, disks::corrupt_tables_everywhere),
    scenario("large-ledger", Needs::Tidemark, large_ledger::returns_and_a_new_disk),
];

impl Harness {
    /// Crashes the nodes. The seed decides between a kill and a power cut.
    fn crash(&mut self, nodes: &[usize]) -> Result<()> {
        if self.rng.bool() { self.kill(nodes) } else { self.cut_power(nodes) }
    }

    /// Splits the nodes into a minority of one or two, which often includes the leader, and the
    /// others.
    fn minority(&mut self) -> (Vec<usize>, Vec<usize>) {
        let (nodes, size) = (self.shuffled_nodes(), self.rng.usize(1..=2));
        (nodes[..size].to_vec(), nodes[size..].to_vec())
    }

    /// Says whether all other nodes have trimmed their logs past this stopped one's end within `limit`.
    fn is_outrun_within(&mut self, node: usize, limit: Duration) -> Result<bool> {
        let held = self.run.load.progress().revision.cast_unsigned();
        self.until(limit, |harness| {
            let views = &harness.run.monitor.reports().views;
            let mut others = views.iter().enumerate().filter(|&(peer, _)| peer != node);
            others.all(|(_, view)| view.detail.as_ref().is_some_and(|it| it.first_index > held))
        })
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }
}
