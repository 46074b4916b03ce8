//! A machine that runs nodes: it keeps each of them as the plan says, and notes what they do
//! unasked. Every start of a keeper counts as a boot, so the runtime directories begin empty.

use std::fs::{self, File};
use std::hash::{DefaultHasher, Hash, Hasher};
use std::os::unix::process::ExitStatusExt;
use std::time::Duration;

use anyhow::Result;
use rustix::process::Signal;

use super::journal::{Event, Journal};
use super::plan::{Order, Plan};
use crate::runner::{inspection, node_arguments};
use tidemark_cluster::{NodeSpec, Process, System, remove_dir_if_present, runtime_root};

const TICK: Duration = Duration::from_millis(20);
/// A node that exits by itself is left down this long, so that it cannot flood the journal.
const RESPITE: Duration = Duration::from_secs(5);
const BLOCK_ENTRIES: u64 = 256;

struct Node {
    cluster: usize,
    number: usize,
    seat: NodeSpec,
    process: Option<Process>,
    doing: Order,
    down_until: Duration,
}

pub(super) fn run(plan: &Plan<'_>) -> Result<()> {
    let mut journal = Journal::open(plan)?;
    let runtime_root = runtime_root()?;
    let data_dir = std::path::absolute(plan.data_dir())?;
    fs::create_dir_all(&data_dir)?;
    data_dir.ancestors().try_for_each(|dir| File::open(dir)?.sync_all())?;

    let mut nodes = Vec::new();
    for (cluster, number) in plan.nodes_kept() {
        let mut seat = plan.seat(cluster, number, runtime_root.path());
        if let Some(listen) = &plan.args.spread.listen {
            for address in [&mut seat.client, &mut seat.peer, &mut seat.http] {
                address.replace_range(..address.rfind(':').unwrap_or(0), listen);
            }
        }
        let (doing, down_until) = (Order::BeDead, Duration::ZERO);
        nodes.push(Node { cluster, number, seat, process: None, doing, down_until });
    }
    eprintln!("keeping {} nodes", nodes.len());
    while plan.elapsed() < plan.faults_end() + plan.settle_time() {
        nodes.iter_mut().try_for_each(|node| node.keep(plan, &mut journal))?;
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
    fn keep(&mut self, plan: &Plan<'_>, journal: &mut Journal) -> Result<()> {
        let (cluster, now) = (self.cluster, plan.elapsed());
        let fault = |kind: &str| Event::Fault { cluster, kind: kind.to_owned() };
        if let Some(status) = self.process.as_mut().and_then(Process::exit_status) {
            (self.process, self.doing) = (None, Order::BeDead);
            if status.signal() == Some(Signal::KILL.as_raw()) {
                journal.add(&fault("kill, from outside"))?;
            } else {
                let story = format!("{} ended with {status} at {now:.1?}", self.seat.name);
                journal.add(&Event::Violation { cluster, story })?;
                self.down_until = now + RESPITE;
            }
        }
        let order = plan.order(cluster, self.number, now);
        if order == self.doing || now < self.down_until {
            return Ok(());
        }
        match (order, &mut self.process) {
            (Order::BeDead, process) => {
                *process = None;
                journal.add(&fault("kill"))?;
            }
            (Order::BePaused, Some(process)) => {
                process.signal(Signal::STOP);
                journal.add(&fault("pause"))?;
            }
            (Order::BePaused, None) => return Ok(()),
            (Order::Run, Some(process)) => process.signal(Signal::CONT),
            (Order::Run, None) => {
                let (args, seat) = (plan.args, &self.seat);
                seat.runtime_dir.iter().try_for_each(fs::create_dir_all)?;
                let mut command = seat.command(System::Tidemark, &args.binary());
                command.arg(format!("--durability={}", args.terms(cluster).tier));
                command.args(node_arguments(args.rate));
                self.process = Some(Process::spawn(command, &seat.log_path)?);
            }
        }
        self.doing = order;
        Ok(())
    }

    /// The load stopped long ago, so every entry is committed and must be the same on all five.
    fn examine(&self, plan: &Plan<'_>, journal: &mut Journal) -> Result<()> {
        let cluster = self.cluster;
        let violation =
            |what| Event::Violation { cluster, story: format!("{} {what}", self.seat.name) };
        if String::from_utf8_lossy(&fs::read(&self.seat.log_path)?).contains("panicked at") {
            journal.add(&violation("panicked".to_owned()))?;
        }
        let entries = match inspection::entries(&plan.args.binary(), &self.seat.data_dir) {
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
