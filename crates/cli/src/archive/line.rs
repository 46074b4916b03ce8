//! One key as a line of JSON, which `export` writes and `put-back` reads.
//!
//! It has the form in which `etcdctl get -w json` shows a key, so the key and the value are in base64.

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
}

pub fn encode(row: &KeyValue) -> String {
    let KeyValue { ref key, create_revision, mod_revision, version, ref value, lease } = *row;
    let (key, value) = (STANDARD.encode(key), STANDARD.encode(value));
    let line = Line { key, create_revision, mod_revision, version, value, lease };
    serde_json::to_string(&line).expect("every field has a JSON form")
}

pub fn decode(text: &str) -> anyhow::Result<KeyValue> {
    let Line { key, create_revision, mod_revision, version, value, lease } =
        serde_json::from_str(text)?;
    let bytes = |text, what| {
        STANDARD.decode(text).map_err(|_| anyhow::anyhow!("its {what} is not in base64"))
    };
    let (key, value) = (bytes(key, "key")?.into(), bytes(value, "value")?.into());
    let row = KeyValue { key, create_revision, mod_revision, version, value, lease };
    anyhow::ensure!(!row.key.is_empty(), "its key is empty");
    Ok(row)
}
