//! Keeps what this machine remembers outside the log's volume: which [volume](crate::volume) that is, and the
//! [cluster](MachineRecord) that the node has last been a member of.
//!
//! There is one record for each path of a log. It is kept in a folder that outlasts a reboot, and in the runtime
//! directory, which serves a node that has no such folder.

use std::io::{self, Write};
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};
use std::{env, fs};

use tidemark_replica::MachineRecord;
use tidemark_task::BackgroundTask;

use crate::config::Config;
use crate::outside_commits::CommitFile;
use crate::record_file::{Joined, MountPoints, Record, Source};
use crate::volume::Volume;

/// How soon a record that could not be written is tried again.
const RETRY_AFTER: Duration = Duration::from_secs(5);
/// How long a node that stops waits for a write. The next start makes it otherwise.
const STOP_TIME_MAX: Duration = Duration::from_secs(1);
const REMEDY: &str = "Set XDG_STATE_HOME to a lasting folder outside the data's volume";

/// What a starting node finds in those files.
pub(crate) struct Recollection {
    files: Vec<PathBuf>,
    /// One for each file that can be read, the runtime directory's first.
    records: Vec<Record>,
    volume: Volume,
}

impl Recollection {
    pub fn read(config: &Config) -> Option<Self> {
        let log_dir = std::path::absolute(tidemark_disk::name_of(&config.log_dir())).ok()?;
        let name = format!("volume-{:016x}", crate::host::hash(log_dir.as_os_str().as_bytes()));
        let lasting = lasting_dir();
        if lasting.is_none() {
            tracing::warn!("this machine forgets its cluster at a reboot. {REMEDY}");
        }
        let dirs = [config.runtime_dir.clone()].into_iter().chain(lasting);
        Some(Self::read_from(dirs.map(|dir| dir.join(&name)).collect(), Volume::of(&log_dir)?))
    }

    fn read_from(files: Vec<PathBuf>, volume: Volume) -> Self {
        let read = |file: &PathBuf| {
            let record = Record::decode(&fs::read(file).ok()?);
            if record.is_none() {
                tracing::warn!("ignoring this machine's damaged record, {}", file.display());
            }
            record
        };
        Self { records: files.iter().filter_map(read).collect(), files, volume }
    }

    fn joined(&self) -> Option<&Joined> {
        self.records.iter().find_map(|it| it.joined.as_ref())
    }

    pub fn cluster(&self) -> Option<MachineRecord> {
        self.joined().map(|it| it.cluster.clone())
    }

    /// The runtime directory comes first, and would not outlast the reboot after which the commit is needed.
    pub fn commit_file(&self) -> Option<CommitFile> {
        self.files.get(1).map(|lasting| CommitFile::beside(lasting))
    }

    /// The recorded mount points, and the one of them at which nothing is mounted now.
    fn unmounted(&self) -> Option<(&MountPoints, &Path)> {
        let mut recorded = self.records.iter().map(|it| &it.mount_points);
        recorded.find_map(|it| Some((it, self.volume.unmounted(it)?)))
    }

    /// What to tell the operator, if the log was on a volume that is not mounted now. A data directory that was
    /// deleted on purpose is still on its volume, and so holds up nothing.
    pub fn missing_volume(&self, has_cluster: bool) -> Option<String> {
        let files: Vec<_> = self.files.iter().map(|it| it.to_string_lossy()).collect();
        let files = files.join(" and ");
        if let Some((_, volume)) = self.unmounted() {
            return Some(format!(
                "this node's log was on a volume at {}, which is not mounted. Stop the node and \
                 mount it. If it is gone for good, delete {files}, and restart the node",
                volume.display()
            ));
        }
        let is_elsewhere = self.joined()?.source.differs_from(&self.volume.source);
        (is_elsewhere && !has_cluster).then(|| {
            format!(
                "this node's log was on another volume, which is not mounted. If that has been \
                 replaced, this node joins its cluster, or can be recovered. Otherwise stop the \
                 node and mount it. To make a new, empty cluster, delete {files}, and restart the \
                 node"
            )
        })
    }

    /// What to record from now on. A volume that is not mounted stays on record.
    fn renewed(&self) -> Record {
        let mount_points = self.unmounted().map_or(&self.volume.mount_points, |(then, _)| then);
        Record { mount_points: mount_points.clone(), joined: self.joined().cloned() }
    }
}

/// Keeps the files up to date. Each write has a thread of its own, and one runs at a time.
pub(crate) struct Recorder {
    files: Vec<PathBuf>,
    record: Record,
    source: Source,
    /// When to write the record, unless the files have it, or will once the present write has ended.
    due_at: Option<Instant>,
    /// The outcome of that write.
    writing: Option<mpsc::Receiver<Result<(), String>>>,
    has_warned: bool,
}

impl Recorder {
    pub fn new(found: Recollection) -> Self {
        let (record, due_at) = (found.renewed(), Some(Instant::now()));
        let Recollection { files, volume: Volume { source, .. }, .. } = found;
        Self { files, record, source, due_at, writing: None, has_warned: false }
    }

    /// Takes the cluster of which the node is a member on the present volume, if it is one. This never waits.
    pub fn tick(&mut self, cluster: Option<MachineRecord>, now: Instant) {
        let joined = cluster.map(|cluster| Joined { source: self.source.clone(), cluster });
        if joined.is_some() && joined != self.record.joined {
            self.record.joined = joined;
            self.due_at = Some(now);
        }
        self.advance(now, Duration::ZERO);
    }

    /// Waits that long for the present write, and then begins the next if it is due.
    fn advance(&mut self, now: Instant, wait: Duration) {
        let outcome = match self.writing.as_ref().map(|it| it.recv_timeout(wait)) {
            None => Ok(()),
            Some(Ok(outcome)) => outcome,
            Some(Err(RecvTimeoutError::Timeout)) => return,
            Some(Err(RecvTimeoutError::Disconnected)) => Err("it lacks a thread".to_owned()),
        };
        self.writing = None;
        if let Err(why) = outcome {
            self.due_at.get_or_insert(now + RETRY_AFTER);
            // The node works without a record.
            if !std::mem::replace(&mut self.has_warned, true) {
                tracing::warn!("this machine cannot record its cluster: {why}. {REMEDY}");
            }
        }
        if self.due_at.take_if(|at| *at <= now).is_some() {
            let (files, record, (sender, outcome)) =
                (self.files.clone(), self.record.encode(), mpsc::channel());
            let write = move |_| drop(sender.send(replace_all(&files, &record)));
            let _ = BackgroundTask::<()>::spawn("background", write).map(BackgroundTask::detach);
            self.writing = Some(outcome);
        }
    }

    /// Waits that long for the present write, and as long for one that is due.
    fn finish(&mut self, wait: Duration) {
        (0..2).for_each(|_| self.advance(Instant::now(), wait));
    }
}

impl Drop for Recorder {
    fn drop(&mut self) {
        self.finish(STOP_TIME_MAX);
    }
}

/// A file that cannot be written does not keep the record from the other.
fn replace_all(files: &[PathBuf], record: &[u8]) -> Result<(), String> {
    let write =
        |file: &PathBuf| replace(file, record).map_err(|it| format!("{}: {it}", file.display()));
    files.iter().map(write).collect::<Vec<_>>().into_iter().collect()
}

/// A power cut or a full disk leaves either the old record or the new one.
fn replace(file: &Path, record: &[u8]) -> io::Result<()> {
    let file = std::path::absolute(file)?;
    let dir = file.parent().expect("a record is in a folder");
    if fs::read(&file).is_ok_and(|known| known == record) {
        return Ok(());
    }
    let new_dirs = dir.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(dir)?;
    let mut draft = tempfile::NamedTempFile::new_in(dir)?;
    draft.write_all(record)?;
    draft.as_file().sync_all()?;
    draft.persist(&file)?;
    dir.ancestors().take(new_dirs + 1).try_for_each(|it| fs::File::open(it)?.sync_all())
}

/// A folder that outlasts a reboot: the one that systemd provides, or else the user's own.
fn lasting_dir() -> Option<PathBuf> {
    let given = |name| env::var_os(name).map(PathBuf::from).filter(|it| it.is_absolute());
    let users = given("XDG_STATE_HOME").or_else(|| Some(given("HOME")?.join(".local/state")));
    given("CACHE_DIRECTORY").or(users.map(|it| it.join("tidemark")))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn cluster(index: u64) -> MachineRecord {
        let lineage =
            serde_json::json!({"root": 1, "first_index": 0, "seed_last": {"term": 0, "index": 0}});
        let json = serde_json::json!({"cluster_id": 1, "lineage": lineage, "index": index, "others": {"n1": "n1:1"}});
        serde_json::from_value(json).unwrap()
    }

    struct Machine(tempfile::TempDir);

    impl Machine {
        fn new() -> Self {
            Self(tempfile::tempdir().unwrap())
        }

        fn files(&self) -> Vec<PathBuf> {
            ["runtime/record", "lasting/record"].map(|it| self.0.path().join(it)).into()
        }

        fn finds(&self, tops: [&str; 2], folder: &str, file_system: Option<u64>) -> Recollection {
            let source = Source { folder: Some(folder.to_owned()), kind: None, file_system };
            let volume = Volume { mount_points: tops.map(PathBuf::from), source };
            Recollection::read_from(self.files(), volume)
        }

        fn on(&self, top: &str) -> Recollection {
            self.finds([top; 2], "/", None)
        }
    }

    /// Runs a node, which is a member as of that index, if there is one.
    fn run(found: Recollection, index: Option<u64>) {
        let mut recorder = Recorder::new(found);
        recorder.tick(None, Instant::now());
        recorder.tick(index.map(cluster), Instant::now());
        recorder.finish(Duration::MAX);
    }

    #[test]
    fn a_volume_is_missing_if_the_log_is_now_on_a_file_system_above_it() {
        let machine = Machine::new();
        assert_eq!(machine.on("/").missing_volume(false), None, "the first day");
        run(machine.on("/srv/ledger"), None);
        fs::remove_file(&machine.files()[0]).unwrap();
        run(machine.on("/srv"), None);
        let warning = machine.on("/srv").missing_volume(false).unwrap();
        assert!(warning.contains("a volume at /srv/ledger"));
        assert_eq!(machine.on("/srv/ledger").missing_volume(false), None);
        assert_eq!(machine.on("/srv/ledger/log").missing_volume(false), None);
        machine.files().iter().for_each(|file| fs::remove_file(file).unwrap());
        assert_eq!(machine.on("/srv").missing_volume(false), None, "the remedy");
    }

    #[test]
    fn a_missing_bind_mount_is_noticed_and_a_present_one_hides_no_missing_volume() {
        let machine = Machine::new();
        let on = |tops| machine.finds(tops, "/", None);
        run(on(["/", "/srv/ledger"]), None);
        assert!(on(["/", "/"]).missing_volume(false).is_some());
        run(on(["/srv/ledger", "/srv/ledger"]), None);
        assert!(on(["/", "/srv/ledger"]).missing_volume(false).is_some());
    }

    #[test]
    fn a_members_volume_is_missing_if_another_folder_or_file_system_stands_in_for_it() {
        let machine = Machine::new();
        let on = |folder, id| machine.finds(["/data"; 2], folder, id);
        let is_missing = |folder, id| on(folder, id).missing_volume(false).is_some();
        run(on("/ledger", Some(1)), None);
        assert!(!is_missing("/mnt/ledger", Some(2)), "it has never been a member");
        run(on("/ledger", Some(1)), Some(5));
        run(on("/mnt/ledger", Some(1)), None);
        assert!(is_missing("/mnt/ledger", Some(1)) && is_missing("/ledger", Some(2)));
        assert!(!is_missing("/ledger", Some(1)) && !is_missing("/ledger", None));
        assert_eq!(on("/ledger", Some(2)).missing_volume(true), None, "the data has moved");

        assert_eq!(on("/ledger", Some(2)).cluster(), Some(cluster(5)));
        run(on("/ledger", Some(2)), Some(6));
        assert!(!is_missing("/ledger", Some(2)), "the new disk has joined");
        assert_eq!(on("/ledger", Some(2)).cluster(), Some(cluster(6)));
    }

    #[test]
    fn either_file_serves_if_the_other_is_damaged_or_cannot_be_written() {
        for broken in 0..2 {
            let machine = Machine::new();
            let file = &machine.files()[broken];
            fs::write(file.parent().unwrap(), "no folder").unwrap();
            run(machine.on("/srv"), Some(5));
            fs::remove_file(file.parent().unwrap()).unwrap();
            replace(file, b"/srv\0/srv\0{").unwrap();
            assert_eq!(machine.on("/srv").cluster(), Some(cluster(5)));
        }
    }

    #[test]
    fn a_write_that_has_failed_is_tried_again() {
        let machine = Machine::new();
        let lasting = machine.0.path().join("lasting");
        fs::write(&lasting, "no folder").unwrap();
        let mut recorder = Recorder::new(machine.on("/srv"));
        recorder.tick(Some(cluster(5)), Instant::now());
        recorder.finish(Duration::MAX);
        fs::remove_file(lasting).unwrap();
        recorder.tick(None, Instant::now() + RETRY_AFTER);
        recorder.finish(Duration::MAX);
        fs::remove_file(&machine.files()[0]).unwrap();
        assert_eq!(machine.on("/srv").cluster(), Some(cluster(5)));
    }

    #[test]
    fn a_record_is_never_overwritten_in_place_and_begins_as_earlier_builds_read_it() {
        let machine = Machine::new();
        let (file, old) = (&machine.files()[1], &machine.0.path().join("old"));
        run(machine.on("/srv/a"), None);
        fs::hard_link(file, old).unwrap();
        run(machine.on("/srv/b"), Some(5));
        assert!(fs::read_to_string(old).unwrap().starts_with("/srv/a\0/srv/a\0null\0"));
        assert!(fs::read_to_string(file).unwrap().starts_with("/srv/b\0/srv/b\0{"));
    }

    #[test]
    fn the_files_of_earlier_builds_give_their_mount_points() {
        for (bytes, tops) in [("/srv", ["/srv"; 2]), ("/\0/srv", ["/", "/srv"])] {
            let record = Record { mount_points: tops.map(PathBuf::from), joined: None };
            assert_eq!(Record::decode(bytes.as_bytes()), Some(record));
        }
    }

    #[test]
    fn no_cluster_is_taken_from_damaged_bytes() {
        let source =
            Source { folder: Some("/a \"b\"".into()), kind: Some(1), file_system: Some(u64::MAX) };
        let joined = Some(Joined { source, cluster: cluster(5) });
        let record = Record { mount_points: ["/", "/srv"].map(PathBuf::from), joined };
        let sound = record.encode();
        assert_eq!(Record::decode(&sound).as_ref(), Some(&record));
        for seed in 0..10_000 {
            let (mut rng, mut bytes) = (fastrand::Rng::with_seed(seed), sound.clone());
            bytes[rng.usize(..sound.len())] = rng.u8(..);
            bytes.truncate(rng.usize(..2 * sound.len()));
            let Some(read) = Record::decode(&bytes).filter(|_| bytes != sound) else { continue };
            assert_eq!(read.joined, None, "seed {seed}");
            assert_eq!(Record::decode(&read.encode()), Some(read), "seed {seed}");
        }
    }
}
