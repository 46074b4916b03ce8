//! Reads the file of an export, and judges whether it is all there.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{BufRead, BufReader};
use std::path::Path;

use anyhow::{Context, anyhow};
use encoding_rs_io::DecodeReaderBytes;
use tidemark_etcd::pb::KeyValue;

use super::line::{self, Place};

/// `jq` prints each field of a key on a line of its own.
const LINES_PER_KEY_MAX: u64 = 32;

/// Its keys, each with its place in its export.
pub fn rows_in(
    path: &Path,
) -> anyhow::Result<impl Iterator<Item = anyhow::Result<(KeyValue, Option<Place>)>>> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    let mut lines = BufReader::new(DecodeReaderBytes::new(file)).split(b'\n').zip(1_u64..);
    Ok(std::iter::from_fn(move || {
        let (mut text, mut first) = (String::new(), 0);
        let row = loop {
            let Some((line, number)) = lines.next() else {
                break (!text.is_empty()).then(|| {
                    Err(anyhow!("the file ends within it, as if its export was cut short"))
                })?;
            };
            first = if text.is_empty() { number } else { first };
            match line {
                Ok(line) => {
                    text += String::from_utf8_lossy(&line).trim_start_matches('\u{feff}').trim();
                }
                Err(why) => break Err(why.into()),
            }
            let row = line::decode(&text);
            let goes_on =
                |why: &anyhow::Error| why.downcast_ref().is_some_and(serde_json::Error::is_eof);
            if !row.as_ref().is_err_and(goes_on) || number - first >= LINES_PER_KEY_MAX {
                break row.map_err(|why| remedy_for(&text).map_or(why, |it| anyhow!(it)));
            }
        };
        Some(row.with_context(|| format!("line {first} is not one of an export")))
    }))
}

/// What to do with a file of another form.
fn remedy_for(text: &str) -> Option<&'static str> {
    if text.starts_with('[') {
        Some("it is an array. `jq -c '.[]'` gives one key on each line")
    } else if text.starts_with("{\0") || text.starts_with("\0{") {
        Some("it is in UTF-16 without a byte order mark. Save it as UTF-8")
    } else if text.contains(|it: char| it.is_control() && !it.is_whitespace()) {
        Some("it is not text. If it is compressed, unpack it first")
    } else if text.contains(" keys, as of revision ") {
        Some("it is what `export` says on its standard error. Delete that line")
    } else {
        None
    }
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
        let (mut is_empty, mut exports) = (true, BTreeMap::<(u64, u32), Vec<u64>>::new());
        for row in rows_in(path)? {
            is_empty = false;
            if let Some(Place { line, lines, export }) = row?.1 {
                exports.entry((lines, export)).or_default().push(line);
            }
        }
        if is_empty {
            return Ok(Self::Cut(
                "the file is empty, as it is after an export that has failed".to_owned(),
            ));
        }
        let mut extent = Self::Whole;
        for ((lines, _), mut numbers) in exports {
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
        numbers
            .iter()
            .map(|&line| line::encode(&row, Place { line, lines: 4, export: 1 }) + "\n")
            .collect()
    }

    #[test]
    fn a_file_works_as_editors_and_filters_leave_it_or_its_error_names_the_remedy() {
        let text = text_of(&[1, 2, 3, 4]);
        let utf16 = |text: &str| text.encode_utf16().flat_map(u16::to_le_bytes).collect::<Vec<_>>();
        for bytes in [
            utf16(&format!("\u{feff}{}", text.replace('\n', "\r\n"))),
            format!("\u{feff}{}\n\n\u{feff}{}", text_of(&[1, 2]), text_of(&[3, 4]).trim()).into(),
            text.replace(',', ",\n  ").replace("\"lease\":0", "\"lease\": 7.5e+18").into(),
        ] {
            assert_eq!(extent_of(&bytes).unwrap(), Extent::Whole);
        }
        for (bytes, remedy) in [
            (utf16(&text), "UTF-16"),
            (b"\x1f\x8b\x08\0\0".to_vec(), "unpack"),
            (format!("[{}]", text.trim().replace('\n', ",")).into(), "jq -c"),
            (
                text.as_bytes()[..text.len() - 20].to_vec(),
                "line 4 is not one of an export: the file ends",
            ),
            (format!("{text}4 keys, as of revision 9\n").into(), "Delete that line"),
        ] {
            let why = format!("{:#}", extent_of(&bytes).unwrap_err());
            assert!(why.contains(remedy), "{why}");
        }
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
        let two = text_of(&[1, 2, 3, 4]) + &text_of(&[1]).replace("\"export\":1", "\"export\":2");
        assert!(matches!(extent_of(two.as_bytes()).unwrap(), Extent::Cut(_)));
        assert_eq!(extent_of(br#"{"key":"YQ==","value":"Yg=="}"#).unwrap(), Extent::Whole);
    }
}
