//! Walks the pages down to the runs, and reads many runs at a time.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

use tidemark_core::archive::Span;
use tidemark_log::{Entry, Index};

use crate::archive::Archive;
use crate::error::ArchiveError;

/// So many objects are fetched at a time, unless they would take more memory than this.
const AHEAD_MAX: usize = 32;
pub(crate) const AHEAD_BYTES_MAX: u64 = 128 << 20;

impl Archive {
    /// The runs under `spans` that have some of these `entries`, in order. After a bad page it goes on with the next.
    pub(crate) fn walk(
        &self,
        spans: &[Span],
        entries: RangeInclusive<Index>,
    ) -> impl Iterator<Item = Result<Span, ArchiveError>> + Send + use<> {
        let (archive, mut stack): (_, Vec<_>) =
            (self.clone(), spans.iter().rev().cloned().collect());
        std::iter::from_fn(move || {
            loop {
                let span = stack.pop()?;
                if entries.is_empty()
                    || span.last.index < *entries.start()
                    || *entries.end() < span.first
                {
                    continue;
                }
                if span.depth == 0 {
                    return Some(Ok(span));
                }
                match archive.page(&span) {
                    Ok(spans) => stack.extend(spans.into_iter().rev()),
                    Err(error) => return Some(Err(error)),
                }
            }
        })
    }

    /// The entries of those runs.
    pub(crate) fn read_runs(
        &self,
        spans: &[Span],
        entries: RangeInclusive<Index>,
        ahead_bytes_max: u64,
    ) -> impl Iterator<Item = Result<(Span, Vec<Entry>), ArchiveError>> + Send + use<> {
        let sized = self.walk(spans, entries).map(|it| (it.as_ref().map_or(0, |it| it.bytes), it));
        self.in_order((sized, ahead_bytes_max), |archive, span| {
            let span = span?;
            archive.run(&span).map(|entries| (span, entries))
        })
    }

    /// Does `read` for each of `items`, which come with their sizes, on many threads. The first begin at once, and the results keep their order.
    pub(crate) fn in_order<
        T: Send + 'static,
        R: Send + 'static,
        I: Iterator<Item = (u64, T)> + Send,
    >(
        &self,
        (items, ahead_bytes_max): (I, u64),
        read: fn(&Self, T) -> R,
    ) -> impl Iterator<Item = R> + Send + use<T, R, I> {
        let (archive, mut items) = (self.clone(), items.fuse());
        let (mut ahead, mut ahead_bytes) = (VecDeque::new(), 0);
        let reader = self.clone();
        let mut fill = move |ahead: &mut VecDeque<_>, ahead_bytes: &mut u64| {
            while ahead.len() < AHEAD_MAX
                && *ahead_bytes < ahead_bytes_max
                && let Some((bytes, item)) = items.next()
            {
                let archive = reader.clone();
                let reading = reader.bucket.runtime().spawn_blocking(move || read(&archive, item));
                ahead.push_back((bytes, reading));
                *ahead_bytes += bytes;
            }
        };
        fill(&mut ahead, &mut ahead_bytes);
        std::iter::from_fn(move || {
            fill(&mut ahead, &mut ahead_bytes);
            let (bytes, reading) = ahead.pop_front()?;
            ahead_bytes -= bytes;
            Some(archive.bucket.runtime().block_on(reading).expect("no read panics"))
        })
    }
}
