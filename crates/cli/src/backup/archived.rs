//! A backup that goes to an archive, as one more base. It sends only what the last base there lacks.

use std::ops::RangeInclusive;
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use bytesize::ByteSize;
use tidemark_archive::{Findings, Ledger, Location, Seal, Writer, WriterConfig, unix_millis};
use tidemark_core::archive::{Archiver, Job, Now, Purpose, Standing, Trail};
use tidemark_core::status::Status;
use tidemark_log::{Entry, Index};
use tidemark_server::DirectoryLock;
use tidemark_store::{Donors, RECONCILED_VERSION, StateReply, StateRequest, StoreConfig};
use tidemark_task::{errln, outln};

use super::source::{Node, answers, choose};
use super::{Args, list_rows, work_dir};

/// The command ends once the store has failed for this long: at its start, and when the base is under way.
const FIRST_OUTAGE_MAX: Duration = Duration::from_secs(5);
const OUTAGE_MAX: Duration = Duration::from_mins(2);
const STATUS_INTERVAL: Duration = Duration::from_millis(50);
/// It says so if it waits this long for another base to end.
const WAIT_TO_TELL: Duration = Duration::from_secs(3);
/// A node's status may be some seconds old, so a smaller difference of the clocks than this counts as none.
const CLOCK_ERROR_MILLIS: u64 = 30_000;

pub fn run(args: &Args) -> anyhow::Result<()> {
    crate::machine::fit_tool_into_cgroup(crate::machine::ARCHIVE_BYTES_MIN)?;
    ensure!(!args.local, "--local needs a new directory, and no key");
    ensure!(
        args.base.is_none(),
        "--base is for a new directory. A backup to an archive sends only what is new anyway"
    );
    ensure!(
        !args.resume || args.work_dir.is_some(),
        "with an archive, --resume needs a --work-dir, which keeps the list of what has been sent"
    );
    let seal = Seal::from_file(args.archive_key_file.as_deref())?;
    if let Location::Directory(path) = &args.backup {
        crate::private::become_owner_of_archive(path)?;
    }
    let parent = args.work_dir.clone().unwrap_or_else(std::env::temp_dir);
    let cannot_write = || format!("cannot write in {}", parent.display());
    let (work, _lock, _scratch) = if args.resume {
        let work = parent.join("archive.partial");
        let lock = DirectoryLock::take(&work).with_context(cannot_write)?;
        (work, Some(lock), None)
    } else {
        let scratch = work_dir::create_in(&parent).with_context(cannot_write)?;
        (scratch.path().to_owned(), None, Some(scratch))
    };
    let writer = Writer::open(WriterConfig {
        location: args.backup.clone(),
        seal,
        purpose: Purpose::OneBase,
        keep: args.archive_keep,
        work: work.join("base"),
        run_bytes_max: 0,
        store: StoreConfig::for_tool(),
    })?;
    let runtime = Node::runtime()?;
    let answers = runtime.block_on(answers(&args.endpoints))?;
    let (client, status) = choose(&answers, false, writer.source_of_last_base())?;
    ensure!(
        status.cluster_version >= RECONCILED_VERSION.0,
        "a backup to an archive needs `tidemark upgrade finish` first"
    );
    errln!(
        "copying from {} of cluster {:x}, at {}",
        status.name,
        status.cluster_id,
        client.address()
    );
    let clock_ahead = Some(status.time_of_day_ms).filter(|it| *it > 0);
    let clock_ahead = clock_ahead.and_then(|it| it.checked_signed_diff(unix_millis()));
    let clock_ahead = clock_ahead.filter(|it| it.unsigned_abs() > CLOCK_ERROR_MILLIS).unwrap_or(0);
    if clock_ahead != 0 {
        let seconds = clock_ahead.unsigned_abs() / 1000;
        errln!("WARNING: the clocks of this machine and of {} differ by {seconds} s", status.name);
    }
    let node = Node::new(&args.endpoints, client, status, false, runtime);
    let chosen = Arc::new(Chosen {
        node,
        status: Mutex::new((Instant::now(), status.clone())),
        clock_ahead,
        uploaded: Mutex::new(0),
        findings: Mutex::default(),
    });

    let (mut has_told, mut sound_at) = (false, Instant::now());
    let base = writer.run(chosen.clone(), |archiver, now| {
        if !has_told && now.elapsed >= WAIT_TO_TELL.as_millis() as u64 && archiver.holds_basing() == Some(false) {
            errln!("another base has been begun there. This one waits for that to end, or to fall silent");
            has_told = true;
        }
        let outage_max = if archiver.is_taking_base() { OUTAGE_MAX } else { FIRST_OUTAGE_MAX };
        match fault(archiver, now).or_else(|| chosen.silence().map(|why| (why, true))) {
            None => sound_at = Instant::now(),
            Some((why, is_final)) if is_final || sound_at.elapsed() >= outage_max => {
                return Some(archiver.base_in_archive().ok_or_else(|| anyhow!("the backup to {} failed: {why}", args.backup)));
            }
            Some(_) => {}
        }
        let base = archiver.base_in_archive().filter(|_| archiver.has_tidied_up(now))?;
        archiver.failures().for_each(|(_, why)| errln!("WARNING: {why}"));
        if args.archive_keep.is_some() && archiver.is_pruned_by_members() {
            errln!("--archive-keep is ignored, since the members write this archive, and prune it by their own setting");
        }
        Some(Ok(base))
    })?;
    chosen.node.finish();
    let findings = chosen.findings.lock().expect("no thread has panicked").clone();
    if findings.losses.is_empty() {
        chosen.node.report_success();
    }
    outln!(
        "{} holds the ledger as of revision {}. It has {}, of which {} bytes were new",
        args.backup,
        base.index.0,
        ByteSize(base.bytes),
        chosen.uploaded.lock().expect("no thread has panicked")
    );
    tell(&findings)
}

/// Fails if the base lacks values.
fn tell(Findings { losses, lost_objects, unread_bytes }: &Findings) -> anyhow::Result<()> {
    if let Some(first) = lost_objects.first() {
        outln!(
            "WARNING: {} objects of earlier bases are missing or damaged, such as {first}. This base needs none of them",
            lost_objects.len()
        );
    }
    if *unread_bytes > 0 {
        outln!(
            "It shares {} with earlier bases that were not read this time. `tidemark archive verify` reads everything",
            ByteSize(*unread_bytes)
        );
    }
    if let Some(rows) = list_rows(losses) {
        outln!("WARNING: it lacks {rows}");
    }
    if let Some(values) = losses.of_values() {
        bail!(
            "this base is not whole: it lacks {values}. `tidemark status` says what to do. A restore takes an \
             earlier base where one leads to its revision"
        );
    }
    Ok(())
}

/// What keeps the base from the archive, and whether waiting is of no use.
fn fault(archiver: &Archiver, now: Now) -> Option<(String, bool)> {
    let of = |is_it: fn(&Job) -> bool| {
        archiver.failures().find(|it| is_it(&it.0)).map(|it| it.1.to_owned())
    };
    let lasting = archiver
        .refusal(now)
        .or_else(|| of(|it| *it == Job::Base).filter(|_| archiver.holds_basing() != Some(true)));
    let vanished = || "the archive has vanished from there, as if its mount were gone".to_owned();
    let vanished = archiver.has_vanished().then(|| (vanished(), false));
    lasting.map(|why| (why, true)).or(vanished).or_else(|| {
        of(|it| matches!(it, Job::Look | Job::Hash | Job::Create)).map(|why| (why, false))
    })
}

/// The node that the backup is taken from, with its last status and the time of that.
struct Chosen {
    node: Node,
    status: Mutex<(Instant, Status)>,
    clock_ahead: i64,
    uploaded: Mutex<u64>,
    findings: Mutex<Findings>,
}

impl Chosen {
    fn silence(&self) -> Option<String> {
        let (at, status) = &*self.status.lock().expect("no thread has panicked");
        (at.elapsed() >= OUTAGE_MAX).then(|| format!("{} no longer answers", status.name))
    }
}

impl Ledger for Chosen {
    fn standing(&self) -> Option<Standing> {
        let mut last = self.status.lock().expect("no thread has panicked");
        if last.0.elapsed() >= STATUS_INTERVAL
            && let Some(status) = self.node.status_now()
        {
            *last = (Instant::now(), status);
        }
        let status = &last.1;
        Some(Standing {
            cluster_id: status.cluster_id,
            log_first: Index(status.first_index),
            committed: Index(
                status.committed_index.min(status.written_index).min(status.applied_index),
            ),
            tidemark: Index(status.tidemark_index),
            has_archive: status.archive.is_some(),
            ..Standing::default()
        })
    }

    fn trail(&self) -> Trail {
        let status = &self.status.lock().expect("no thread has panicked").1;
        status.archive.as_ref().map(|it| it.trail.clone()).unwrap_or_default()
    }

    fn clock_ahead(&self) -> i64 {
        self.clock_ahead
    }

    fn note_findings(&self, findings: Findings) {
        *self.findings.lock().expect("no thread has panicked") = findings;
    }

    fn entries(
        &self,
        entries: RangeInclusive<Index>,
        _bytes_max: usize,
    ) -> Result<Vec<Entry>, String> {
        let (first, last) = entries.into_inner();
        match self.node.ask(0, &StateRequest::Entries { first, last, with_cut_off: false })? {
            StateReply::Entries(entries) => Ok(entries),
            _ if self.node.status_now().is_some_and(|it| first.0 < it.first_index) => {
                Ok(Vec::new())
            }
            _ => Err(format!("the node does not give entry {}", first.0)),
        }
    }

    fn note_base_upload(&self, bytes: usize, _is_after_checkpoint: bool) {
        *self.uploaded.lock().expect("no thread has panicked") += bytes as u64;
    }
}

impl Donors for Chosen {
    fn ask(&self, donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        self.node.ask(donor, request)
    }

    fn note_progress(&self, index: Index, left_bytes: u64) {
        self.node.note_progress(index, left_bytes);
    }
}
