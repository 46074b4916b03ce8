//! Writes the archive from this node's log and state, on threads of its own.
//!
//! It reads what a watcher and a backup could read, and nothing in the node waits for it. The log keeps no entry for its
//! sake. So a store that is slow, down or full costs the archive, and never a write.

use std::fs;
use std::io::{self, Write};
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tidemark_archive::{Ledger, Location, Writer};
use tidemark_core::archive::{Claim, Report, Standing, Trail};
use tidemark_core::status::Status;
use tidemark_formats::ClusterVersion;
use tidemark_log::{Entry, Error as LogError, Index, Reader};
use tidemark_replica::{WatchLimit, WatchRefusal};
use tidemark_scheduler::{Class, Scheduler};
use tidemark_store::{Donors, Holding, StateReply, StateRequest, Store, ValueReply};
use tokio::sync::watch;

use crate::config::Config;
use crate::error::NodeError;
use crate::mailbox::Mailbox;
use crate::observe::shared_status::SharedStatus;
use crate::workers::space::free_bytes;

const REPORT_INTERVAL: Duration = Duration::from_millis(50);
/// An alarm is logged when it begins, and then this often.
const WARNING_INTERVAL: Duration = Duration::from_secs(30);
const NEEDS_UPGRADE: &str = "nothing is archived until you run `tidemark upgrade finish`";
const HAS_DIED: &str =
    "its thread has panicked, so this member archives nothing until it restarts: see the log";
/// In the data directory, while the [`Trail`] has samples.
const TRAIL_FILE: &str = "ARCHIVE-TRAIL";

/// The parts of a node that its archive is written from.
#[derive(Clone)]
pub(crate) struct ArchiveSources {
    pub status: Arc<SharedStatus>,
    pub watch_limit: watch::Receiver<Result<WatchLimit, WatchRefusal>>,
    pub log: Reader,
    pub store: Weak<Store>,
    pub scheduler: Scheduler,
}

/// Dropping it ends the archiving, without waiting for the requests that are under way.
#[derive(Default)]
pub(crate) struct Archiving {
    /// The last one, if there is an archive.
    pub report: Arc<Mutex<Option<Report>>>,
    is_stopped: Arc<AtomicBool>,
}

impl Archiving {
    /// Checks the key and the URL, and touches no store. There is no writer without `--archive`.
    pub fn open(config: &Config, scheduler: &Scheduler) -> Result<Option<Writer>, NodeError> {
        let writer = config.for_archive(scheduler).and_then(|it| it.map(Writer::open).transpose());
        writer.map_err(|why| NodeError::Refused(why.to_string()))
    }

    /// `claims` is told of a promoted cluster that has claimed the archive.
    pub fn start(
        config: &Config,
        writer: Option<Writer>,
        sources: ArchiveSources,
        claims: Mailbox<Claim>,
    ) -> Result<Self, NodeError> {
        // A base that a crash has interrupted may hold tables which the state has replaced since.
        let _ = Store::drop_tables_of_backup(&config.archive_work_dir());
        let this = Self::default();
        let Some((writer, location)) = writer.zip(config.archive.clone()) else {
            let _ = fs::remove_dir_all(config.archive_work_dir());
            return Ok(this);
        };
        if matches!(&location, Location::Directory(path) if path.is_relative()) {
            tracing::warn!(
                "--archive {location} is a folder under this process's own directory. A bucket begins with s3://"
            );
        }
        let (shared, is_stopped) = (this.report.clone(), this.is_stopped.clone());
        let running = Arc::new(Member { is_stopped, ..Member::new(config, sources) });
        *shared.lock() = Some(Report::default());
        // The archiver looks only once the node serves, and a node that has been replaced should not get so far.
        // This look may hang, and the alarm must not wait for it.
        let (first_look, early_claims) = (writer.clone(), claims.clone());
        let look = move || first_look.claim_of_owner().map(|it| early_claims.post(it));
        std::thread::Builder::new().name("archive-job".into()).spawn(look)?;
        let run = move || {
            let (mut reported_at, mut warned_at) = (Instant::now(), None);
            let mut publish = |mut report: Report| {
                report.alarm = report.alarm.map(|why| format!("the archive at {location}: {why}"));
                log_alarm(report.alarm.as_deref(), &mut warned_at);
                *shared.lock() = Some(report);
            };
            let archive = || {
                let tell = |claim: Claim| claims.post(claim);
                let mut saved = running.trail();
                writer.run(running.clone(), |archiver, now| {
                    if reported_at.elapsed() >= REPORT_INTERVAL {
                        reported_at = Instant::now();
                        archiver.claim_of_owner().cloned().map(tell);
                        let report = archiver.report(now);
                        let is_new =
                            report.trail != saved && !(saved.is_empty() && report.trail.is_empty());
                        if is_new && running.save_trail(&report.trail).is_ok() {
                            saved.clone_from(&report.trail);
                        }
                        let upgrade = running.needs_upgrade().then(|| NEEDS_UPGRADE.to_owned());
                        publish(Report { alarm: upgrade.or(report.alarm), ..report });
                    }
                    running.is_stopped.load(Relaxed).then_some(())
                });
            };
            if catch_unwind(AssertUnwindSafe(archive)).is_err() {
                publish(Report { alarm: Some(HAS_DIED.to_owned()), ..Report::default() });
            }
        };
        std::thread::Builder::new().name("archive".into()).spawn(run)?;
        Ok(this)
    }
}

impl Drop for Archiving {
    fn drop(&mut self) {
        self.is_stopped.store(true, Relaxed);
    }
}

fn log_alarm(alarm: Option<&str>, warned_at: &mut Option<Instant>) {
    if let Some(alarm) =
        alarm.filter(|_| warned_at.is_none_or(|it| it.elapsed() >= WARNING_INTERVAL))
    {
        tracing::warn!("{alarm}");
        *warned_at = Some(Instant::now());
    }
}

/// This node, as the source of an archive or of a snapshot.
pub(crate) struct Member {
    sources: ArchiveSources,
    data_dir: PathBuf,
    is_stopped: Arc<AtomicBool>,
}

impl Member {
    pub fn new(config: &Config, sources: ArchiveSources) -> Self {
        Self { sources, data_dir: config.data_dir.clone(), is_stopped: Arc::default() }
    }

    fn needs_upgrade(&self) -> bool {
        let status = self.sources.status.latest();
        status.cluster_id != 0 && status.cluster_version < ClusterVersion::THIRD.0
    }

    fn save_trail(&self, trail: &Trail) -> io::Result<()> {
        let path = self.data_dir.join(TRAIL_FILE);
        if trail.is_empty() {
            return fs::remove_file(path);
        }
        let new = path.with_extension("new");
        let mut file = fs::File::create(&new)?;
        file.write_all(&serde_json::to_vec(trail)?)?;
        file.sync_all()?;
        fs::rename(new, path)
    }

    fn store(&self) -> Result<Arc<Store>, String> {
        let store = self.sources.store.upgrade().filter(|_| !self.is_stopped.load(Relaxed));
        store.ok_or_else(|| "this node is stopping".to_owned())
    }
}

/// Voters come before learners, which may be far away, and the leader comes last.
fn rank_in(status: &Status) -> u64 {
    let mut members: Vec<_> = status.members.iter().collect();
    members.sort_by_key(|it| (Some(it.id) == status.leader, it.learner, it.id));
    members.iter().take_while(|it| it.id != status.member_id).count() as u64
}

impl Ledger for Member {
    fn standing(&self) -> Option<Standing> {
        let limit = (*self.sources.watch_limit.borrow()).ok()?;
        let (status, membership) = (self.sources.status.latest(), self.sources.status.membership());
        let cluster = membership
            .cluster
            .filter(|_| !status.halted && status.cluster_version >= ClusterVersion::THIRD.0)?;
        Some(Standing {
            cluster_id: cluster.cluster_id,
            member: status.member_id,
            leader: status.leader,
            rank: rank_in(&status),
            log_first: Index(status.first_index),
            committed: limit.position().index,
            tidemark: Index(status.tidemark_index),
            // Only a cluster that was created at version 12 has an epoch.
            began_empty: cluster.epoch != 0 && membership.seeded.is_none(),
            is_alone: status.members.len() == 1,
            has_archive: true,
        })
    }

    fn claim(&self) -> Option<Claim> {
        Claim::of(&self.sources.status.membership())
    }

    /// A file that cannot be read costs only what it would have proved.
    fn trail(&self) -> Trail {
        let bytes = fs::read(self.data_dir.join(TRAIL_FILE)).unwrap_or_default();
        serde_json::from_slice(&bytes).unwrap_or_default()
    }

    fn entries(
        &self,
        entries: RangeInclusive<Index>,
        bytes_max: usize,
    ) -> Result<Vec<Entry>, String> {
        let (log, (first, last)) = (&self.sources.log, entries.into_inner());
        let is_old = log.is_old(first);
        let entries = match log.bulk().entries(first, last, bytes_max) {
            Err(LogError::PrefixTruncated { .. }) => Vec::new(),
            read => read.map_err(|why| format!("cannot read this node's log: {why}"))?,
        };
        if is_old {
            self.sources
                .scheduler
                .take(Class::OldLog, entries.iter().map(|it| it.payload.len()).sum());
        }
        Ok(entries)
    }

    /// The node refuses puts below its reserve, so the archive stops at twice that.
    fn check_room(&self, directory: &Path) -> Result<(), String> {
        let device =
            |path: &Path| path.ancestors().find_map(|it| it.metadata().ok()).map(|it| it.dev());
        let Some(shared) = ["log", "state", ""]
            .map(|it| self.data_dir.join(it))
            .into_iter()
            .find(|it| device(it) == device(directory))
        else {
            return Ok(());
        };
        let reserve_bytes = self.sources.status.latest().disk_reserve_bytes;
        if free_bytes(&shared).is_some_and(|free_bytes| free_bytes < 2 * reserve_bytes) {
            return Err(format!(
                "{} is on this node's own disk, which is nearly full",
                directory.display()
            ));
        }
        Ok(())
    }

    /// Values have been paced as they were read.
    fn note_base_upload(&self, bytes: usize, is_after_checkpoint: bool) {
        if is_after_checkpoint {
            self.sources.scheduler.take(Class::Backup, bytes);
        }
    }
}

impl Donors for Member {
    fn ask(&self, _donor: usize, request: &StateRequest) -> Result<StateReply, String> {
        let store = self.store()?;
        if matches!(request, StateRequest::Summary { .. } | StateRequest::Checkpoint(..)) {
            store.check_rows_agree().map_err(|why| why.to_string())?;
        }
        let reply = store.answer(request);
        drop(store);
        if let StateReply::Values(ValueReply::Values(values)) = &reply {
            let size = |it: &Holding<bytes::Bytes>| {
                if let Holding::Intact(value) = it { value.len() } else { 0 }
            };
            self.sources.scheduler.take(Class::Backup, values.iter().map(size).sum());
        }
        Ok(reply)
    }

    fn local_checkpoint(&self, id: u64) -> Option<PathBuf> {
        self.store().ok()?.local_checkpoint(id)
    }
}
