//! Fetches the bad entries of this node's [lost tail](crate::lost_tail) from the other members, and gives them theirs.

use std::collections::BTreeMap;
use std::io;
use std::ops::RangeInclusive;
use std::time::Duration;

use tidemark_log::{Cut, Entry, Index, Position, Reader};
use tidemark_store::{StateReply, StateRequest};
use tokio::time::{Instant, sleep, timeout};

use super::handshake::{Handshake, Purpose};
use super::state_call::{Link, framed};
use crate::blocking;
use crate::lost_tail::Outline;
use crate::lost_tail::proof::Proof;

/// A leader usually sends the entries within this time. The pause between two attempts then doubles.
const PAUSE_MIN: Duration = Duration::from_secs(1);
/// Each attempt may make every member read a whole segment.
const PAUSE_MAX: Duration = Duration::from_secs(8);
/// A member whose disk hangs holds up an attempt for this long.
const CALL_TIME_MAX: Duration = Duration::from_secs(20);

/// Stages the tail of a log that was cut below its ack `mark`, and then calls `offer` now and then. That is told for
/// how long the log has not grown since. It ends once a leader has brought the log up to the mark.
pub(super) async fn restore(
    handshake: Handshake,
    log: Reader,
    mark: Position,
    offer: impl Fn(Cut, Outline, Duration),
) {
    let (mut pause, mut staged) = (PAUSE_MIN, None);
    loop {
        sleep(pause).await;
        pause = PAUSE_MAX.min(2 * pause);
        let Some(cut) = log.cut().filter(|cut| cut.after() < mark) else { return };
        staged.take_if(|(earlier, _, _)| *earlier != cut);
        if staged.is_none() {
            match stage(&handshake, &log, cut, mark).await {
                Ok(Attempt::Staged(outline)) => staged = Some((cut, outline, Instant::now())),
                Ok(Attempt::HasGap) => {}
                Ok(Attempt::Hopeless) => return,
                Err(error) => tracing::warn!("cannot put the end of the log together: {error}"),
            }
        }
        if let Some((cut, outline, at)) = &staged {
            offer(*cut, outline.clone(), at.elapsed());
        }
    }
}

enum Attempt {
    Staged(Outline),
    /// A member that is away may have the rest.
    HasGap,
    /// No entry of another member could prove the tail.
    Hopeless,
}

async fn stage(
    handshake: &Handshake,
    log: &Reader,
    cut: Cut,
    mark: Position,
) -> io::Result<Attempt> {
    let reader = log.clone();
    let own =
        blocking::run(move || reader.entries_around_cut()).await?.map_err(io::Error::other)?;
    let Some(mut proof) = Proof::new(cut.after(), mark, own) else { return Ok(Attempt::Hopeless) };
    let members = handshake.roster.borrow().value_partners(handshake.disk).unwrap_or_default();
    let mut links: Vec<_> = members.into_iter().map(|it| Link::new(it, Purpose::Values)).collect();
    let mut unhelpful = 0;
    while let Some(wanted) = proof.wanted() {
        if unhelpful == links.len() {
            return Ok(Attempt::HasGap);
        }
        proof.take(&fetch(handshake, &links[0], &wanted).await);
        if proof.wanted() == Some(wanted) {
            unhelpful += 1;
            links.rotate_left(1);
        } else {
            unhelpful = 0;
        }
    }
    let log = log.clone();
    let write = move || {
        let Some(entries) = proof.finish() else { return Ok(Attempt::Hopeless) };
        log.stage_tail(cut, &entries).map_err(io::Error::other)?;
        Ok(Attempt::Staged(Outline::of(cut.after(), &entries)))
    };
    blocking::run(write).await?
}

/// Those of the `wanted` entries that one member gives.
async fn fetch(
    handshake: &Handshake,
    link: &Link,
    wanted: &RangeInclusive<Index>,
) -> BTreeMap<Index, Entry> {
    let (mut first, last) = (*wanted.start(), *wanted.end());
    let mut fetched = BTreeMap::new();
    while first <= last {
        let request = framed(&StateRequest::Entries { first, last, with_cut_off: true }.encode());
        let reply = timeout(CALL_TIME_MAX, link.call(handshake, &request)).await;
        let Ok(Ok((StateReply::Entries(mut entries), _))) = reply else { break };
        entries.retain(|entry| (first..=last).contains(&entry.index));
        let Some(end) = entries.last() else { break };
        first = end.index + 1;
        fetched.extend(entries.into_iter().map(|entry| (entry.index, entry)));
    }
    fetched
}
