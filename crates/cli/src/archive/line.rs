//! One key as a line of JSON, which `export` writes and `put-back` reads.
//!
//! It has the form in which `etcdctl get -w json` shows a key, so the key and the value are in base64. Each line also has its
//! [`Place`], so that a file which was cut short is known as such, and every line is still a key.

use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use serde::{Deserialize, Serialize};
use tidemark_etcd::pb::KeyValue;

#[derive(Serialize, Deserialize)]
struct Line {
    key: String,
    #[serde(default)]
    create_revision: i64,
    #[serde(default)]
    mod_revision: i64,
    #[serde(default)]
    version: i64,
    value: String,
    #[serde(default)]
    lease: i64,
    #[serde(default)]
    #[expect(clippy::struct_field_names, reason = "it is the name in the file")]
    line: u64,
    #[serde(default)]
    lines: u64,
}

/// Where a line was in its export.
#[derive(Clone, Copy)]
pub struct Place {
    /// The first is 1.
    pub line: u64,
    /// How many there were.
    pub lines: u64,
}

pub fn encode(row: &KeyValue, Place { line, lines }: Place) -> String {
    let KeyValue { ref key, create_revision, mod_revision, version, ref value, lease } = *row;
    let (key, value) = (STANDARD.encode(key), STANDARD.encode(value));
    let line = Line { key, create_revision, mod_revision, version, value, lease, line, lines };
    serde_json::to_string(&line).expect("every field has a JSON form")
}

/// A line has no place if an earlier release has written it, or a filter has dropped that.
pub fn decode(text: &str) -> anyhow::Result<(KeyValue, Option<Place>)> {
    let Line { key, create_revision, mod_revision, version, value, lease, line, lines } =
        serde_json::from_str(text)?;
    let bytes = |text, what| {
        STANDARD.decode(text).map_err(|_| anyhow::anyhow!("its {what} is not in base64"))
    };
    let (key, value) = (bytes(key, "key")?.into(), bytes(value, "value")?.into());
    let row = KeyValue { key, create_revision, mod_revision, version, value, lease };
    anyhow::ensure!(!row.key.is_empty(), "its key is empty");
    Ok((row, (1..=lines).contains(&line).then_some(Place { line, lines })))
}
