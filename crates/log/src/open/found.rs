//! A log that is locked and examined, and not yet changed.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tidemark_disk::{Disk, Lock};

use super::staged_tail::StagedTail;
use super::survey::Survey;
use super::verdict::{self, Evidence, Verdict};
use crate::error::Context;
use crate::format::list;
use crate::format::meta::{self, MetaRecord};
use crate::lease::Lease;
use crate::mirrored::{Access, MirroredFile};
use crate::runtime::{self, RuntimeCopy, Unvouched};
use crate::{Config, Entry, Error, Log, Meta, Notice, Position, Result, Terms, layout};

/// A sign that the directory is an old copy, which may have forgotten entries and votes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Copied {
    /// Its meta files have other inode numbers or birth times than those that they were written to.
    OtherFiles,
    /// The runtime directory remembers a later save, open, suffix truncation or reset of this log
    /// than the disk does. This proves that the copy is old, so it is given if both signs are there.
    RuntimeIsAhead,
}

impl fmt::Display for Copied {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::OtherFiles => "the log's files are copies of the ones that were written",
            Self::RuntimeIsAhead => "this machine remembers a later state of the log than its disk",
        })
    }
}

/// What [`Log::examine`] found. Dropping it releases the lock, and leaves the log as it was.
#[derive(Debug)]
#[expect(clippy::struct_excessive_bools, reason = "each is a finding of its own")]
pub struct Found {
    /// There is no log here yet.
    pub fresh: bool,
    /// The directory is fresh because an earlier log was [set aside](Log::set_aside).
    pub had_predecessor: bool,
    /// This is the first open of a log that a [salvage](crate::Salvage) wrote. The operator has accepted
    /// what it lacks, so the host should drop any doubt that `meta` has from the damaged log.
    pub is_salvaged: bool,
    /// The last record that was saved, or the default in a fresh log.
    pub meta: Meta,
    /// Whether entries may be lost.
    pub verdict: Verdict,
    /// The last entry of an fsync whose entries are missing from the end of a strict log.
    ///
    /// Either the power failed during that fsync, or it completed and the entries were damaged
    /// afterwards. The disk cannot tell which. They were never reported
    /// [durable](Notice::Durable) unless the verdict says so, but they may have been reported
    /// [synced](Notice::Synced). Only a host that acts on that notice needs this.
    ///
    /// If the block that recorded an fsync is itself unreadable, the index is `u64::MAX`: that fsync
    /// may have covered anything in the current term.
    pub intent: Option<Position>,
    /// An entry of this log that the last process had [called committed](crate::Handle::set_commit). It may not be
    /// the latest, and a clean close, a suffix truncation and an open all erase it. So save it in the meta record.
    pub commit: Option<Position>,
    /// The log as it will be once it is accepted.
    pub terms: Terms,
    /// Whether it looks like an old copy. The verdict does not take this into account.
    pub copied: Option<Copied>,
    /// Whether the runtime directory vouches for this log. After a reboot it does not, and a volume
    /// that was restored from a snapshot, or a disk that lied about an fsync, then goes unnoticed.
    pub is_vouched_for: bool,
    /// Why it does not, unless the log is fresh.
    pub unvouched: Option<Unvouched>,
    /// How long ago the process that last had this log open was running, if the runtime directory
    /// vouches for the log. It includes any time for which the machine was suspended.
    ///
    /// It is never too short. An open log records the time every second, so it is up to a second too
    /// long. The time for which that process had waited for its disk, or had failed, counts too. Accepting the log starts it afresh.
    pub stopped_for: Option<Duration>,
    /// Identifies the present boot of this machine. It is 0 if that is unknown.
    pub boot_id: u64,
    /// The file and the offset of each block of the tail that the disk could not read. The verdict
    /// already counts them as corrupt, but the operator should hear that the disk is failing.
    pub bad_blocks: Vec<(PathBuf, u64)>,
    pub(super) plan: RepairPlan,
}

/// What the repair needs to know.
#[derive(Debug)]
pub(super) struct RepairPlan {
    pub disk: Arc<dyn Disk>,
    pub config: Config,
    pub lock: Box<dyn Lock>,
    pub meta_files: MirroredFile,
    pub record: Option<MetaRecord>,
    /// The nonce of the runtime copy, if that was trusted.
    pub trusted_nonce: Option<u64>,
    pub survey: Survey,
    /// Bytes that may have been acknowledged are about to be cut off.
    pub damaged: bool,
    /// Nothing beyond this was acknowledged, if that much is known.
    pub exact_mark: Option<Position>,
    /// The highest epoch of the list that the runtime directory remembers.
    pub remembered_epoch: u64,
    /// The tail that the host wants attached.
    pub staged_tail: Option<StagedTail>,
    /// A file that the host gives up for the next segment.
    pub donated: Option<std::path::PathBuf>,
    pub is_short_of_space: bool,
    /// It runs from the last process, or else from the examination.
    pub lease: Lease,
}

fn read_meta(disk: &Arc<dyn Disk>, dir: &std::path::Path) -> Result<(MirroredFile, MetaRecord)> {
    let names = (layout::META, meta::MAGIC);
    let (files, record) =
        MirroredFile::read(disk, dir, names, Access::Recover, MetaRecord::decode)?;
    Ok((files, record.ok_or_else(|| Error::MetaLost { dir: dir.to_owned() })?))
}

impl Found {
    pub(crate) fn examine(disk: Arc<dyn Disk>, config: Config) -> Result<Self> {
        config.validate()?;
        let dir = &config.dir;
        let lock = super::lock(&*disk, dir)?;
        // A killed process may have left names that are not durable.
        disk.sync_dir(dir).context("sync", dir)?;
        let names = disk.list(dir).context("list", dir)?;
        let has = |wanted| names.iter().any(|name| name == wanted);
        if has(layout::ASIDE_UNFINISHED) || !names.iter().any(|name| layout::is_log_file(name)) {
            let had_predecessor = has(layout::ASIDE_UNFINISHED)
                || names.iter().any(|name| layout::aside_number(name).is_some());
            return match names.iter().find(|name| !layout::is_harmless(name)) {
                Some(name) if !had_predecessor => {
                    Err(Error::Foreign { dir: dir.clone(), name: name.clone() })
                }
                _ => Ok(Self::fresh(disk, config, lock, had_predecessor)),
            };
        }

        let (mut meta_files, record) = read_meta(&disk, dir)?;
        let mut survey = Survey::take_for_recovery(&disk, dir, &record)?;

        let runtime = RuntimeCopy::read(&*disk, &config.runtime_dir, record.log_id);
        let remembered_saves = runtime.map_or(0, |copy| copy.meta_saves);
        let remembered_epoch = runtime.map_or(0, |copy| copy.list_epoch);
        // A log that was still being created, or whose list is lost, has no epoch to compare.
        let has_list = record.epoch > 0 && survey.unreadable != Some(verdict::Loss::ListLost);
        let rolled_back = has_list && remembered_epoch > survey.list.epoch;
        let copied = if remembered_saves > meta_files.saves || rolled_back {
            Some(Copied::RuntimeIsAhead)
        } else {
            meta_files.moved.then_some(Copied::OtherFiles)
        };
        meta_files.saves = meta_files.saves.max(remembered_saves);
        let current = runtime.filter(|copy| {
            [record.nonce, record.earlier_nonce].contains(&copy.nonce)
                && copy.boot_id == disk.boot_id()
        });
        let unvouched = runtime::flaw(&*disk, &config.runtime_dir)
            .or(runtime.is_none().then_some(Unvouched::NoFile))
            .or(current.is_none().then_some(Unvouched::Stale));
        let trusted = current.filter(|_| unvouched.is_none());

        let list = &survey.list;
        let verdict = verdict::judge(Evidence {
            last: list.terms.last().index,
            exact_mark: trusted.map(|copy| copy.mark).or(survey.exact_mark()),
            synced_mark: list.mark,
            unreadable: survey.unreadable.clone(),
            mode: list.mode,
            tear: survey.tear.clone(),
        });
        // A copy that cannot vouch for the log can still prove that the log has been further.
        let is_further =
            |copy: &RuntimeCopy| copy.list_epoch == list.epoch && copy.mark.index > list.mark.index;
        let verdict = current
            .filter(|copy| rolled_back || (trusted.is_none() && is_further(copy)))
            .and_then(|copy| verdict::judge_rollback(&list.terms, copy.mark, trusted.is_some()))
            .unwrap_or(verdict);
        // The runtime copy covers every completed fsync, so with it an intent adds nothing.
        let intent = survey.unmet_intent(record.meta.term).filter(|_| trusted.is_none());
        let verdict = match intent {
            Some(intent) if !list.waits_for_ack_mark => verdict::extend_loss_to(verdict, intent),
            _ => verdict,
        };
        let exact_mark = match verdict {
            Verdict::PossiblyLost { exact_mark, .. } => exact_mark,
            Verdict::Clean | Verdict::Torn { .. } => Some(list.terms.last()),
        };
        let damaged = matches!(&verdict,
            Verdict::PossiblyLost { reason, .. } if *reason != verdict::Loss::CacheLost);
        let (meta, terms) = (record.meta.clone(), list.terms.clone());
        survey.note_verdict(&verdict, Some(&record));
        let plan = RepairPlan {
            lease: Lease::since(trusted.map_or_else(|| disk.uptime(), |copy| copy.ran_at)),
            disk,
            config,
            lock,
            meta_files,
            record: Some(record),
            trusted_nonce: trusted.map(|copy| copy.nonce),
            survey,
            damaged,
            exact_mark,
            remembered_epoch,
            staged_tail: None,
            donated: None,
            is_short_of_space: false,
        };
        Ok(Self {
            fresh: false,
            had_predecessor: false,
            is_salvaged: plan.record.as_ref().is_some_and(|it| it.earlier_nonce == meta::SALVAGED),
            meta,
            verdict,
            intent,
            commit: plan.survey.commit.filter(|it| terms.term(it.index) == Some(it.term)),
            terms,
            copied,
            is_vouched_for: trusted.is_some(),
            unvouched,
            stopped_for: trusted.map(|copy| copy.age(&*plan.disk)),
            boot_id: plan.disk.boot_id(),
            bad_blocks: plan.survey.bad_blocks.iter().cloned().collect(),
            plan,
        })
    }

    fn fresh(
        disk: Arc<dyn Disk>,
        config: Config,
        lock: Box<dyn Lock>,
        had_predecessor: bool,
    ) -> Self {
        let meta_files = MirroredFile::new(&disk, &config.dir, (layout::META, meta::MAGIC));
        let survey =
            Survey::empty(MirroredFile::new(&disk, &config.dir, (layout::LIST, list::MAGIC)));
        let (record, trusted_nonce, damaged) = (None, None, false);
        let plan = RepairPlan {
            lease: Lease::since(disk.uptime()),
            disk,
            config,
            lock,
            meta_files,
            record,
            trusted_nonce,
            survey,
            damaged,
            exact_mark: Some(Position::default()),
            remembered_epoch: 0,
            staged_tail: None,
            donated: None,
            is_short_of_space: false,
        };
        let (meta, terms) = Default::default();
        Self {
            fresh: true,
            had_predecessor,
            is_salvaged: false,
            meta,
            verdict: Verdict::Clean,
            intent: None,
            commit: None,
            terms,
            copied: None,
            is_vouched_for: false,
            unvouched: None,
            stopped_for: None,
            boot_id: plan.disk.boot_id(),
            bad_blocks: Vec::new(),
            plan,
        }
    }

    /// Makes `meta` durable, then repairs the log, sets its marks to its end and opens it.
    ///
    /// `meta` must keep the term and vote [that were found](Self::meta), or raise the term. After a crash in here, the next open either finds `meta`, or finds all that this one did.
    ///
    /// `on_notice` is called on the log's threads, one call at a time. It may submit and read, but
    /// the log waits while it runs.
    pub fn accept(self, meta: Meta, on_notice: impl FnMut(Notice) + Send + 'static) -> Result<Log> {
        let (engine, writer, lock) = self.plan.repair(meta, Box::new(drop), false)?;
        Log::start(engine, writer, lock, on_notice)
    }

    /// Adds the tail that the last process has [staged](crate::Reader::stage_tail) to [`terms`](Self::terms), if the
    /// host `allows` its entries. Returns whether it did. Accepting the log then makes that durable, atomically.
    ///
    /// A tail is left out if it is not whole, or if the log has been changed, damaged or copied since.
    pub fn attach_tail(&mut self, allows: impl FnOnce(&[Entry]) -> bool) -> bool {
        let plan = &mut self.plan;
        if plan.damaged || self.copied.is_some() {
            return false;
        }
        let staged = StagedTail::read(&*plan.disk, &plan.config.dir, &plan.survey.list);
        let Some((tail, _)) = staged.filter(|(_, entries)| allows(entries)) else { return false };
        self.terms = tail.terms.clone();
        plan.staged_tail = Some(tail);
        true
    }

    /// Has the open move this file into the log, as its next segment. If it holds the space of [`Config::file_len`] bytes,
    /// that much can be appended even on a full disk. It must be on the log's file system.
    pub fn donate_file(&mut self, path: std::path::PathBuf) {
        self.plan.donated = Some(path);
    }

    /// Has the log begin [short of space](crate::Handle::set_short_of_space). Otherwise it reserves its spare segments at once.
    pub fn begin_short_of_space(&mut self) {
        self.plan.is_short_of_space = true;
    }

    /// Has the log [hold a lease](crate::Handle::hold_lease) that goes on from its last process. The open fails if that has
    /// lapsed by then, so no pause can hide between a look at [`stopped_for`](Self::stopped_for) and the open.
    pub fn keep_lease(&mut self, length: Duration) {
        self.plan.lease.length = Some(length);
    }

    /// As [`keep_lease`](Self::keep_lease), but the lease counts from now.
    pub fn begin_lease(&mut self, length: Duration) {
        self.plan.lease = Lease::since(self.plan.disk.uptime());
        self.keep_lease(length);
    }

    /// Identifies the log and its copies, wherever they lie. A fresh log has no id yet.
    pub fn log_id(&self) -> Option<u64> {
        self.plan.record.as_ref().map(|record| record.log_id)
    }

    /// Makes this a log of its own once it is accepted. It then shares no file in the runtime
    /// directory with the log that it was copied from.
    #[must_use]
    pub fn under_new_id(mut self) -> Self {
        if let Some(record) = &mut self.plan.record {
            record.log_id = self.plan.disk.nonce();
        }
        self
    }

    /// Lets the log be accepted with any term and vote. That is safe only if the node takes another id: a new
    /// one, or an earlier one together with the vote that it had given.
    #[must_use]
    pub fn overruling_vote(mut self) -> Self {
        if let Some(record) = &mut self.plan.record {
            record.meta = Meta::default();
        }
        self
    }

    /// As [`accept`](Self::accept), for a host that waits for its tickets and needs no notices.
    pub fn open(self, meta: Meta) -> Result<Log> {
        self.accept(meta, drop)
    }

    /// Makes `meta` durable and repairs the log, as [`accept`](Self::accept) does, and leaves it closed.
    ///
    /// A relaxed log that was opened and closed instead would be in doubt if the power failed in between.
    pub fn amend(self, meta: Meta) -> Result<()> {
        self.plan.repair(meta, Box::new(drop), true).map(drop)
    }

    /// As [`accept`](Self::accept), for a log that starts no threads.
    #[cfg(feature = "test-util")]
    pub fn accept_stepped(self, meta: Meta) -> Result<crate::SteppedLog> {
        let (sender, notices) = std::sync::mpsc::channel();
        let listener = Box::new(move |notice| drop(sender.send(notice)));
        let (engine, writer, lock) = self.plan.repair(meta, listener, false)?;
        Ok(crate::SteppedLog::new(engine, writer, lock, notices))
    }
}
