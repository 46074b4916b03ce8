//! Reads ahead for those who go through old entries in order, as a leader does for a follower that catches up.
//!
//! One thread that waits for the disk and then checks the entries leaves each idle half of the time. So a few short-lived
//! threads read the next pieces meanwhile. See journal/decisions/492-catch-up-reads.md.

use std::collections::VecDeque;
use std::thread::{self, JoinHandle};

use crate::mutex::Mutex;
use crate::{Entry, Index, Result};

/// So many readers are followed at once, and each has so many pieces under way.
const SCANS_MAX: usize = 8;
const PIECES_MAX: usize = 3;
const PIECE_BYTES: usize = 1 << 20;
/// A reader counts as going in order once it has come this far.
const SCAN_BYTES_MIN: usize = 512 << 10;

/// A way to read entries from the first index through the second, up to about so many bytes.
pub trait ReadEntries:
    Fn(Index, Index, usize) -> Result<Vec<Entry>> + Clone + Send + 'static
{
}

impl<F: Fn(Index, Index, usize) -> Result<Vec<Entry>> + Clone + Send + 'static> ReadEntries for F {}

/// The entries that have been read ahead, which take up to 64 MiB. It is public for logs that are built on this one.
#[derive(Debug, Default)]
pub struct ReadAhead(Mutex<VecDeque<Scan>>);

#[derive(Debug, Default)]
struct Scan {
    name: (u64, u64),
    /// The entry that its reader will ask for.
    next: Index,
    /// What that has taken so far.
    count: usize,
    bytes: usize,
    /// The entries from `next` on, and then the pieces that follow them, each with its last index.
    ready: VecDeque<Entry>,
    pieces: VecDeque<(Index, JoinHandle<Result<Vec<Entry>>>)>,
}

impl ReadAhead {
    /// Gives what `read` would give for this range of the log `name`, whose last entry is `last`.
    ///
    /// The name must change whenever entries are replaced, and `from` must be in that log.
    pub fn entries(
        &self,
        (name, last): ((u64, u64), Index),
        (from, through): (Index, Index),
        bytes_max: usize,
        read: &impl ReadEntries,
    ) -> Result<Vec<Entry>> {
        let mut scans = self.0.lock();
        let found = scans.iter().position(|scan| (scan.name, scan.next) == (name, from));
        let mut scan = found.and_then(|at| scans.remove(at)).unwrap_or(Scan {
            name,
            next: from,
            ..Scan::default()
        });
        drop(scans);

        let entries = if let Some(entries) = scan.take(through.min(last), bytes_max) {
            entries
        } else {
            // Only a read of the caller's own reports an error.
            (scan.ready, scan.pieces) = Default::default();
            read(from, through, bytes_max)?
        };
        scan.next = from + entries.len() as u64;
        scan.count += entries.len();
        scan.bytes +=
            entries.iter().map(|entry| size_of::<Entry>() + entry.payload.len()).sum::<usize>();
        scan.start_pieces(last, read);

        let mut scans = self.0.lock();
        scans.push_back(scan);
        // Single reads make way before scans that are under way.
        let idle = scans.iter().take(SCANS_MAX).position(|scan| scan.bytes < SCAN_BYTES_MIN);
        let forgotten = (scans.len() > SCANS_MAX).then(|| scans.remove(idle.unwrap_or(0)));
        drop(scans);
        drop(forgotten);
        Ok(entries)
    }
}

impl Scan {
    /// The whole answer, if it has been read ahead.
    fn take(&mut self, through: Index, bytes_max: usize) -> Option<Vec<Entry>> {
        let (mut entries, mut bytes) = (Vec::new(), 0);
        while self.next + (entries.len() as u64) <= through {
            if self.ready.is_empty() {
                let (last, piece) = self.pieces.pop_front()?;
                self.ready = piece.join().ok()?.ok()?.into();
                if self.ready.back()?.index != last {
                    self.pieces.clear();
                }
            }
            // A prefix truncation can make a piece begin later.
            let entry =
                self.ready.front().filter(|it| it.index == self.next + entries.len() as u64)?;
            bytes += entry.payload.len();
            if bytes > bytes_max && !entries.is_empty() {
                break;
            }
            entries.extend(self.ready.pop_front());
        }
        Some(entries)
    }

    fn start_pieces(&mut self, last: Index, read: &impl ReadEntries) {
        while self.bytes >= SCAN_BYTES_MIN && self.pieces.len() < PIECES_MAX {
            let from =
                self.pieces.back().map_or(self.next + self.ready.len() as u64, |piece| piece.0 + 1);
            let through = last.min(from + (PIECE_BYTES / (self.bytes / self.count)) as u64);
            if from > through {
                return;
            }
            let (read, thread) =
                (read.clone(), thread::Builder::new().name("log-read-ahead".into()));
            let Ok(piece) = thread.spawn(move || read(from, through, 2 * PIECE_BYTES)) else {
                return;
            };
            self.pieces.push_back((through, piece));
        }
    }
}
