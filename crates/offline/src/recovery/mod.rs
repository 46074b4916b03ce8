//! Reads all that a stopped node's disk can give, and makes it a seed once the operator accepts the loss.

mod report;
#[cfg(test)]
mod standby_tests;

use std::path::Path;
use std::sync::Arc;

use tidemark_core::LogDirectory;
use tidemark_log::{
    Found, Index, Inspection, Log, Loss, Position, RealDisk, Salvage, Terms, Verdict,
};
use tidemark_replica::{DiskId, Doubt, Identity, Seed};
use tidemark_server::seed::{
    LogFiles, StandbyRecord, UNNAMED, forget_standby, identity_in, refused,
};
use tidemark_server::{NodeDirs, NodeError};
use tidemark_store::{KeySpan, ReadableState};

use crate::log_copy::{copy_log_aside, emptied_in};
use crate::nameless::{NamelessLog, salvage_of};
use crate::origin::OwnCluster;
use crate::remains::{ReadableLog, Remains, unknown_membership};
use crate::stopped::{log_of_stopped_node, open_as_seed};

pub(crate) use self::report::describe;
pub use self::report::explain;

/// The directory of a stopped node. If it has a log, it is locked for as long as this exists.
pub struct Recovery {
    /// This is `None` if the log is gone, or has lost its identity.
    found: Option<Found>,
    log: LogFiles,
    dirs: NodeDirs,
    identity: Identity,
}

/// What a recovery from one directory would keep and lose. Its `Display` text is for the operator.
pub struct Preview {
    recovery: Recovery,
    log: Option<Inspection>,
    remains: Remains,
    /// What the directory would become. It ends at the last entry that is kept.
    seed: Seed,
    /// The last entry that the disk claims to hold, apart from what only its node's ack mark shows.
    claimed: Position,
    /// The first entry that is kept although another leader may have acknowledged another write at its index.
    contested: Option<Index>,
    /// Whether the log or the state still says which cluster the disk was of.
    is_cluster_known: bool,
}

/// What an operator has agreed to lose, beyond the writes that the disk never had and any lost values.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Consent {
    /// The last revision that is kept. If it is not given, the disk must hold all that it ever reached, and
    /// its state must be known to be its own.
    pub after: Option<Index>,
    /// The number of spans of keys in which rows cannot be read.
    pub missing_spans: usize,
}

impl Recovery {
    /// Looks at the directory of a stopped node. Nothing that it holds is changed.
    pub fn open(dirs: impl Into<NodeDirs>, runtime_dir: &Path) -> Result<Self, NodeError> {
        let dirs = dirs.into();
        let mut log = log_of_stopped_node(&dirs, runtime_dir)?;
        // Otherwise its entries would be split between two directories.
        Log::finish_setting_aside(&RealDisk, &log.0.dir)?;
        // Examining a log creates its directory.
        let found = match has_files(&log.0.dir)?.then(|| log.examine()) {
            None | Some(Err(tidemark_log::Error::MetaLost { .. })) => None,
            Some(Err(tidemark_log::Error::Io { action: "read", path, cause }))
                if path.extension().is_some_and(|it| it == "a" || it == "b") =>
            {
                return Err(refused(&format!(
                    "cannot read {}: {cause}. If that lasts, move that file out of its directory, and run this again",
                    path.display()
                )));
            }
            Some(found) => Some(found?),
        };
        let identity = found.as_ref().map(identity_in).transpose()?.flatten();
        // Only `recover --rejoin` leaves a log that never had an identity.
        let is_used = found.as_ref().is_none_or(|found| found.fresh);
        let unnamed =
            || Identity::blank(UNNAMED.into(), DiskId::random(&mut fastrand::Rng::new()), is_used);
        Ok(Self { found, log, dirs, identity: identity.unwrap_or_else(unnamed) })
    }

    /// Declares that the directory is the latest copy of its disk, whether it was moved on purpose or
    /// its machine has only rebooted. Returns the id under which its node will start.
    pub fn adopt(self) -> Result<DiskId, NodeError> {
        let Self { found: Some(found), identity, .. } = self else {
            return Err(refused(
                "this directory has no identity: check that its volume is mounted",
            ));
        };
        let (disk, meta) =
            tidemark_replica::adopt(&found, identity).map_err(|why| refused(&why.to_string()))?;
        found.overruling_vote().amend(meta)?;
        Ok(disk)
    }

    /// Lifts a halt for a recovered cluster that was only a rehearsal.
    pub fn resume(self) -> Result<(), NodeError> {
        let Self { found: Some(found), identity, .. } = self else {
            return Err(refused(
                "this directory has no identity: check that its volume is mounted",
            ));
        };
        let meta =
            tidemark_replica::resume(&found, identity).map_err(|why| refused(&why.to_string()))?;
        Ok(found.amend(meta)?)
    }

    /// Reads the whole state and the log that follows it, and changes nothing. `on_bytes` is called
    /// with the size of each piece.
    pub fn preview(mut self, mut on_bytes: impl FnMut(usize)) -> Result<Preview, NodeError> {
        let salvage = self.salvage_tail()?;
        let log_dir = &self.log.0.dir.clone();
        let has_log = self.found.as_ref().map_or(has_files(log_dir)?, |found| !found.fresh);
        let log = has_log.then(|| Log::inspect(Arc::new(RealDisk), log_dir)).transpose()?;
        let terms =
            self.found.as_ref().map(|found| &found.terms).or(log.as_ref().map(|it| &it.terms));
        let terms: Terms = terms.cloned().unwrap_or_default();
        let reader = log.as_ref().map(|log| log.reader.bulk());
        let readable = reader.as_ref().map(|reader| ReadableLog { terms: &terms, reader });

        let mut cluster = OwnCluster::of(&self.identity);
        cluster.has_standbys_log = !cluster.is_known()
            && self.found.is_some()
            && StandbyRecord::read(&self.dirs.root)?.is_some();
        let (state_dir, emptied) = (self.dirs.state.clone(), emptied_in(log_dir));
        let (emptied, unread) = emptied.map_or_else(|why| (Vec::new(), Some(why)), |it| (it, None));
        let saved = self.identity.committed;
        let is_in_log = terms.term(saved.index) == Some(saved.term);
        let committed = if is_in_log { saved.index } else { Index(0) };
        let is_nameless = self.found.is_none() && log.is_some();
        let salvaged = is_nameless.then(|| salvage_of(log_dir)).transpose()?;
        let is_empty = terms.base() == terms.last()
            && salvaged.as_ref().is_none_or(|it| it.ranges().is_empty());
        let aside =
            is_empty.then(|| NamelessLog::find(log_dir, &self.identity)).transpose()?.flatten();
        let others = (&emptied[..], aside.as_ref());
        let mut remains =
            Remains::find(&state_dir, readable, others, &cluster, committed, &mut on_bytes)?;
        if let Some((log, salvage)) = log.as_ref().zip(salvaged.as_ref()) {
            remains.go_on_with_salvage_of(log, salvage, &mut on_bytes)?;
        }
        let salvage = match salvage {
            // If that scan fails, the preview still names the bad entry as the start of the loss.
            None if remains.log_damage.is_some() => self.salvage()?.and_then(Result::ok),
            of_tail => of_tail,
        };
        if let Some(salvage) = &salvage {
            remains.go_on_with_salvage(salvage, &mut on_bytes)?;
            // A standby takes only committed entries, and saves no doubt when its start cuts some off.
            if let Some(last) = salvage.ranges().last().filter(|_| cluster.has_standbys_log) {
                remains.claimed =
                    remains.claimed.max(Position { index: *last.end(), ..remains.kept });
            }
        }
        if terms.term(remains.kept.index) != Some(remains.kept.term) {
            let salvages = Salvage::scan_emptied(&(Arc::new(RealDisk) as _), log_dir);
            remains.log_damage = remains.log_damage.take().or(unread);
            match salvages {
                Ok(all) => {
                    let all: Vec<_> = all.into_iter().map(Salvage::with_corrections).collect();
                    remains.go_on_with_emptied(&emptied, &all, &mut on_bytes)?;
                }
                Err(why) => remains.log_damage = Some(why),
            }
        }
        let identity = &mut self.identity;
        remains.note_seed(Some(&identity.membership));
        let state = remains.state.as_ref();
        // A disk that has lost its identity belongs to the cluster that its data came from.
        let mut is_cluster_known = true;
        if !cluster.is_known() && (state.is_some() || remains.kept.index.0 > 0) {
            let membership =
                remains.membership().map(|it| it.clone().in_force(remains.kept.index, None));
            is_cluster_known = membership.is_some();
            identity.membership = membership.unwrap_or_else(unknown_membership);
        }

        // What is known to have committed in a log that has skipped ahead says nothing of an emptied one.
        let holds_kept = terms.term(remains.kept.index) == Some(remains.kept.term);
        let kept_terms = if holds_kept { &terms } else { &remains.terms };
        let Some(mut seed) = identity.to_seed(kept_terms, remains.applied, remains.kept) else {
            let fault = remains.faults.first().map(ToString::to_string);
            let why = remains
                .describe_foreign()
                .or(fault)
                .map_or_else(String::new, |it| format!(" ({it})"));
            return Err(refused(&format!(
                "this directory holds no data that a cluster can begin with{why}: check that its \
                 volume is mounted and that no data was set aside, recover another node, or restore a backup"
            )));
        };
        // An earlier run has replaced the identity, which alone told the committed entries from the others.
        let earlier = identity.seed.as_ref().filter(|_| identity.mode().is_none());
        let contested = earlier.and_then(|it| it.first_contested).or_else(|| {
            let first = identity.first_uncertain(kept_terms, remains.applied, remains.kept);
            remains.may_have_a_rival(identity).then_some(first)
        });
        let contested = contested.filter(|first| *first <= seed.last.index);
        seed.first_contested = Some(contested.unwrap_or(seed.last.index + 1));
        seed.spans_digest = Some(KeySpan::digest(&remains.missing_spans()));
        if let Some(first_lost) = state.map(ReadableState::first_lost).transpose()?.flatten() {
            seed.first_lost = seed.first_lost.min(first_lost);
        }
        if let Some(contested) = contested {
            remains.find_ended_leases(reader.as_ref(), contested)?;
        }
        let synced_mark = log.as_ref().map(|log| log.synced_mark).unwrap_or_default();
        // A member keeps that in its doubt.
        let of_standby = log.as_ref().filter(|_| cluster.has_standbys_log);
        let synced_mark = synced_mark
            .max(of_standby.and_then(Inspection::reached_before_repair).unwrap_or_default());
        let claimed = match &identity.seed {
            Some(earlier) if identity.mode().is_none() => earlier.last,
            _ => terms.last().max(remains.claimed).max(synced_mark),
        };
        Ok(Preview { recovery: self, log, remains, seed, claimed, contested, is_cluster_known })
    }

    /// Finds the entries behind a bad record in the log's tail, if there is or was one. Opening a log ends
    /// it at that record, even if the state has applied that entry, and leaves the rest to the peers.
    fn salvage_tail(&mut self) -> Result<Option<Salvage>, NodeError> {
        let dir = &self.log.0.dir;
        let was_cut = dir.join("cut-off").try_exists()?
            || Log::inspect(Arc::new(RealDisk), dir).is_ok_and(|it| it.is_being_cut);
        if !was_cut && !self.found.as_ref().is_some_and(is_cut) {
            return Ok(None);
        }
        Ok(self.salvage()?.transpose()?)
    }

    /// Scans the whole log, if there is one with an identity, and corrects single flipped bits.
    fn salvage(&mut self) -> Result<Option<Result<Salvage, tidemark_log::Error>>, NodeError> {
        // A salvage takes the log's lock for itself.
        if self.found.take_if(|found| !found.fresh).is_none() {
            return Ok(None);
        }
        let salvage =
            Salvage::scan(Arc::new(RealDisk), &self.log.0.dir).map(Salvage::with_corrections);
        self.found = Some(self.log.examine()?);
        Ok(Some(salvage))
    }
}

impl Preview {
    /// What the operator must name to accept the loss. An earlier preview, from before some corruption,
    /// may have promised more.
    pub fn consent_needed(&self) -> Consent {
        let is_in_doubt = self.reached().is_some() || self.is_origin_in_doubt();
        let after = is_in_doubt.then_some(self.seed.last.index);
        Consent { after, missing_spans: self.remains.refused_spans().len() }
    }

    /// Whether the disk cannot say whose state it has, and the operator has yet to accept that. A seed that ends
    /// where an earlier run left it has been accepted, although a rescue may since have dropped the proof.
    fn is_origin_in_doubt(&self) -> bool {
        let earlier = self.recovery.identity.seed.as_ref();
        let was_accepted = earlier.is_some_and(|it| it.last == self.seed.last);
        (self.remains.is_unproven || !self.is_cluster_known) && !was_accepted
    }

    /// Makes the directory a seed, unless that would lose anything else than `consent` says.
    pub fn accept_loss(self, consent: Consent) -> Result<(), NodeError> {
        let (needed, last) = (self.consent_needed(), self.seed.last.index);
        let is_after_right = consent.after.map_or(needed.after.is_none(), |after| after == last);
        if !is_after_right || consent.missing_spans != needed.missing_spans {
            return Err(refused(&format!(
                "nothing has been changed: this disk can go on only from revision {last}, and with \
                 {} missing spans of keys. Recover another node, or accept that with --accept-loss{needed}",
                needed.missing_spans
            )));
        }
        let gives_up_entries = self.gives_up_entries();
        let Self { recovery, log: inspection, mut remains, seed, contested, .. } = self;
        let Recovery { found, log: mut files, dirs, identity } = recovery;
        let (log_dir, first_lost) = (files.0.dir.clone(), seed.first_lost);
        let not_aside =
            |error| refused(&format!("cannot set {} aside: {error}", log_dir.display()));
        let (found, moved_to) = match (found, &inspection) {
            (Some(found), Some(inspection)) if gives_up_entries => {
                copy_log_aside(&log_dir, inspection).map_err(not_aside)?;
                (found, None)
            }
            (Some(found), _) => (found, None),
            (None, None) => (files.examine()?, None),
            // Such a log cannot be opened, so it has to move. After a crash in that move, only the copy is whole.
            (None, Some(inspection)) => {
                let aside = copy_log_aside(&log_dir, inspection).map_err(not_aside)?;
                remains.read_emptied_from(&aside)?;
                files.set_aside()?;
                (files.examine()?, Some(aside))
            }
        };
        // The state is about to get entries that may never have committed, or to lose rows. So the disk
        // first leaves its cluster.
        let log = open_as_seed(found, identity.name, seed)?;
        forget_standby(&dirs.root)?;
        let moved = moved_to.map(|aside| Log::inspect(Arc::new(RealDisk), &aside)).transpose()?;
        let reader = moved.map_or_else(|| log.reader(), |moved| moved.reader).bulk();

        let unsure = (first_lost <= last).then(|| (first_lost, contested.unwrap_or(last + 1)));
        let store = remains.into_store(&dirs.state, &reader, unsure)?;
        store.snapshot_and_wait()?;
        Ok(log.close()?)
    }

    /// Whether the log's files may hold entries beyond those that are kept. The new cluster reuses them.
    fn gives_up_entries(&self) -> bool {
        let Some(found) = &self.recovery.found else { return self.log.is_some() };
        let is_done = self.recovery.identity.seed.as_ref().is_some_and(|it| *it == self.seed);
        let end = found.terms.last().index.max(self.remains.claimed.index);
        !is_done && (is_cut(found) || end > self.seed.last.index)
    }

    /// Returns how far this node may once have been, if that is beyond what it can now read.
    ///
    /// A bad record in the tail ends the log before it, so the log's end proves nothing. The ack mark still
    /// shows the entries behind that record, and after a start of the node its doubt does.
    fn reached(&self) -> Option<Position> {
        let Recovery { found, identity, .. } = &self.recovery;
        let doubt = identity
            .doubt
            .ack_mark()
            .or(identity.former.as_ref().and_then(|former| former.ack_mark));
        let found_now = found
            .as_ref()
            .zip(identity.mode())
            .and_then(|(it, mode)| Doubt::ack_mark_for(it, mode, 0));
        doubt.max(found_now).max(Some(self.claimed)).filter(|furthest| *furthest > self.seed.last)
    }
}

fn has_files(dir: &Path) -> std::io::Result<bool> {
    Ok(dir.try_exists()? && dir.read_dir()?.next().is_some())
}

/// Whether damage has ended the log before entries that it once had.
fn is_cut(found: &Found) -> bool {
    matches!(&found.verdict, Verdict::PossiblyLost { reason, .. } if *reason != Loss::CacheLost)
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Meta, Mode, Term};
    use tidemark_replica::{ClusterConfig, Member, Membership, WINDOW_DEFAULT};
    use tidemark_store::{Store, StoreConfig};

    use super::*;
    use crate::fixture::history;

    /// The preview of a disk with twenty entries that are not known to have committed, in a cluster whose
    /// only voter has the disk 1.
    fn preview_in(dir: &Path, disk: DiskId) -> Preview {
        let (data_dir, runtime_dir) = (dir.join("data"), dir.join("run"));
        let mut identity = Identity::blank("n".into(), disk, true);
        identity.membership = Membership {
            cluster: Some(ClusterConfig {
                cluster_id: 7,
                mode: Mode::Strict,
                window: WINDOW_DEFAULT,
                epoch: 0,
            }),
            members: vec![Member::voter(DiskId(1), "n1".parse().unwrap(), "n1:1".into())],
            ..Membership::default()
        };
        let mut config = tidemark_log::Config::new(data_dir.join("log"), &runtime_dir);
        config.segment_size = 1 << 20;
        let meta = Meta { term: Term(1), vote: None, host: identity.encode() };
        let log = LogFiles(config).examine().unwrap().open(meta).unwrap();
        log.append(history(20, 20)).unwrap();
        log.close().unwrap();
        Recovery::open(&data_dir, &runtime_dir).unwrap().preview(|_| {}).unwrap()
    }

    fn lose_identity_in(dir: &Path) -> LogFiles {
        let log = preview_in(dir, DiskId(1)).recovery.log;
        for name in ["meta.a", "meta.b"] {
            std::fs::remove_file(log.0.dir.join(name)).unwrap();
        }
        log
    }

    fn offer_in(dir: &Path) -> Option<u64> {
        let recovery = Recovery::open(&dir.join("data"), &dir.join("run")).unwrap();
        recovery.preview(|_| {}).ok().map(|preview| preview.seed.last.index.0)
    }

    #[test]
    fn one_flipped_bit_costs_no_entry_of_a_log_without_an_identity_wherever_that_lies() {
        let dir = tempfile::tempdir().unwrap();
        let mut log = lose_identity_in(dir.path());
        let tail = Log::inspect(Arc::new(RealDisk), &log.0.dir).unwrap().tail.unwrap();
        let mut bytes = std::fs::read(&tail.path).unwrap();
        bytes[tail.end_offset as usize - 30_000] ^= 1;
        std::fs::write(&tail.path, bytes).unwrap();
        assert_eq!(offer_in(dir.path()), Some(20));
        log.set_aside().unwrap();
        assert_eq!(offer_in(dir.path()), Some(20));
    }

    #[test]
    fn a_log_that_a_killed_node_was_setting_aside_is_found_whole() {
        let dir = tempfile::tempdir().unwrap();
        let log_dir = lose_identity_in(dir.path()).0.dir;
        std::fs::create_dir(log_dir.join("aside.new")).unwrap();
        for name in ["list.a", "list.b"] {
            std::fs::rename(log_dir.join(name), log_dir.join("aside.new").join(name)).unwrap();
        }
        assert_eq!(offer_in(dir.path()), Some(20));
    }

    #[test]
    fn a_log_that_was_emptied_in_two_parts_gives_both() {
        let dir = tempfile::tempdir().unwrap();
        let mut files = preview_in(dir.path(), DiskId(1)).recovery.log;
        let found = files.examine().unwrap();
        let meta = found.meta.clone();
        let log = found.open(meta).unwrap();
        log.durable(log.append(history(30, 20).split_off(20)).unwrap()).wait().unwrap();
        log.reader().keep_emptied_between(Index(0), Index(20)).unwrap();
        log.reader().keep_emptied(Index(20)).unwrap();
        log.reset(Position { term: Term(1), index: Index(90) }).unwrap();
        log.close().unwrap();
        assert_eq!(emptied_in(&files.0.dir).unwrap().len(), 2);
        assert_eq!(offer_in(dir.path()), Some(30));
    }

    #[test]
    fn a_standby_that_has_started_since_it_lost_its_end_still_needs_consent() {
        let dir = tempfile::tempdir().unwrap();
        let (data_dir, runtime_dir) = (dir.path().join("data"), dir.path().join("run"));
        let mut files = LogFiles(tidemark_log::Config::new(data_dir.join("log"), &runtime_dir));
        files.0.segment_size = 1 << 20;
        let mut start = || files.examine().unwrap().open(Meta::default()).unwrap();
        let log = start();
        log.append(history(20, 20)).unwrap();
        log.close().unwrap();
        StandbyRecord::default().save(&data_dir).unwrap();
        let tail = Log::inspect(Arc::new(RealDisk), &data_dir.join("log")).unwrap().tail.unwrap();
        let file = std::fs::File::options().write(true).open(tail.path).unwrap();
        file.set_len(tail.end_offset - 10_000).unwrap();
        start().close().unwrap();
        let preview = Recovery::open(&data_dir, &runtime_dir).unwrap().preview(|_| {}).unwrap();
        assert_eq!(preview.reached().map(|it| it.index), Some(Index(20)));
    }

    #[test]
    fn a_log_that_the_operator_has_given_up_is_not_offered_again() {
        let dir = tempfile::tempdir().unwrap();
        lose_identity_in(dir.path());
        crate::rejoin(&dir.path().join("data"), &dir.path().join("run"), |_| {}).unwrap();
        assert_eq!(offer_in(dir.path()), None);
    }

    /// The directory may be a rehearsal's copy, and that file its original's.
    #[test]
    fn a_seed_leaves_the_runtime_file_of_its_former_log_alone() {
        let dir = tempfile::tempdir().unwrap();
        let preview = preview_in(dir.path(), DiskId(1));
        let file = std::fs::read_dir(dir.path().join("run")).unwrap().next().unwrap().unwrap();
        let before = std::fs::read(file.path()).unwrap();
        preview.accept_loss(Consent { after: None, missing_spans: 0 }).unwrap();
        assert_eq!(std::fs::read(file.path()).unwrap(), before);
    }

    /// The rescued state has missing spans and no membership, so by itself it could be any cluster's.
    #[test]
    fn a_second_recovery_takes_the_consent_that_the_first_has_asked_for() {
        let home = tempfile::tempdir().unwrap();
        let state = home.path().join("state");
        let store = Store::open(&state, StoreConfig::small(), Arc::new(|_| true)).unwrap();
        for entries in history(200, 200).chunks(100) {
            store.apply(entries).unwrap();
            store.snapshot_and_wait().unwrap();
        }
        drop(store);
        let [live, _] = ReadableState::databases_in(&state).unwrap();
        let files = std::fs::read_dir(live.unwrap()).unwrap().map(|it| it.unwrap().path());
        let tables = files.filter(|it| it.extension().is_some_and(|it| it == "sst"));
        std::fs::write(tables.min().unwrap(), "").unwrap();
        let preview = || {
            Recovery::open(home.path(), &home.path().join("run")).unwrap().preview(|_| {}).unwrap()
        };
        let consent = preview().consent_needed();
        preview().accept_loss(consent).unwrap();
        assert!(preview().remains.is_unproven);
        preview().accept_loss(consent).unwrap();
    }

    /// A running node would give these copies to its peers.
    #[test]
    fn a_value_is_not_lost_while_a_state_that_was_given_up_has_it() {
        for kept in ["aside.2/db-1-0", "damaged", "unrelated"] {
            let home = tempfile::tempdir().unwrap();
            let (state, entries) = (home.path().join("state"), history(50, 1 << 40));
            let open = || Store::open(&state, StoreConfig::small(), Arc::new(|_| true)).unwrap();
            let store = open();
            let live = ReadableState::databases_in(&state).unwrap()[0].clone().unwrap();
            store.apply(&entries[..40]).unwrap();
            store.snapshot_and_wait().unwrap();
            std::fs::create_dir_all(state.join(kept)).unwrap();
            for name in ["VALUES", "000000.slots", "000000.values"] {
                std::fs::copy(live.join(name), state.join(kept).join(name)).unwrap();
            }
            store.apply(&entries[40..]).unwrap();
            store.snapshot_and_wait().unwrap();
            drop(store);
            std::fs::remove_file(live.join("000000.values")).unwrap();

            let preview = Recovery::open(home.path(), &home.path().join("run"))
                .unwrap()
                .preview(|_| {})
                .unwrap();
            assert_eq!(preview.remains.lost_values.is_empty(), kept != "unrelated", "{kept}");
            let consent = preview.consent_needed();
            preview.accept_loss(consent).unwrap();
            assert_eq!(open().damage().missing_values == 0, kept != "unrelated", "{kept}");
        }
    }

    #[test]
    fn only_the_sole_voter_itself_keeps_the_revisions_of_its_last_writes() {
        let preview_of = |disk| preview_in(tempfile::tempdir().unwrap().path(), disk);
        assert_eq!(preview_of(DiskId(1)).contested, None);
        assert_eq!(preview_of(DiskId(2)).contested, Some(Index(1)));
    }
}
