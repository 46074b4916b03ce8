//! Crashes a copy of the machine, opens its log, and checks that. Then crashes the recovery too.

use std::ops::RangeInclusive;
use std::sync::Arc;

use fastrand::Rng;
use tidemark_log::{
    Config, Disk, Entry, Error, FaultDisk, Found, Index, Log, Loss, Meta, Position, Salvage,
    SteppedLog, Term, Verdict,
};

use crate::model::{Checked, Crash, Model, State};
use crate::require;

pub struct Examiner {
    pub rng: Rng,
    pub config: Config,
    /// How many crashes have been checked.
    pub points: u64,
    /// The file that was damaged on the machine being checked.
    pub damaged: Option<std::path::PathBuf>,
}

pub fn words(error: impl std::fmt::Display) -> String {
    error.to_string()
}

fn is_lost(verdict: &Verdict) -> bool {
    matches!(verdict, Verdict::PossiblyLost { .. })
}

fn exact_mark(verdict: &Verdict) -> Option<Position> {
    match verdict {
        Verdict::PossiblyLost { exact_mark, .. } => *exact_mark,
        _ => None,
    }
}

impl Examiner {
    /// Checks a kill and a power loss at this point. `at_rest`: no step is under way.
    pub fn try_crashes(&mut self, machine: &FaultDisk, model: &Model, at_rest: bool) -> Checked {
        for cache_kept in [true, false] {
            let disk = machine.fork();
            disk.set_capacity(None);
            let frames = || {
                ["cuts.a", "cuts.b", "mark"].map(|it| frame_in(&disk, &self.config.dir.join(it)))
            };
            let recorded = at_rest.then(frames);
            crash(&disk, cache_kept);
            require!(recorded.is_none_or(|it| it == frames()), "a cut or a mark was not durable");
            let tail_damaged = self.rng.u8(..4) == 0 && self.damage_tail(&disk);
            // In the middle of a save, one copy may be torn already.
            if at_rest && self.rng.bool() {
                let name = self.rng.choice(["meta.a", "meta.b", "list.a", "list.b"]).unwrap();
                disk.delete(&self.config.dir.join(name)).map_err(words)?;
            }
            let crash = Crash { cache_kept, tail_damaged };
            if self.rng.u8(..12) == 0 {
                self.reopen(&disk, model, crash)?;
            } else {
                let (found, got) = self.examine(&disk)?;
                model.check(crash, &found, &got)?;
            }
            self.damaged = None;
        }
        Ok(())
    }

    /// Opens the log of a crashed machine, and checks a second crash at every point of that.
    pub fn reopen(
        &mut self,
        disk: &FaultDisk,
        model: &Model,
        first: Crash,
    ) -> Checked<(SteppedLog, State)> {
        disk.record_forks(true);
        let (found, mut got) = self.examine(disk)?;
        model.check(first, &found, &got)?;
        for machine in disk.take_forks() {
            let cache_kept = self.rng.bool();
            crash(&machine, cache_kept);
            let (found, got) = self.examine(&machine)?;
            model.check(
                Crash { cache_kept: cache_kept && first.cache_kept, ..first },
                &found,
                &got,
            )?;
        }

        let was_lost = is_lost(&found.verdict);
        let first_exact_mark = exact_mark(&found.verdict);
        let disk_shows_loss = matches!(
            found.verdict,
            Verdict::PossiblyLost { exact_mark: None, .. }
                | Verdict::PossiblyLost { ended_below_synced_mark: true, .. }
        );
        let is_damaged = matches!(&found.verdict,
            Verdict::PossiblyLost { reason, .. } if *reason != Loss::CacheLost);
        let salvageable = is_damaged.then(|| self.salvageable(disk)).transpose()?;
        let meta = Meta { term: Term(self.rng.u64(..)), vote: None, host: "doubt".into() };
        let log = found.overruling_vote().accept_stepped(meta.clone()).map_err(words)?;
        let machines = disk.take_forks();
        for (machine, cache_kept) in
            machines.iter().flat_map(|m| [(m.fork(), true), (m.fork(), false)])
        {
            crash(&machine, cache_kept);
            let (found, again) = self.examine(&machine)?;
            let lost = is_lost(&found.verdict);
            // The host has seen the log, and may have told others.
            require!(
                (again.base, &again.entries) == (got.base, &got.entries),
                "the repair changed the log"
            );
            require!([&meta, &got.meta].contains(&&again.meta), "the repair lost the meta record");
            if again.meta != meta {
                // Only the runtime copy knows that a sync finished which the ack mark does not
                // cover yet. A power loss before the doubt is durable takes that, and leaves the
                // intent.
                require!(
                    lost || !was_lost || !(cache_kept || disk_shows_loss),
                    "the repair hid a loss"
                );
                let both = Crash { cache_kept: cache_kept && first.cache_kept, ..first };
                model.check(both, &found, &again)?;
            }
            if let Some(mark) = exact_mark(&found.verdict).filter(|_| was_lost) {
                // Without the runtime copy, what was only synced shows as an intent.
                let mark = mark.max(found.intent.unwrap_or_default());
                require!(
                    first_exact_mark.is_some_and(|first| mark >= first),
                    "the repair changed the exact mark from {first_exact_mark:?} to {mark}"
                );
            }
            let excused = was_lost || first.tail_damaged;
            let may_lose_cache = !cache_kept && (model.relaxed || self.is_relaxed());
            require!(
                !lost || excused || may_lose_cache,
                "needless {:?} after repair",
                found.verdict
            );
            require!(found.copied.is_none(), "the repair made it look like a copy");
            if let Some(before) = &salvageable {
                let after = self.salvageable(&machine)?;
                require!(after == *before, "a salvage found {before:?}, and now finds {after:?}");
            }
        }
        got.meta = meta;
        Ok((log, got))
    }

    /// The entries that a salvage would find.
    fn salvageable(&self, disk: &FaultDisk) -> Checked<Vec<RangeInclusive<Index>>> {
        let disk = disk.fork();
        disk.record_forks(false);
        disk.crash();
        Ok(Salvage::scan(Arc::new(disk), &self.config.dir)
            .map_err(words)?
            .with_corrections()
            .ranges())
    }

    pub fn is_relaxed(&self) -> bool {
        self.config.mode == tidemark_log::Mode::Relaxed
    }

    fn examine(&mut self, disk: &FaultDisk) -> Checked<(Found, State)> {
        self.points += 1;
        let found = Log::examine(Arc::new(disk.clone()), self.config.clone()).map_err(words)?;
        let (base, meta) = (found.terms.base(), found.meta.clone());
        let seen = Log::inspect(Arc::new(disk.clone()), &self.config.dir).map_err(words)?;
        require!(seen.terms == found.terms, "an inspection disagrees with an open");
        let (mut entries, mut unreadable) = (Vec::new(), Index(0)..Index(0));
        for entry in seen.entries() {
            match entry {
                Ok(entry) => entries.push(entry),
                // A power loss can undo an unfinished cut, and the damaged tail is then an older
                // segment again. That file alone may be unreadable, and must say so.
                Err(Error::Damaged { from, through, path, .. })
                    if self.damaged.as_ref() == Some(&path)
                        && seen.tail.as_ref().is_some_and(|tail| tail.path != path) =>
                {
                    unreadable = from..through + 1;
                    entries.extend((from.0..=through.0).map(Index).map(|index| Entry {
                        index,
                        term: found.terms.term(index).unwrap(),
                        ..Entry::default()
                    }));
                }
                Err(error) => return Err(words(error)),
            }
        }
        let agrees = entries.iter().all(|entry| found.terms.term(entry.index) == Some(entry.term));
        let state = State { base, entries, meta, unreadable };
        require!(agrees && state.last() == found.terms.last(), "the terms are not the entries'");
        Ok((found, state))
    }

    /// Harms the segment with the last entry, mostly near the end of its records.
    fn damage_tail(&mut self, disk: &FaultDisk) -> bool {
        let seen = Log::inspect(Arc::new(disk.clone()), &self.config.dir);
        let Some(tail) = seen.ok().and_then(|seen| seen.tail) else { return false };
        self.damaged = Some(tail.path.clone());
        let reach = self.rng.choice([30, 3000, 9000]).unwrap();
        let at = tail.end_offset - self.rng.u64(1..reach);
        match self.rng.u8(..5) {
            0 => disk.delete(&tail.path),
            1 => disk.truncate(&tail.path, self.rng.u64(..tail.end_offset)),
            2 => disk.truncate(&tail.path, at),
            3 => disk.overwrite(&tail.path, at, &vec![0; reach as usize]),
            _ => disk.flip_bit(&tail.path, at),
        }
        .is_ok()
    }
}

pub fn crash(disk: &FaultDisk, cache_kept: bool) {
    if cache_kept { disk.crash() } else { disk.power_loss() }
}

/// The bytes of the frame in a file, without the zeroes that reserve its room.
fn frame_in(disk: &FaultDisk, path: &std::path::Path) -> Option<Vec<u8>> {
    let bytes = disk.read(path).ok()?;
    let body_len = u32::from_le_bytes(*bytes.get(12..)?.first_chunk()?) as usize;
    bytes.get(..20 + body_len).map(<[u8]>::to_vec)
}
