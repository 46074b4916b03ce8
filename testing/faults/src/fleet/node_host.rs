//! A machine that runs nodes. It starts, pauses and kills them as the plan says, and records when
//! one exits by itself.
//!
//! Every start of this command counts as a boot, so the runtime directories begin empty.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;
use tidemark_cluster::{NodeSpec, Process, System, remove_dir_if_present, runtime_root};

use super::journal::{Event, Journal};
use super::plan::{DesiredState, Plan};
use crate::runner::{inspection, node_arguments};

const TICK: Duration = Duration::from_millis(20);
/// A node that exits by itself is left down this long, so that it cannot flood the journal.
const RESTART_DELAY: Duration = Duration::from_secs(5);
const BLOCK_ENTRIES: u64 = 256;

struct Node {
    cluster: usize,
    number: usize,
    spec: NodeSpec,
    process: Option<Process>,
    current: DesiredState,
    down_until: Duration,
}

pub(super) fn run(plan: &Plan<'_>) -> Result<()> {
    let mut journal = Journal::open(plan)?;
    let runtime_root = runtime_root()?;
    let data_dir = std::path::absolute(plan.data_dir())?;
    fs::create_dir_all(&data_dir)?;
    data_dir.ancestors().try_for_each(|dir| File::open(dir)?.sync_all())?;

    let mut nodes = Vec::new();
    for (cluster, number) in plan.nodes_hosted() {
        let mut spec = plan.spec(cluster, number, runtime_root.path());
        if let Some(listen) = &plan.args.host_flags.listen {
            for address in [&mut spec.client, &mut spec.peer, &mut spec.http] {
                address.replace_range(..address.rfind(':').unwrap_or(0), listen);
            }
        }
        let (current, down_until) = (DesiredState::Stopped, Duration::ZERO);
        nodes.push(Node { cluster, number, spec, process: None, current, down_until });
    }
    eprintln!("running {} nodes", nodes.len());
    while plan.elapsed() < plan.faults_end() + plan.wind_down_time() {
        nodes.iter_mut().try_for_each(|node| node.reconcile(plan, &mut journal))?;
        std::thread::sleep(TICK);
    }
    for node in &mut nodes {
        node.process = None;
    }
    nodes.iter().try_for_each(|node| node.examine(plan, &mut journal))?;
    journal.add(&Event::Finished)?;
    Ok(remove_dir_if_present(&data_dir)?)
}

impl Node {
    fn reconcile(&mut self, plan: &Plan<'_>, journal: &mut Journal) -> Result<()> {
        let (cluster, now) = (self.cluster, plan.elapsed());
        let fault = |kind: &str| Event::Fault { cluster, kind: kind.to_owned() };
        if let Some(status) = self.process.as_mut().and_then(Process::exit_status) {
            self.process = None;
            self.current = DesiredState::Stopped;
            if status.signal() == Some(Signal::KILL.as_raw()) {
                journal.add(&fault("kill, from outside"))?;
            } else {
                let description = format!("{} ended with {status} at {now:.1?}", self.spec.name);
                journal.add(&Event::Violation { cluster, description })?;
                self.down_until = now + RESTART_DELAY;
            }
        }
        let desired = plan.desired_state(cluster, self.number, now);
        if desired == self.current || now < self.down_until {
            return Ok(());
        }
        match (desired, &mut self.process) {
            (DesiredState::Stopped, process) => {
                *process = None;
                journal.add(&fault("kill"))?;
            }
            (DesiredState::Paused, Some(process)) => {
                process.signal(Signal::STOP);
                journal.add(&fault("pause"))?;
            }
            (DesiredState::Paused, None) => return Ok(()),
            (DesiredState::Running, Some(process)) => process.signal(Signal::CONT),
            (DesiredState::Running, None) => {
                let (args, spec) = (plan.args, &self.spec);
                spec.runtime_dir.iter().try_for_each(fs::create_dir_all)?;
                let mut command = spec.command(System::Tidemark, &args.binary());
                command.arg(format!("--durability={}", args.settings(cluster).mode));
                command.args(node_arguments(args.rate));
                self.process = Some(Process::spawn(command, &spec.log_path)?);
            }
        }
        self.current = desired;
        Ok(())
    }

    /// Records the node's entries for comparison. The load stopped long ago, so every entry is
    /// committed and must be the same on all five nodes.
    fn examine(&self, plan: &Plan<'_>, journal: &mut Journal) -> Result<()> {
        let cluster = self.cluster;
        let violation =
            |what| Event::Violation { cluster, description: format!("{} {what}", self.spec.name) };
        if String::from_utf8_lossy(&fs::read(&self.spec.log_path)?).contains("panicked at") {
            journal.add(&violation("panicked".to_owned()))?;
        }
        let entries = match inspection::entries(&plan.args.binary(), &self.spec.data_dir) {
            Ok(entries) => entries,
            Err(error) => return journal.add(&violation(format!("{error:#}"))),
        };
        let blocks = entries.chunk_by(|a, b| a.index / BLOCK_ENTRIES == b.index / BLOCK_ENTRIES);
        let blocks = blocks.filter(|block| block.len() as u64 == BLOCK_ENTRIES).map(|block| {
            let mut hasher = DefaultHasher::new();
            block.hash(&mut hasher);
            (block[0].index, hasher.finish())
        });
        journal.add(&Event::Entries { cluster, blocks: blocks.collect() })
    }
}
