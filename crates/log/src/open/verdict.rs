//! Whether the log still holds everything that may have been acknowledged. A pure function.
//!
//! | | exact mark | mark on disk | last mode | verdict |
//! |---|---|---|---|---|
//! | A | reached | any | any | nothing lost |
//! | B | not reached | any | any | possibly lost |
//! | C | none | not reached | any | possibly lost |
//! | D | none | unreadable | any | possibly lost |
//! | E | none | reached | relaxed | possibly lost |
//! | F | none | reached | strict | nothing lost |
//!
//! There is an exact mark after a clean close, when the runtime copy is trusted, and in the strict
//! mode when every block that holds the mark on disk is readable. "Nothing lost"
//! is *torn* if part of a write was found behind the end, and otherwise *clean*.

use std::fmt;
use std::path::PathBuf;

use crate::{Index, Mode, Position, Terms};

/// Where a log's bytes end.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tail {
    /// The segment.
    pub path: PathBuf,
    /// The first byte past the last valid record.
    pub end_offset: u64,
}

/// The *verdict* says whether opening the log found that acknowledged entries may be missing.
///
/// This enum is exhaustive on purpose: a host must not pass over a new verdict with a wildcard.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Verdict {
    /// Nothing is missing.
    Clean,
    /// A write above the ack mark was interrupted. It was never acknowledged.
    Torn {
        /// The segment with the first bad bytes.
        path: PathBuf,
        /// Where the good ones end.
        offset: u64,
    },
    /// The log is a correct prefix, but entries that were acknowledged may be missing from its end.
    PossiblyLost {
        /// Why entries may be lost.
        reason: Loss,
        /// Nothing beyond this was acknowledged. It is known from a trusted runtime copy, a clean
        /// close, or a strict log's undamaged mark on disk.
        exact_mark: Option<Position>,
        /// The log had been synced at least this far.
        synced_mark: Position,
        /// The log ends below that, or that mark is itself unreadable and may have been higher.
        ended_below_synced_mark: bool,
    },
}

/// Why entries may be lost. It displays in plain words.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub enum Loss {
    /// The tail is damaged, truncated or missing.
    EndsBelowMark {
        /// The last good entry.
        last: Index,
        /// The last that may have been acknowledged.
        mark: Index,
    },
    /// A segment that may have held entries is missing, or its mark is damaged.
    MarkUnreadable {
        /// That segment.
        path: PathBuf,
    },
    /// Neither copy of the list of segments is usable, so the log is empty.
    ListLost,
    /// A relaxed log was not closed, and the page cache may not have survived.
    CacheLost,
    /// The directory is an old copy, and lacks what was written after it was made.
    RolledBack {
        /// The last entry that may have been acknowledged.
        mark: Position,
    },
    /// The log that this group shares with others has lost records, which may have been this group's.
    SharedLog,
}

impl fmt::Display for Loss {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::EndsBelowMark { last, mark } => {
                write!(f, "the log is readable up to entry {last}, but it had reached {mark}")
            }
            Self::MarkUnreadable { path } => write!(
                f,
                "{} is missing or damaged, so how far the log had reached is unknown",
                path.display()
            ),
            Self::ListLost => f.write_str("both copies of the list of segments are damaged or old"),
            Self::CacheLost => f.write_str(
                "the log is relaxed and was not closed, and the machine may have lost power",
            ),
            Self::SharedLog => f.write_str("the log that the groups share has lost records"),
            Self::RolledBack { mark } => {
                write!(f, "the log is an old copy that lacks {mark}, which it had reached")
            }
        }
    }
}

pub(super) struct Evidence {
    pub last: Index,
    pub exact_mark: Option<Position>,
    pub synced_mark: Position,
    /// Why the ack mark on disk may have been higher.
    pub unreadable: Option<Loss>,
    pub mode: Mode,
    pub tear: Option<Tail>,
}

pub(super) fn judge(evidence: Evidence) -> Verdict {
    let Evidence { last, exact_mark, synced_mark, unreadable, mode, tear } = evidence;
    // During a suffix truncation or a repair, the runtime copy is lowered before the ack mark on
    // disk.
    let exact_mark = exact_mark.map(|exact| higher(exact, synced_mark));
    let mark = exact_mark.unwrap_or(synced_mark).index;
    let ended_below_synced_mark = last < synced_mark.index || unreadable.is_some();
    let reason = match unreadable {
        _ if exact_mark.is_some() && last >= mark => None,
        Some(Loss::ListLost) => Some(Loss::ListLost),
        _ if last < mark => Some(Loss::EndsBelowMark { last, mark }),
        Some(loss) => Some(loss),
        None => (mode == Mode::Relaxed).then_some(Loss::CacheLost),
    };
    match (reason, tear) {
        (Some(reason), _) => {
            Verdict::PossiblyLost { reason, exact_mark, synced_mark, ended_below_synced_mark }
        }
        (None, Some(Tail { path, end_offset })) => Verdict::Torn { path, offset: end_offset },
        (None, None) => Verdict::Clean,
    }
}

/// The verdict on a log that has been rolled back, if it lacks the entry at `mark`. The log had
/// reached that entry, and no later one if the mark `is_exact`.
///
/// [`judge`] compares indexes, which is enough while a log only grows. Suppose that entries 1 to 10
/// of term 1 are copied, entries 6 to 8 are replaced in term 2, and the copy is restored. It
/// reaches index 8, and yet it has lost three acknowledged entries.
pub(super) fn judge_rollback(terms: &Terms, mark: Position, is_exact: bool) -> Option<Verdict> {
    let holds_mark = terms.term(mark.index) == Some(mark.term);
    (!holds_mark).then_some(Verdict::PossiblyLost {
        reason: Loss::RolledBack { mark },
        exact_mark: is_exact.then_some(mark),
        // The suffix truncation or reset may have removed any entry that the copy's own mark
        // covers.
        synced_mark: Position::default(),
        ended_below_synced_mark: true,
    })
}

/// A log that does not wait for its ack mark may have acknowledged entries up to its intent, so a
/// reported loss must reach that far.
///
/// Suppose that the ack mark is 10, entry 11 was synced and acknowledged, and entry 9 is damaged.
/// If the host were told 10, it would vote again as soon as it had fetched entry 10, while lacking
/// 11.
pub(super) fn extend_loss_to(mut verdict: Verdict, intent: Position) -> Verdict {
    if let Verdict::PossiblyLost { exact_mark: Some(mark), .. } = &mut verdict {
        *mark = higher(*mark, intent);
    }
    verdict
}

/// The further of two marks. A reset can pair a higher term with a lower index, so terms are no
/// guide.
pub(super) fn higher(a: Position, b: Position) -> Position {
    if a.index > b.index { a } else { b }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Term;

    #[test]
    fn every_row_of_the_table_gets_its_verdict() {
        let at = |index| Position { term: Term(1), index: Index(index) };
        let (strict, relaxed) = (Mode::Strict, Mode::Relaxed);
        // The log ends at 10. The last column: lost, and if so, whether below the synced mark.
        let rows = [
            ('A', Some(10), Some(8), relaxed, None),
            ('A', Some(9), None, strict, None),
            ('B', Some(11), Some(8), strict, Some(false)),
            ('B', Some(12), Some(11), relaxed, Some(true)),
            ('B', Some(10), Some(11), strict, Some(true)),
            ('C', None, Some(11), strict, Some(true)),
            ('D', None, None, strict, Some(true)),
            ('E', None, Some(10), relaxed, Some(false)),
            ('F', None, Some(10), strict, None),
        ];
        for (row, exact, synced, mode, expected) in rows {
            let verdict = judge(Evidence {
                last: Index(10),
                exact_mark: exact.map(at),
                synced_mark: at(synced.unwrap_or(0)),
                unreadable: synced.is_none().then(|| Loss::MarkUnreadable { path: "s".into() }),
                mode,
                tear: None,
            });
            let got = match verdict {
                Verdict::PossiblyLost { ended_below_synced_mark: below, .. } => Some(below),
                _ => None,
            };
            assert_eq!(got, expected, "row {row}");
        }
    }
}
