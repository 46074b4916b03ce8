//! A log and its view, changed together.

use std::sync::Arc;

use parking_lot::Mutex;
use tidemark_log::{Entry, Index, Log, Meta, Notice, Position, Result, Terms, Ticket};
use tidemark_log_groups::{Group, Groups};

use crate::own_view::{OwnView, Recent};
use crate::place::Unopened;
use crate::{Found, Handle, View, handle, view};

/// An open log. No method waits for the disk, and each is described at its [`Op`](tidemark_log::Op).
/// Dropping it closes it and waits for that, unless others share it.
#[derive(Debug)]
pub struct MemberLog {
    log: Kind,
    view: View,
    handle: Handle,
}

#[derive(Debug)]
enum Kind {
    Own(Log, Arc<Mutex<Recent>>),
    Shared(Group, #[expect(dead_code, reason = "it keeps the log open")] Arc<Groups>),
}

impl MemberLog {
    /// As [`Found::accept`](tidemark_log::Found::accept). `wake` is called whenever more has become durable, or the log has
    /// stalled or failed. It may run on any thread, and must not block.
    pub fn accept(found: Found, meta: Meta, wake: impl Fn() + Send + 'static) -> Result<Self> {
        match found.unopened {
            Unopened::Own(own) => {
                let recent = Arc::new(Mutex::new(Recent::new(found.terms)));
                let evicted = recent.clone();
                let log = own.accept(meta, move |notice| match notice {
                    Notice::Written { ticket } => evicted.lock().evict(ticket),
                    Notice::Durable { .. } | Notice::Stalled { .. } | Notice::Failed(_) => wake(),
                    _ => {}
                })?;
                let view = view::Kind::Own(OwnView {
                    recent: recent.clone(),
                    reader: log.reader().reading_ahead(),
                });
                let handle = handle::Kind::Own(log.handle());
                Ok(Self { log: Kind::Own(log, recent), view: View(view), handle: Handle(handle) })
            }
            Unopened::Shared(shared, groups) => {
                let wake = Mutex::new(wake);
                let group = shared.accept(meta, move || wake.lock()())?;
                // A start as new cannot be repeated, so its group must not vanish. Any other open can be.
                if found.fresh {
                    groups.flush().wait()?;
                }
                let view = View(view::Kind::Shared(group.handle()));
                let handle = Handle(handle::Kind::Shared(group.handle()));
                Ok(Self { log: Kind::Shared(group, groups), view, handle })
            }
        }
    }

    /// The log with everything submitted.
    pub fn view(&self) -> &View {
        &self.view
    }

    /// For waiting on tickets and for room, and for asking about stalls.
    pub fn handle(&self) -> &Handle {
        &self.handle
    }

    /// Adds entries.
    pub fn append(&mut self, entries: Vec<Entry>) -> Result<Ticket> {
        match &self.log {
            Kind::Own(log, recent) => {
                let ticket = log.append(entries.clone())?;
                recent.lock().append(ticket, entries);
                Ok(ticket)
            }
            Kind::Shared(group, _) => group.append(entries),
        }
    }

    /// Removes the entries from `from` on.
    pub fn truncate_suffix(&mut self, from: Index) -> Result<Ticket> {
        match &self.log {
            Kind::Own(log, recent) => {
                remove(recent, || log.truncate_suffix(from), |terms| terms.truncate_suffix(from))
            }
            Kind::Shared(group, _) => group.truncate_suffix(from),
        }
    }

    /// Empties the log. Its next entry will follow `base`.
    pub fn reset(&mut self, base: Position) -> Result<Ticket> {
        match &self.log {
            Kind::Own(log, recent) => {
                remove(recent, || log.reset(base), |terms| *terms = Terms::new(base))
            }
            Kind::Shared(group, _) => group.reset(base),
        }
    }

    /// Hides the entries up to `through` at once. Only whole segments leave the disk, so some may
    /// be back after the next open.
    pub fn truncate_prefix(&mut self, through: Index) -> Result<Ticket> {
        match &self.log {
            Kind::Own(log, recent) => remove(
                recent,
                || log.truncate_prefix(through, 0),
                |terms| terms.truncate_prefix(through),
            ),
            Kind::Shared(group, _) => group.truncate_prefix(through),
        }
    }

    /// Replaces the meta record.
    pub fn save(&mut self, meta: Meta) -> Result<Ticket> {
        match &self.log {
            Kind::Own(log, _) => log.save(meta),
            Kind::Shared(group, _) => group.save(meta),
        }
    }

    /// The log's figures for metrics.
    pub fn stats(&self) -> tidemark_log::Stats {
        self.handle.stats()
    }
}

fn remove(
    recent: &Mutex<Recent>,
    submit: impl FnOnce() -> Result<Ticket>,
    change: impl FnOnce(&mut Terms),
) -> Result<Ticket> {
    // Under the lock, so that no reader misses an entry on disk before the view says why.
    let mut recent = recent.lock();
    let ticket = submit()?;
    recent.remove(change);
    Ok(ticket)
}

#[cfg(test)]
mod tests {
    use tidemark_log::{Config, Term};

    use super::*;
    use crate::Start;
    use crate::start::tests::machine;

    #[test]
    fn view_shows_every_change_at_once_whether_from_memory_or_disk() {
        let mut config = Config::new("/log", "/run");
        config.segment_size = 4 << 20;
        let found = Start::New.examine(Arc::new(machine()), config).unwrap();
        let mut log = MemberLog::accept(found, Meta::default(), || {}).unwrap();
        let (mut rng, mut model) = (fastrand::Rng::with_seed(1), Vec::<Entry>::new());
        let mut from_disk = 0;
        for step in 1..=1500 {
            let (base, last) = (log.view().base().index, log.view().last().index);
            let index = Index(rng.u64(base.0 + 1..=last.0 + 1));
            if step % 700 == 0 {
                log.reset(Position { term: Term(step), index }).unwrap();
                model.clear();
            } else if step % 300 == 0 {
                log.truncate_prefix(index - 1).unwrap();
                model.retain(|entry| entry.index >= index);
            } else if step % 170 == 0 {
                log.truncate_suffix(index).unwrap();
                model.retain(|entry| entry.index < index);
            } else {
                let payload = vec![rng.u8(..); rng.usize(..400_000)].into();
                model.push(Entry { index: last + 1, term: Term(step), kind: 0, payload });
                log.append(model[model.len() - 1..].to_vec()).unwrap();
            }

            let (through, bytes_max) = (index + rng.u64(..4), rng.usize(..1 << 20));
            let wanted = model.iter().filter(|entry| (index..=through).contains(&entry.index));
            let wanted: Vec<_> = wanted.cloned().collect();
            assert!(log.view().entries(index, through, usize::MAX).unwrap() == wanted);
            let some = log.view().entries(index, through, bytes_max).unwrap();
            assert!(wanted.starts_with(&some) && some.is_empty() == wanted.is_empty());
            assert!(
                some.len() < 2 || some.iter().map(|e| e.payload.len()).sum::<usize>() <= bytes_max
            );
            from_disk += u32::from(log.view().in_memory(index, through, 0).is_none());
        }
        assert!(from_disk > 0);
    }
}
