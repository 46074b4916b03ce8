//! `tidemark-perf member` runs one node on a [computed state](crate::computed), for a cluster that spans machines.
//!
//! Each machine runs it with the same addresses. The members keep in step only by reading each other's status.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use rustix::process::Signal;
use tidemark_cluster::{NodeSpec, Process, System, node_name, remove_dir_if_present};
use tidemark_core::status::{Role, Status};
use tidemark_harness::cgroup::Cgroup;
use tidemark_harness::runtime::runtime;
use tidemark_harness::status::status_page;
use tidemark_log::Term;

use crate::command::output_of;
use crate::computed::{Rows, Shape, generate_once, graft, key_count};
use crate::disks::{DiskKind, DiskSettings, old_files_of};

/// The others may still be generating their states.
const WAIT_MAX: Duration = Duration::from_mins(30);
const POLL_PERIOD: Duration = Duration::from_millis(100);
const STATUS_TIMEOUT: Duration = Duration::from_secs(1);
/// Whatever one member has seen of all, the others see within this time.
const SETTLING: Duration = Duration::from_secs(3);

/// Run one node of a cluster of full size on this machine, until it is interrupted. This needs root.
#[derive(Debug, clap::Args)]
pub struct Args {
    /// This machine's place in --members, from 1.
    number: usize,
    /// Each member's address for clients. It takes the next two ports too.
    #[arg(long, required = true, value_delimiter = ',', value_name = "IP:PORT")]
    members: Vec<SocketAddr>,
    /// The number of keys in the state.
    #[arg(long, default_value = "1.2e9", value_parser = key_count)]
    keys: u32,
    /// Where generated states are kept.
    #[arg(long)]
    states: PathBuf,
    /// Where the disk is mounted, and the node's log is left.
    #[arg(long, default_value = "data")]
    data_dir: PathBuf,
    /// What the node may use, page cache included. Its empty cgroup is left behind.
    #[arg(long)]
    memory: Option<ByteSize>,
    /// A node that is killed stays away for so many seconds.
    #[arg(long, default_value_t = 3)]
    absence: u64,
    /// More flags for `tidemark serve`.
    #[arg(last = true)]
    serve: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    ensure!((1..=args.members.len()).contains(&args.number), "--members has no such place");
    let disk = DiskSettings { kind: DiskKind::Fast, ..DiskSettings::default() };
    disk.prepare_process()?;
    let shape = Shape::new(args.keys);
    let generated = generate_once(&shape, Rows::Computed, &args.states)?;
    let member = Member::new(args)?;
    let dir = &member.own().data_dir;
    let _disks = disk.mount(std::slice::from_ref(dir), Some(&generated))?;

    let node = member.start()?;
    if args.number == 1 {
        member.wait_for("every member to start", |all| all.iter().all(Option::is_some))?;
        let init = ["init", "--endpoints", &member.own().client];
        output_of(Command::new(System::Tidemark.binary()).args(init))?;
    }
    let statuses = member.stop_together(node)?;
    let ids: Vec<_> = statuses.iter().map(|it| it.member_id).collect();
    let term = Term(statuses[0].term);
    graft(&shape, &generated, &old_files_of(dir), &dir.join("state"), term, &ids)?;
    member.stop_together(member.start()?)?;
    // The log from before the graft begins at the first entry, so the node would read all its tables before it deleted that.
    remove_dir_if_present(&dir.join("log/emptied"))?;

    let mut node = member.start()?;
    let is_ready = |it: &Option<Status>| it.as_ref().is_some_and(|it| it.ready);
    member.wait_for("every member to serve", |all| all.iter().all(is_ready))?;
    println!("serving");
    loop {
        println!("the node is process {}", node.id());
        while node.exit_status().is_none() {
            sleep(POLL_PERIOD);
        }
        sleep(Duration::from_secs(args.absence));
        node = member.start()?;
    }
}

struct Member<'a> {
    args: &'a Args,
    nodes: Vec<NodeSpec>,
    cgroup: Option<Cgroup>,
}

impl<'a> Member<'a> {
    fn new(args: &'a Args) -> Result<Self> {
        let spec = |(node, at): (usize, &SocketAddr)| {
            NodeSpec::on_ports(&node_name(node), &args.data_dir, &at.ip().to_string(), at.port())
        };
        let mut nodes: Vec<_> = args.members.iter().enumerate().map(spec).collect();
        nodes[args.number - 1].members = nodes.iter().map(|it| it.peer.clone()).collect();
        let cgroup = args.memory.map(|it| Cgroup::limiting_memory(None, it.as_u64()));
        Ok(Self { args, nodes, cgroup: cgroup.transpose()? })
    }

    fn own(&self) -> &NodeSpec {
        &self.nodes[self.args.number - 1]
    }

    fn start(&self) -> Result<Process> {
        let mut command = self.own().command(System::Tidemark, &System::Tidemark.binary());
        command.args(&self.args.serve);
        let node = Process::spawn(command, &self.own().log_path)?;
        self.cgroup.iter().try_for_each(|it| it.admit(node.id()))?;
        Ok(node)
    }

    /// Waits until the members' statuses, which are `None` for the silent ones, are as wanted.
    fn wait_for(
        &self,
        what: &str,
        is_wanted: impl Fn(&[Option<Status>]) -> bool,
    ) -> Result<Vec<Status>> {
        let status = |node: &NodeSpec| {
            let page = runtime().block_on(status_page(&node.http, STATUS_TIMEOUT))?;
            serde_json::from_str(&page).ok()
        };
        let began = Instant::now();
        loop {
            let all: Vec<_> = self.nodes.iter().map(status).collect();
            if is_wanted(&all) {
                return Ok(all.into_iter().flatten().collect());
            }
            ensure!(began.elapsed() < WAIT_MAX, "waited {WAIT_MAX:?} for {what}");
            sleep(POLL_PERIOD);
        }
    }

    /// Stops the cluster once it is at rest, and returns its last statuses. The leader stops last, so the term stands.
    fn stop_together(&self, mut node: Process) -> Result<Vec<Status>> {
        let statuses = self.wait_for("every member to be ready", |all| {
            let place = |it: &Option<Status>| {
                it.as_ref().filter(|it| it.ready).map(|it| (it.term, it.applied_index))
            };
            all.iter().all(|it| place(it).is_some() && place(it) == place(&all[0]))
        })?;
        sleep(SETTLING);
        if statuses[self.args.number - 1].role == Role::Leader {
            self.wait_for("the followers to stop", |all| all.iter().flatten().count() == 1)?;
        }
        node.signal(Signal::TERM);
        node.wait(WAIT_MAX).context("the node does not stop")?;
        self.wait_for("every member to stop", |all| all.iter().all(Option::is_none))?;
        sleep(SETTLING);
        Ok(statuses)
    }
}
