//! One key as a line of JSON, which `export` writes and `put-back` reads.
//!
//! It has the form in which `etcdctl get -w json` shows a key, so the key and the value are in base64. Each line also has its
//! [`Place`], so that a file which was cut short is known as such, and every line is still a key.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tidemark_etcd::pb::KeyValue;

#[derive(Serialize)]
struct Line {
    key: String,
    create_revision: i64,
    mod_revision: i64,
    version: i64,
    value: String,
    lease: i64,
    #[expect(clippy::struct_field_names, reason = "it is the name in the file")]
    line: u64,
    lines: u64,
    export: u32,
}

/// What `put-back` needs of a line. A filter may have dropped the rest, or have written large numbers in another way.
#[derive(Deserialize)]
struct Needed {
    key: String,
    value: String,
    lease: Option<serde_json::Value>,
    line: Option<u64>,
    lines: Option<u64>,
    export: Option<u32>,
}

/// Where a line was in its export.
#[derive(Clone, Copy)]
pub struct Place {
    /// The first is 1.
    pub line: u64,
    /// How many there were.
    pub lines: u64,
    /// Tells it from other exports in the same file.
    pub export: u32,
}

pub fn encode(row: &KeyValue, Place { line, lines, export }: Place) -> String {
    let KeyValue { ref key, create_revision, mod_revision, version, ref value, lease } = *row;
    let (key, value) = (STANDARD.encode(key), STANDARD.encode(value));
    let line =
        Line { key, create_revision, mod_revision, version, value, lease, line, lines, export };
    serde_json::to_string(&line).expect("every field has a JSON form")
}

/// Its lease is 1 if it had any. A line has no place if an earlier release has written it, or a filter has dropped that.
pub fn decode(text: &str) -> anyhow::Result<(KeyValue, Option<Place>)> {
    let Needed { key, value, lease, line, lines, export } = serde_json::from_str(text)?;
    let bytes = |text, what| {
        STANDARD.decode(text).map_err(|_| anyhow::anyhow!("its {what} is not in base64"))
    };
    let (key, value) = (bytes(key, "key")?.into(), bytes(value, "value")?.into());
    let has_lease = lease.is_some_and(|it| !it.is_null() && it.as_f64() != Some(0.0) && it != "0");
    let row = KeyValue { key, value, lease: has_lease.into(), ..KeyValue::default() };
    anyhow::ensure!(!row.key.is_empty(), "its key is empty");
    let place =
        line.zip(lines).map(|(line, lines)| Place { line, lines, export: export.unwrap_or(0) });
    Ok((row, place.filter(|it| (1..=it.lines).contains(&it.line))))
}
