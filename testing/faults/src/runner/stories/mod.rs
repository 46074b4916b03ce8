//! The stories. Each begins with a healthy cluster under load and may leave any fault in force;
//! the runner then lifts them all, and the cluster must heal.
//!
//! A story stays within what is promised. It damages no more disks than a majority can make good,
//! and cuts the power of a relaxed majority only after telling the checker.

mod bootstrap;
mod disks;
mod hung_state;
mod moments;
mod operator;
mod partitions;
mod power;
mod processes;

use anyhow::Result;

pub(super) use self::moments::founding;
use super::stage::Stage;

/// What a story cannot do without.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Needs {
    Nothing,
    /// Disks mounted with FUSE.
    Mounts,
    /// Tidemark's files, or its promise to recover from damage unaided.
    Tidemark,
    /// That, and a load under which the state borrows segments and collects garbage all the time.
    Churn,
    /// Both Tidemark and disks mounted with FUSE.
    TidemarkOnMounts,
}

pub(super) struct Story {
    pub name: &'static str,
    pub needs: Needs,
    pub play: fn(&mut Stage) -> Result<()>,
}

const fn story(name: &'static str, needs: Needs, play: fn(&mut Stage) -> Result<()>) -> Story {
    Story { name, needs, play }
}

pub(super) static STORIES: [Story; 45] = [
    story("kill", Needs::Nothing, processes::kill),
    story("kill-all", Needs::Nothing, processes::kill_all),
    story("pause", Needs::Nothing, processes::pause),
    story("rolling-restart", Needs::Nothing, processes::rolling_restart),
    story("chaos", Needs::Nothing, processes::chaos),
    story("minority-cut-off", Needs::Nothing, partitions::minority_cut_off),
    story("no-majority", Needs::Nothing, partitions::no_majority),
    story("one-way", Needs::Nothing, partitions::one_way),
    story("partial-partition", Needs::Nothing, partitions::partial),
    story("minority-loses-power", Needs::Nothing, power::minority),
    story("majority-loses-power", Needs::Nothing, power::majority),
    story("all-lose-power", Needs::Nothing, power::all),
    story("bare-majority-loses-power", Needs::Nothing, power::bare_majority),
    story("orderly-reboot", Needs::Nothing, power::orderly_reboot),
    story("bad-disk", Needs::Mounts, disks::bad_disk),
    story("all-disks-bad", Needs::Mounts, disks::all_disks_bad),
    story("hung-state", Needs::TidemarkOnMounts, hung_state::leader),
    story("torn-write-everywhere", Needs::Tidemark, disks::torn_write_everywhere),
    story("most-states-lost", Needs::Tidemark, disks::most_states_lost),
    story("every-disk-replaced", Needs::Tidemark, disks::every_disk_replaced),
    story("replaced-disk-returns", Needs::Tidemark, disks::replaced_disk_returns),
    story("damaged-tail", Needs::Tidemark, disks::damaged_tail),
    story("three-damaged-tails", Needs::Tidemark, disks::three_damaged_tails),
    story("changed-disk", Needs::Tidemark, disks::changed_disk),
    story("damage-at-rest", Needs::Tidemark, disks::damage_at_rest),
    story("rot", Needs::Tidemark, disks::rot),
    story("short-log-meets-two-behind", Needs::Tidemark, disks::short_log_meets_two_behind),
    story("changed-disk-meets-two-behind", Needs::Tidemark, disks::changed_disk_meets_two_behind),
    story("strike-election", Needs::Nothing, moments::election),
    story("strike-trimming", Needs::Tidemark, moments::trimming),
    story("strike-state-flush", Needs::Tidemark, moments::state_flush),
    story("strike-transfer", Needs::Tidemark, moments::transfer),
    story("strike-recovery", Needs::Nothing, moments::recovery),
    story("hand-over", Needs::Nothing, operator::hand_over),
    story("remove-and-add", Needs::Tidemark, operator::remove_and_add),
    story("accept-loss", Needs::Tidemark, operator::accept_loss),
    story("adopt", Needs::Tidemark, operator::adopt),
    story("no-disk-mounted", Needs::Tidemark, bootstrap::no_disk_mounted),
    story("sole-founder-replaced", Needs::Tidemark, bootstrap::sole_founder_replaced),
    story("remove-and-add-back", Needs::Tidemark, operator::remove_and_add_back),
    story("strike-borrowing", Needs::Churn, moments::borrowing),
    story("strike-collection", Needs::Churn, moments::collection),
    story("shared-tails-damaged", Needs::Churn, disks::shared_tails_damaged),
    story("stale-recovery", Needs::Tidemark, operator::stale_recovery),
    story("damaged-last-writes", Needs::Tidemark, disks::damaged_last_writes),
];

impl Stage {
    /// Kills the nodes or cuts their power, as the seed has it.
    fn strike(&mut self, nodes: &[usize]) -> Result<()> {
        if self.rng.bool() { self.kill(nodes) } else { self.cut_power(nodes) }
    }

    /// One or two nodes, often the leader among them, and the others.
    fn minority(&mut self) -> (Vec<usize>, Vec<usize>) {
        let (nodes, size) = (self.cast(), self.rng.usize(1..=2));
        (nodes[..size].to_vec(), nodes[size..].to_vec())
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.rng.usize(..choices.len())]
    }
}
