//! Opens the two logs, and restores the groups.
//!
//! Opening a log repairs it, so what was found goes into its meta record first:
//!
//! | Log | Its term | Its host bytes |
//! |---|---|---|
//! | Stream | The session | The id, whether a loss has yet to be made good, and the last sessions that found a copy |
//! | Votes | The session | Whether it has every header |

use std::sync::atomic::Ordering;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::{Condvar, Mutex};
use tidemark_log::disk::Lock;
use tidemark_log::{
    Copied, Disk, Error, Log, Loss, Meta, Notice, ReadAhead, Reader, Result, Term, Verdict,
};

use crate::Config;
use crate::ballast::{Ballast, Supply};
use crate::change::States;
use crate::codec::{Fields, Put};
use crate::config::{STREAM_DIR, VOTES_DIR};
use crate::group::{Stamp, UNBOUNDED, possibly_lost};
use crate::replay::Replay;
use crate::state::{Shared, State};
use crate::stream::{Progress, Stream};
use crate::votes::{self, Votes};

const STREAM_MAGIC: &[u8] = b"TDMKgrp1";
const VOTES_COMPLETE: &[u8] = b"TDMKvot1 complete";
const VOTES_INCOMPLETE: &[u8] = b"TDMKvot1 incomplete";

/// What [`Groups::examine`](crate::Groups::examine) found. Dropping it leaves the log as it was.
#[derive(Debug)]
pub struct Found {
    /// There is no log here yet.
    pub fresh: bool,
    /// Whether the end of the shared log is damaged. Each group gets a verdict of its own, which is the one to act on.
    pub verdict: Verdict,
    /// Whether the directory looks like an old copy. If it is opened anyway, each group is told.
    pub copied: Option<Copied>,
    disk: Arc<dyn Disk>,
    config: Config,
    /// Each is missing if its own meta record is lost.
    stream: Option<tidemark_log::Found>,
    votes: Option<tidemark_log::Found>,
    findings: Findings,
    /// It keeps both logs, and their ballast, in the directory that was examined.
    lock: Box<dyn Lock>,
}

/// What this open and earlier ones have found. A group is told of all that came after it was last opened.
#[derive(Clone, Debug, Default)]
pub(crate) struct Findings {
    pub log_id: u64,
    /// The stream has lost records, and not every group has been restored yet. No group has lost more entries than this.
    pending_loss: Option<u64>,
    other_files_in: u64,
    rolled_back_in: u64,
    /// The uptime at which the last process stopped, if the runtime directory vouches for it. It is not saved.
    pub stopped_at: Option<Duration>,
}

/// The parts of an open log.
pub(crate) struct Opened {
    pub shared: Arc<Shared>,
    pub logs: [Log; 2],
    pub lock: Box<dyn Lock>,
    pub findings: Findings,
}

impl Findings {
    fn add_loss(&mut self, entries: u64) {
        self.pending_loss = Some(self.pending_loss.unwrap_or(0).saturating_add(entries));
    }

    pub fn copied_since(&self, opened_in: u64) -> Option<Copied> {
        let other_files = (opened_in < self.other_files_in).then_some(Copied::OtherFiles);
        (opened_in < self.rolled_back_in).then_some(Copied::RuntimeIsAhead).or(other_files)
    }

    fn encode(&self, session: u64) -> Meta {
        let mut host = STREAM_MAGIC.to_vec();
        host.number(self.log_id);
        host.option(self.pending_loss);
        host.number(self.other_files_in);
        host.number(self.rolled_back_in);
        Meta { term: Term(session), vote: None, host: host.into() }
    }

    fn decode(meta: &Meta) -> Option<Self> {
        let mut fields = Fields(meta.host.strip_prefix(STREAM_MAGIC)?);
        Some(Self {
            log_id: fields.number()?,
            pending_loss: fields.option()?,
            other_files_in: fields.counter()?,
            rolled_back_in: fields.counter()?,
            ..Self::default()
        })
    }
}

impl Found {
    pub(crate) fn examine(disk: Arc<dyn Disk>, config: Config) -> Result<Self> {
        config.validate()?;
        let dir = &config.log.dir;
        let foreign = |name| Error::Foreign { dir: dir.clone(), name };
        let lock = Log::lock(&*disk, dir)?;
        let names = disk.list(dir).unwrap_or_default();
        let is_ours = |name: &String| [STREAM_DIR, VOTES_DIR].contains(&name.as_str());
        let is_harmless = |name: &String| name == "lost+found" || name.starts_with('.');
        if !names.iter().any(is_ours)
            && let Some(name) = names.into_iter().find(|name| !is_harmless(name))
        {
            return Err(foreign(name));
        }
        let began_at = disk.uptime();
        let examine = |config| match Log::examine(disk.clone(), config) {
            Err(Error::MetaLost { .. }) => Ok(None),
            found => found.map(Some),
        };
        let (stream, votes) = (examine(config.of_stream())?, examine(config.of_votes())?);
        let Some(stream) = stream else {
            // It is set aside, and the vote log then gives what it would if the stream were gone.
            let votes = votes
                .filter(has_every_header)
                .ok_or_else(|| Error::MetaLost { dir: dir.clone() })?;
            let findings = Findings {
                log_id: disk.nonce(),
                pending_loss: Some(UNBOUNDED),
                ..Findings::default()
            };
            let (verdict, copied, votes) = (possibly_lost(None), votes.copied, Some(votes));
            return Ok(Self {
                fresh: false,
                verdict,
                copied,
                disk,
                config,
                stream: None,
                votes,
                findings,
                lock,
            });
        };
        let findings = if stream.fresh {
            Some(Findings { log_id: disk.nonce(), ..Findings::default() })
        } else {
            Findings::decode(&stream.meta)
        };
        let mut findings = findings.ok_or_else(|| foreign(STREAM_DIR.into()))?;
        // The stream is created first.
        let fresh =
            stream.fresh && votes.as_ref().is_some_and(|it| it.fresh && !it.had_predecessor);
        match &stream.verdict {
            // The last of the lost records is a control record.
            Verdict::PossiblyLost {
                reason: Loss::EndsBelowMark { last, .. },
                exact_mark: Some(mark),
                ..
            } => {
                findings.add_loss(mark.index.0.saturating_sub(last.0 + 1));
            }
            _ if is_lost(&stream) || stream.fresh != fresh || stream.is_salvaged => {
                findings.add_loss(UNBOUNDED);
            }
            _ => {}
        }
        let has_lost = findings.pending_loss.is_some();
        if has_lost && !votes.as_ref().is_some_and(has_every_header) {
            return Err(Error::MetaLost { dir: dir.clone() });
        }
        let verdict = if has_lost && !is_lost(&stream) {
            possibly_lost(None)
        } else {
            stream.verdict.clone()
        };
        findings.stopped_at = stream.stopped_for.map(|it| began_at.saturating_sub(it));
        // An old vote log matters only when it is read.
        let copied_votes = votes.as_ref().filter(|_| has_lost).and_then(|it| it.copied);
        let signs = [stream.copied, copied_votes];
        let copied = signs.into_iter().flatten().max_by_key(|&it| it == Copied::RuntimeIsAhead);
        Ok(Self {
            fresh,
            verdict,
            copied,
            disk,
            config,
            stream: Some(stream),
            votes,
            findings,
            lock,
        })
    }

    pub(crate) fn recover(self) -> Result<Opened> {
        let Self { copied, disk, config, stream, votes, mut findings, lock, .. } = self;
        let ballast = Ballast::of(&*disk, &config);
        let is_spent = ballast.begin_open();
        let mut stream = found_or_new(stream, &disk, config.of_stream())?;
        let given_bytes = if is_spent { ballast.give_to_stream(&mut stream) } else { 0 };
        let session = votes.iter().fold(stream.meta.term, |term, it| term.max(it.meta.term)).0 + 1;
        match copied {
            Some(Copied::OtherFiles) => findings.other_files_in = session,
            Some(_) => findings.rolled_back_in = session,
            None => {}
        }
        let [progress, votes_progress] = <[Arc<Progress>; 2]>::default();
        let listener = Arc::new(OnceLock::new());
        let stream_log =
            stream.accept(findings.encode(session), listen(&listener, progress.clone()))?;
        let mut votes = found_or_new(votes, &disk, config.of_votes())?;
        if is_spent {
            ballast.give_to_votes(&mut votes);
        }
        let (has_headers, is_old) = (has_every_header(&votes), votes.copied.is_some());
        let has_headers = has_headers && (findings.pending_loss.is_some() || !is_old);
        let votes_log = votes
            .accept(votes_meta(session, has_headers), listen(&listener, votes_progress.clone()))?;

        stream_log.tie_lease_to(&votes_log);

        let reader = stream_log.reader().bulk();
        let Replay { mut states, has_gap, bytes, orphans, .. } = Replay::of(&stream_log.reader())?;
        let mut stream = Stream::new(stream_log.handle(), session, config.cache_bytes, progress);
        stream.bytes = bytes;
        let base = reader.terms().base().index;
        let lacks_entries = states.values().any(|state| state.first_missing(base).is_some());
        if has_gap || lacks_entries || findings.pending_loss.is_some() {
            findings.add_loss(if has_gap { UNBOUNDED } else { orphans });
        }
        if let Some(entries) = findings.pending_loss {
            stream.save(findings.encode(session))?;
            stream_log.durable(stream.ticket).wait()?;
            let headers = has_headers.then(|| votes_log.reader());
            let stamp = Stamp { session, seq: stream.next };
            states = restore(states, headers.as_ref(), &reader, stamp, entries)?
                .ok_or_else(|| Error::MetaLost { dir: config.log.dir.clone() })?;
        }

        let mut state = State::new(&config, states, stream, Votes::new(votes_log.handle()));
        if is_spent {
            state.room.ballast = Supply::Spent;
            state.room.given_until = bytes + given_bytes;
        }
        state.votes.copy_all(&state.groups)?;
        if findings.pending_loss.take().is_some() {
            state.continue_round(&config, u64::MAX)?;
            // A second loss may take that round, and must then find the marks in the vote log.
            votes_log.durable(state.votes.ticket).wait()?;
            state.stream.save(findings.encode(session))?;
        }
        if !has_headers {
            votes_log.durable(votes_log.save(votes_meta(session, true))?).wait()?;
        }
        let shared = Arc::new(Shared {
            disk,
            config,
            stream: stream_log.handle(),
            votes: votes_log.handle(),
            votes_progress,
            reader,
            ahead: ReadAhead::default(),
            state: Mutex::new(state),
            upkeep_is_due: Condvar::new(),
        });
        _ = listener.set(Arc::downgrade(&shared));
        shared.flush(shared.state.lock()).wait()?;
        shared.refill_ballast();
        Ok(Opened { shared, logs: [stream_log, votes_log], lock, findings })
    }
}

/// A log that has lost its meta record is set aside, and begins anew.
fn found_or_new(
    found: Option<tidemark_log::Found>,
    disk: &Arc<dyn Disk>,
    config: tidemark_log::Config,
) -> Result<tidemark_log::Found> {
    if let Some(found) = found {
        return Ok(found);
    }
    Log::set_aside(disk.clone(), config.clone())?;
    Log::examine(disk.clone(), config)
}

/// The groups that the vote log has, each with its header and a correct prefix of its entries.
fn restore(
    mut states: States,
    votes: Option<&Reader>,
    stream: &Reader,
    stamp: Stamp,
    lost_entries: u64,
) -> Result<Option<States>> {
    let headers = match votes.map(votes::read) {
        Some(Ok(Some(headers))) => headers,
        Some(Err(error)) if error.is_read_error() => return Err(error),
        _ => return Ok(None),
    };
    let base = stream.terms().base().index;
    let restored = headers.into_iter().map(|(id, mut header)| {
        let submitted = header.take_reached();
        let mut state = states.remove(&id).unwrap_or_default();
        let (last, unseen) = (state.terms.last().index, state.header.lost_through);
        state.restore(header);
        let unseen = unseen.max(state.header.lost_through).unwrap_or(0);
        let reached = last.max(state.terms.last().index).0.max(unseen);
        state.header.lost_through = Some(reached.saturating_add(lost_entries).max(submitted));
        // Other entries will take the place of the lost ones, and a second loss must not bring those back.
        let end = state.first_missing(base).unwrap_or(state.terms.last().index + 1);
        state.truncate_suffix(stamp, end);
        state.header.stamp = stamp;
        (id, state)
    });
    Ok(Some(restored.collect()))
}

fn is_lost(found: &tidemark_log::Found) -> bool {
    matches!(found.verdict, Verdict::PossiblyLost { .. })
}

fn has_every_header(votes: &tidemark_log::Found) -> bool {
    votes.meta.host == VOTES_COMPLETE && !is_lost(votes) && !votes.is_salvaged
}

fn votes_meta(session: u64, is_complete: bool) -> Meta {
    let host = if is_complete { VOTES_COMPLETE } else { VOTES_INCOMPLETE };
    Meta { term: Term(session), vote: None, host: host.into() }
}

fn listen(
    shared: &Arc<OnceLock<Weak<Shared>>>,
    progress: Arc<Progress>,
) -> impl FnMut(Notice) + use<> {
    let shared = shared.clone();
    move |notice| match notice {
        Notice::Written { ticket } => progress.written.store(ticket.0, Ordering::Release),
        Notice::Durable { ticket } => progress.durable.store(ticket.0, Ordering::Release),
        Notice::Stalled { .. } | Notice::Failed(_) => {
            progress.has_failed.fetch_or(matches!(notice, Notice::Failed(_)), Ordering::Release);
            shared.get().and_then(Weak::upgrade).inspect(|shared| shared.wake_all());
        }
        _ => {}
    }
}
