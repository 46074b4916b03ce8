//! Reads all the keys of etcd or of a cluster, in order and at one revision.

use anyhow::Context;
use bytes::Bytes;
use tidemark_etcd::pb::{KeyValue, RangeRequest};
use tidemark_etcd::{CallError, Client, Code};

/// A page is asked for by its number of keys, which is adjusted to give about this many bytes.
const PAGE_BYTES: usize = 16 << 20;
/// etcd counts all remaining keys for each page, so small pages would take quadratic time.
const PAGE_KEYS_MAX: usize = 32_768;
const FIRST_PAGE_KEYS: usize = 16;
/// As a key, this is the first. As the end of a range, it means that there is no end.
pub const ZERO: Bytes = Bytes::from_static(b"\0");

pub struct Glance {
    pub revision: i64,
    pub is_empty: bool,
}

pub async fn glance(client: &Client) -> Result<Glance, CallError> {
    let page = client.range(&RangeRequest { keys_only: true, ..first_page(1) }).await?;
    Ok(Glance { revision: page.header.unwrap_or_default().revision, is_empty: page.kvs.is_empty() })
}

fn first_page(keys: usize) -> RangeRequest {
    RangeRequest { key: ZERO, range_end: ZERO, limit: limit(keys), ..Default::default() }
}

fn limit(keys: usize) -> i64 {
    (keys.clamp(1, PAGE_KEYS_MAX) as u64).cast_signed()
}

/// Where large values follow small ones, a page may be too large to send, to receive, or to arrive in time.
fn may_be_too_large(error: &CallError) -> bool {
    match error {
        CallError::Status(status) => status.code == Code::ResourceExhausted,
        CallError::NoAnswer(_) => true,
        CallError::NotSent(_) => false,
    }
}

pub struct Keys<'a> {
    client: &'a Client,
    page: std::vec::IntoIter<KeyValue>,
    next_page: Option<RangeRequest>,
}

impl<'a> Keys<'a> {
    pub fn of(client: &'a Client) -> Self {
        Self { client, page: Vec::new().into_iter(), next_page: Some(first_page(FIRST_PAGE_KEYS)) }
    }

    pub async fn next(&mut self) -> anyhow::Result<Option<KeyValue>> {
        while self.page.len() == 0
            && let Some(request) = self.next_page.take()
        {
            let address = self.client.address();
            self.read(request).await.with_context(|| format!("cannot read from {address}"))?;
        }
        Ok(self.page.next())
    }

    async fn read(&mut self, mut request: RangeRequest) -> anyhow::Result<()> {
        let page = match self.client.range(&request).await {
            Err(error) if may_be_too_large(&error) && request.limit > 1 => {
                self.next_page = Some(RangeRequest { limit: 1, ..request });
                return Ok(());
            }
            answer => answer?,
        };
        if page.more {
            let last =
                page.kvs.last().context("it says that there are more keys, and gives none")?;
            let (keys, bytes) =
                (page.kvs.len(), page.kvs.iter().map(super::bytes_of).sum::<usize>());
            request.key = [&last.key[..], b"\0"].concat().into();
            request.limit = limit((PAGE_BYTES * keys / bytes).min(4 * keys));
            if request.revision == 0 {
                request.revision = page.header.unwrap_or_default().revision;
            }
            self.next_page = Some(request);
        }
        self.page = page.kvs.into_iter();
        Ok(())
    }
}
