//! Reads the file of an export, and judges whether it is all there.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::Context;
use tidemark_etcd::pb::KeyValue;

use super::line::{self, Place};

/// Its keys, each with its place in its export.
pub fn rows_in(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<(KeyValue, Option<Place>)>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let lines = BufReader::new(file)
        .lines()
        .zip(1..)
        .filter(|(it, _)| !it.as_ref().is_ok_and(|it| it.trim().is_empty()));
    let decode = |text: std::io::Result<String>| line::decode(text?.trim_start_matches('\u{feff}'));
    Ok(lines.map(move |(text, number): (_, u64)| {
        decode(text).with_context(|| format!("line {number} is not one of an export"))
    }))
}

/// How much of its export a file has.
#[derive(Debug, PartialEq, Eq)]
pub enum Extent {
    /// All, or its lines do not say.
    Whole,
    /// Somebody has left lines out. It has the words for that.
    Filtered(String),
    /// Only its first lines, as when the export was interrupted.
    Cut(String),
}

impl Extent {
    /// Reads all of the file. It may have the lines of several exports, in any order.
    pub fn of(path: &Path) -> anyhow::Result<Self> {
        let (mut is_empty, mut exports) = (true, BTreeMap::<u64, Vec<u64>>::new());
        for row in rows_in(path)? {
            is_empty = false;
            if let Some(Place { line, lines }) = row?.1 {
                exports.entry(lines).or_default().push(line);
            }
        }
        if is_empty {
            return Ok(Self::Cut(
                "the file is empty, as it is after an export that has failed".to_owned(),
            ));
        }
        let mut extent = Self::Whole;
        for (lines, mut numbers) in exports {
            numbers.sort_unstable();
            numbers.dedup();
            let (count, last) = (numbers.len() as u64, numbers[numbers.len() - 1]);
            if count == last && last < lines {
                return Ok(Self::Cut(format!(
                    "the file ends after line {last} of the {lines} that its export had"
                )));
            } else if count < lines {
                extent = Self::Filtered(format!(
                    "The file has only {count} of the {lines} lines of its export."
                ));
            }
        }
        Ok(extent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn extent_of(bytes: &[u8]) -> anyhow::Result<Extent> {
        let file = tempfile::NamedTempFile::new()?;
        std::fs::write(file.path(), bytes)?;
        Extent::of(file.path())
    }

    fn text_of(numbers: &[u64]) -> String {
        let row = KeyValue { key: "slot".into(), value: "ada".into(), ..KeyValue::default() };
        numbers.iter().map(|&line| line::encode(&row, Place { line, lines: 4 }) + "\n").collect()
    }

    #[test]
    fn a_file_that_was_cut_short_is_told_from_one_that_was_filtered() {
        let extent = |numbers: &[u64]| extent_of(text_of(numbers).as_bytes()).unwrap();
        for whole in [&[1, 2, 3, 4][..], &[4, 2, 1, 3, 3]] {
            assert_eq!(extent(whole), Extent::Whole);
        }
        for cut in [&[][..], &[1], &[1, 2, 3], &[2, 1, 1]] {
            assert!(matches!(extent(cut), Extent::Cut(_)), "{cut:?}");
        }
        for filtered in [&[2][..], &[1, 3], &[1, 2, 4]] {
            assert!(matches!(extent(filtered), Extent::Filtered(_)), "{filtered:?}");
        }
        assert_eq!(extent_of(br#"{"key":"YQ==","value":"Yg=="}"#).unwrap(), Extent::Whole);
    }
}
