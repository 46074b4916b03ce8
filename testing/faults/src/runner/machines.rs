//! The faults of a machine: its process is killed or paused, its power is cut, or its disk fails.

use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use tidemark_cluster::node_name;
use tidemark_disk::Fault;
use tidemark_harness::mount::Mount;

use super::harness::{Harness, ProcessState, SYNC_TIME, names};
use crate::check::Promise;
use crate::history::Blackout;
use crate::run::SERVICE_LIMIT;

const DISK_FAULTS: [Fault; 3] = [Fault::Read, Fault::Write, Fault::Sync];

impl Harness {
    /// Starts those of these nodes that are stopped, on their usual command line.
    pub fn start(&mut self, nodes: &[usize]) -> Result<()> {
        self.start_with(nodes, &[])
    }

    /// Starts those of these nodes that are stopped, with `extra` after their usual flags.
    pub fn start_with(&mut self, nodes: &[usize], extra: &[String]) -> Result<()> {
        let flags = [&self.machines.cluster.spec().arguments, extra].concat();
        self.check_exits()?;
        let stopped = self.those(nodes, |state| state == ProcessState::Stopped);
        if stopped.is_empty() {
            return Ok(());
        }
        for &node in &stopped {
            self.inspect_hard_state(node)?;
        }
        self.end_isolations();
        for &node in &stopped {
            self.machines.cluster.start_with(node, &flags)?;
            self.process_states[node] = ProcessState::Running;
        }
        self.begin_isolations();
        self.run.timeline.note(format!("  start {}", names(&stopped)));
        Ok(())
    }

    /// Sends SIGKILL to these nodes at the same moment. The page cache and the runtime directory
    /// stay.
    pub fn kill(&mut self, nodes: &[usize]) -> Result<()> {
        self.kill_and_reap(nodes)?;
        self.mounts_of(nodes).for_each(Mount::release);
        self.record("kill", nodes, "");
        Ok(())
    }

    /// Cuts the power of these nodes at the same moment. A plain directory cannot lose what was not
    /// synced, so there this is a kill that also empties the runtime directory.
    pub fn cut_power(&mut self, nodes: &[usize]) -> Result<()> {
        self.mounts_of(nodes).for_each(Mount::hang);
        self.kill_and_reap(nodes)?;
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
            if forgets_all { "(losing every write that was not synced)" } else { "" },
        );
        for &node in nodes {
            self.machines.cluster.clear_runtime_dir(node)?;
            if let Some(mount) = self.machines.mounts.get_mut(node) {
                mount.disk().set_forgetting(forgets_all);
                mount.disk().set_garbling(true);
                mount.power_cycle()?;
                self.inspections.note_all_is_durable(node);
            }
        }
        Ok(())
    }

    /// Tells the checker that a majority has just lost power, which may cost a relaxed cluster its
    /// newest writes.
    pub fn declare_blackout(&mut self) {
        if !self.is_strict() {
            self.run.load.drain();
            let tidemark = self.run.monitor.reports().tidemark;
            self.run.history.blackouts.push(Blackout { at: self.run.clock.now(), tidemark });
            self.run.timeline.note(format!("  writes above {tidemark} may be lost"));
            self.inspections.forget_entries_above(tidemark.cast_unsigned());
        }
    }

    /// Sends SIGTERM. The node must shut down by itself, with an exit status of zero.
    pub fn terminate(&mut self, node: usize) -> Result<()> {
        self.check_exits()?;
        self.record("shutdown", &[node], "");
        let status = self.machines.cluster.terminate(node, SERVICE_LIMIT);
        self.process_states[node] = ProcessState::Stopped;
        self.begin_isolations();
        if self.is_tidemark() && !status.is_some_and(|status| status.success()) {
            let description = format!("SIGTERM ended {} with {status:?}", node_name(node));
            return Err(self.report_violation(Promise::StaysUp, &description));
        }
        Ok(())
    }

    /// Sends SIGSTOP to those of these nodes that are running.
    pub fn pause(&mut self, nodes: &[usize]) {
        let running = self.those(nodes, |state| state == ProcessState::Running);
        for &node in &running {
            let stopped = self.machines.cluster.pause(node);
            self.process_states[node] =
                if stopped { ProcessState::Paused } else { ProcessState::Pausing };
        }
        self.begin_isolations();
        if !running.is_empty() {
            self.record("pause", &running, "");
        }
    }

    pub fn resume(&mut self, nodes: &[usize]) {
        let paused = self
            .those(nodes, |state| matches!(state, ProcessState::Paused | ProcessState::Pausing));
        if paused.is_empty() {
            return;
        }
        self.end_isolations();
        for &node in &paused {
            self.machines.cluster.resume(node);
            self.process_states[node] = ProcessState::Running;
        }
        self.begin_isolations();
        self.run.timeline.note(format!("  resume {}", names(&paused)));
    }

    /// Makes the disks answer fsyncs without doing them, so that the servers acknowledge writes
    /// which are not durable.
    pub fn make_disks_lie(&mut self) {
        self.disks_lie = true;
        for mount in &self.machines.mounts {
            mount.disk().filter_syncs(|_, _| false);
        }
    }

    /// Makes every fsync take this long, which widens the time in which a power cut finds unsynced
    /// bytes.
    pub fn slow_disks(&mut self, nodes: &[usize], sync_time: Duration) {
        if self.is_mounted() {
            self.mounts_of(nodes).for_each(|mount| mount.set_sync_time(sync_time));
            self.record("slow disk", nodes, &format!("{sync_time:?} for each fsync"));
        }
    }

    /// Makes the disk full, failing or hung.
    pub fn break_disk(&mut self, node: usize) {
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
            // This is the worst kind: a retry would succeed, and the bytes would still be gone.
            _ => {
                disk.fail_after(Fault::Sync, self.rng.u64(..20));
                ("one failed fsync", String::new())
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

    /// Repairs the disk. A node whose disk was failing is promised only that a restart recovers it,
    /// so it is stopped.
    pub fn repair_disk(&mut self, node: usize) {
        let Some(mount) = self.machines.mounts.get(node) else { return };
        mount.release();
        mount.set_sync_time(SYNC_TIME);
        mount.disk().set_capacity(None);
        if std::mem::take(&mut self.disk_is_bad[node]) {
            self.machines.cluster.kill(node);
            self.process_states[node] = ProcessState::Stopped;
            let disk = mount.disk();
            // This cancels a single failure that is still to come.
            disk.fail_after(Fault::Sync, u64::MAX);
            for fault in DISK_FAULTS {
                disk.set_failing(fault, false);
            }
            self.run.timeline.note(format!("  {}'s disk is well again", node_name(node)));
        }
    }

    fn kill_and_reap(&mut self, nodes: &[usize]) -> Result<()> {
        self.check_exits()?;
        for &node in nodes {
            self.machines.cluster.signal(node, Signal::KILL);
        }
        self.mounts_of(nodes).for_each(Mount::fail_waiting);
        for &node in nodes {
            self.machines.cluster.kill(node);
            self.process_states[node] = ProcessState::Stopped;
        }
        self.begin_isolations();
        Ok(())
    }

    fn those(&self, nodes: &[usize], wanted: impl Fn(ProcessState) -> bool) -> Vec<usize> {
        nodes.iter().copied().filter(|&node| wanted(self.process_states[node])).collect()
    }

    fn mounts_of(&self, nodes: &[usize]) -> impl Iterator<Item = &Mount> {
        nodes.iter().filter_map(|&node| self.machines.mounts.get(node))
    }
}
