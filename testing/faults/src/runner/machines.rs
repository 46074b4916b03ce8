//! What can happen to a machine: its process is killed or paused, its power is cut, or its disk
//! turns bad.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use tidemark_disk::Fault;

use super::stage::{FLUSH_TIME, Life, MAJORITY, Stage, names};
use crate::check::Promise;
use crate::history::Blackout;
use crate::trial::SERVICE_LIMIT;
use tidemark_cluster::node_name;
use tidemark_harness::mount::Mount;

const DISK_FAULTS: [Fault; 3] = [Fault::Read, Fault::Write, Fault::Sync];

impl Stage {
    /// Starts those that are stopped, on their usual command line.
    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        self.start_with(nodes, &[])
    }

    /// Starts those that are stopped, with `extra` after their usual flags.
    pub fn start_with(&mut self, nodes: &[usize], extra: &[String]) -> Result<()> {
        let flags = [&self.machines.cluster.spec().arguments, extra].concat();
        self.check_exits()?;
        let stopped = self.those(nodes, |life| life == Life::Stopped);
        if stopped.is_empty() {
            return Ok(());
        }
        for &node in &stopped {
            self.inspect_ballot(node)?;
        }
        self.end_isolations();
        for &node in &stopped {
            self.machines.cluster.start_with(node, &flags)?;
            self.lives[node] = Life::Running;
        }
        self.begin_isolations();
        self.trial.timeline.note(format!("  start {}", names(&stopped)));
        Ok(())
    }

    /// SIGKILL, to all at the same moment. The page cache and the runtime directory stay.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.stop_dead(nodes)?;
        self.mounts_of(nodes).for_each(Mount::release);
        self.record("kill", nodes, "");
        Ok(())
    }

    /// Cuts the power, to all at the same moment. On plain directories, which cannot lose what
    /// was not flushed, it is a kill that also empties the runtime directory.
    pub fn cut_power(&mut self, nodes: &[usize]) -> Result<()> {
        self.mounts_of(nodes).for_each(Mount::hang);
        self.stop_dead(nodes)?;
        let kind = match (self.is_mounted(), nodes.len()) {
            (false, _) => "reboot",
            (true, 1) => "power cut, one node",
            (true, 2) => "power cut, two nodes",
            (true, 3 | 4) => "power cut, a majority",
            (true, _) => "power cut, all nodes",
        };
        let forgets_all = self.rng.u8(..3) == 0 || self.disks_lie;
        self.record(
            kind,
            nodes,
            if forgets_all { "(losing every write that was not flushed)" } else { "" },
        );
        for &node in nodes {
            self.machines.cluster.clear_runtime_dir(node)?;
            if let Some(mount) = self.machines.mounts.get_mut(node) {
                mount.disk().set_forgetting(forgets_all);
                // The log allows for noise in a sector that was being written. RocksDB does not, and
                // needs a peer that was spared.
                mount.disk().set_garbling(nodes.len() < MAJORITY);
                mount.power_cycle()?;
                self.inspections.note_all_is_durable(node);
            }
        }
        Ok(())
    }

    /// Tells the checker that a majority has just lost power, which a relaxed cluster may pay for.
    pub fn declare_blackout(&mut self) {
        if !self.is_strict() {
            self.trial.load.settle();
            let tidemark = self.trial.monitor.accounts().tidemark;
            self.trial.history.blackouts.push(Blackout { at: self.trial.clock.now(), tidemark });
            self.trial.timeline.note(format!("  writes above {tidemark} may be lost"));
            self.inspections.forget_entries_above(tidemark.cast_unsigned());
        }
    }

    /// SIGTERM. The node must shut down by itself, and say that all went well.
    pub fn terminate(&mut self, node: usize) -> Result<()> {
        self.check_exits()?;
        self.record("shutdown", &[node], "");
        let status = self.machines.cluster.terminate(node, SERVICE_LIMIT);
        self.lives[node] = Life::Stopped;
        self.begin_isolations();
        if self.is_tidemark() && !status.is_some_and(|status| status.success()) {
            let story = format!("SIGTERM ended {} with {status:?}", node_name(node));
            return Err(self.convict(Promise::StaysUp, &story));
        }
        Ok(())
    }

    /// SIGSTOP, to those that are running.
    pub fn pause(&mut self, nodes: &[usize]) {
        let running = self.those(nodes, |life| life == Life::Running);
        for &node in &running {
            let stopped = self.machines.cluster.pause(node);
            self.lives[node] = if stopped { Life::Paused } else { Life::Pausing };
        }
        self.begin_isolations();
        if !running.is_empty() {
            self.record("pause", &running, "");
        }
    }

    pub fn resume(&mut self, nodes: &[usize]) {
        let paused = self.those(nodes, |life| matches!(life, Life::Paused | Life::Pausing));
        if paused.is_empty() {
            return;
        }
        self.end_isolations();
        for &node in &paused {
            self.machines.cluster.resume(node);
            self.lives[node] = Life::Running;
        }
        self.begin_isolations();
        self.trial.timeline.note(format!("  resume {}", names(&paused)));
    }

    /// From now on the disks answer flushes without doing them, so the servers on them acknowledge
    /// what they have not flushed.
    pub fn make_disks_lie(&mut self) {
        self.disks_lie = true;
        for mount in &self.machines.mounts {
            mount.disk().filter_syncs(|_, _| false);
        }
    }

    /// Makes every flush take this long. It widens the time in which a cut finds unflushed bytes.
    pub fn slow_disks(&mut self, nodes: &[usize], flush_time: Duration) {
        if self.is_mounted() {
            self.mounts_of(nodes).for_each(|mount| mount.set_flush_time(flush_time));
            self.record("slow disk", nodes, &format!("{flush_time:?} a flush"));
        }
    }

    /// Makes the disk full, failing or hung.
    pub fn spoil_disk(&mut self, node: usize) {
        let mount = &self.machines.mounts[node];
        let disk = mount.disk();
        let (choice, fault) = (self.rng.u8(..4), DISK_FAULTS[self.rng.usize(..3)]);
        let (kind, detail) = match choice {
            0 => {
                mount.hang();
                ("hung disk", String::new())
            }
            1 => return self.fill_disk(node),
            2 => {
                disk.set_failing(fault, true);
                ("failing disk", format!("at every {fault:?}"))
            }
            // The worst kind: a retry would succeed, and the bytes would still be gone.
            _ => {
                disk.fail_after(Fault::Sync, self.rng.u64(..20));
                ("one failed flush", String::new())
            }
        };
        self.disk_is_bad[node] = choice != 0;
        self.record(kind, &[node], &detail);
    }

    /// Lets no file grow. Tidemark must stay up, and resume by itself once there is room.
    pub fn fill_disk(&mut self, node: usize) {
        self.machines.mounts[node].disk().set_capacity(Some(0));
        self.disk_is_bad[node] = !self.is_tidemark();
        self.record("full disk", &[node], "");
    }

    /// Makes the disk well. A node whose disk was failing is promised only that a restart
    /// recovers it, so it is stopped.
    pub fn cure_disk(&mut self, node: usize) {
        let Some(mount) = self.machines.mounts.get(node) else { return };
        mount.release();
        mount.set_flush_time(FLUSH_TIME);
        mount.disk().set_capacity(None);
        if std::mem::take(&mut self.disk_is_bad[node]) {
            self.machines.cluster.kill(node);
            self.lives[node] = Life::Stopped;
            let disk = mount.disk();
            // Calls off a single failure that is still to come.
            disk.fail_after(Fault::Sync, u64::MAX);
            for fault in DISK_FAULTS {
                disk.set_failing(fault, false);
            }
            self.trial.timeline.note(format!("  {}'s disk is well again", node_name(node)));
        }
    }

    fn stop_dead(&mut self, nodes: &[usize]) -> Result<()> {
        self.check_exits()?;
        for &node in nodes {
            self.machines.cluster.signal(node, Signal::KILL);
        }
        self.mounts_of(nodes).for_each(Mount::fail_waiting);
        for &node in nodes {
            self.machines.cluster.kill(node);
            self.lives[node] = Life::Stopped;
        }
        self.begin_isolations();
        Ok(())
    }

    fn those(&self, nodes: &[usize], wanted: impl Fn(Life) -> bool) -> Vec<usize> {
        nodes.iter().copied().filter(|&node| wanted(self.lives[node])).collect()
    }

    fn mounts_of(&self, nodes: &[usize]) -> impl Iterator<Item = &Mount> {
        nodes.iter().filter_map(|&node| self.machines.mounts.get(node))
    }
}
