//! A client that gets the most out of PostgreSQL.
//!
//! Each key belongs to one of 16 connections, which commits all the writes that wait for it in one
//! statement. So a hot key never waits for a row lock. Reads have connections of their own, and do
//! not wait behind a commit.

use std::hash::{BuildHasher, RandomState};
use std::net::SocketAddr;

use anyhow::Result;
use bytes::Bytes;
use tidemark_bench::{Answer, Backend, Call, Operation};
use tidemark_etcd::{CallError, pb};
use tokio::sync::{mpsc, oneshot};
use tokio_postgres::{Client, Config, NoTls, Row, Statement};

pub(super) const USER: &str = "postgres";
const CONNECTIONS: usize = 16;
const BATCH_WRITES_MAX: usize = 512;

// Every statement returns rows of a revision and the columns of `ledger`, which may be null.
const WRITE: &str = include_str!("write.sql");
const GET: &str = "SELECT last_value, ledger.* FROM revisions LEFT JOIN ledger ON key = $1";
const SCAN: &str = "SELECT last_value, found.* FROM revisions LEFT JOIN \
    (SELECT * FROM ledger WHERE key >= $1 AND key < $2 ORDER BY key LIMIT $3) AS found ON true \
    ORDER BY key";

pub(super) struct BatchingClient {
    writers: Vec<mpsc::UnboundedSender<Write>>,
    readers: Vec<Reader>,
    hasher: RandomState,
}

struct Write {
    key: Bytes,
    value: Bytes,
    is_claim: bool,
    released: Option<Bytes>,
    answer: oneshot::Sender<Result<Answer, CallError>>,
}

struct Reader {
    client: Client,
    get: Statement,
    scan: Statement,
}

/// Opens a connection, which the current runtime then serves.
pub(super) async fn connect(address: SocketAddr) -> Result<Client> {
    let mut config = Config::new();
    config.hostaddr(address.ip()).port(address.port()).user(USER);
    let (client, connection) = config.connect(NoTls).await?;
    tokio::spawn(connection);
    Ok(client)
}

impl BatchingClient {
    pub(super) async fn connect(primary: SocketAddr) -> Result<Self> {
        let (mut writers, mut readers) = (Vec::new(), Vec::new());
        for _ in 0..CONNECTIONS {
            let (writer, waiting) = mpsc::unbounded_channel();
            let client = connect(primary).await?;
            let statement = client.prepare(WRITE).await?;
            tokio::spawn(commit_batches(client, statement, waiting));
            writers.push(writer);

            let client = connect(primary).await?;
            let (get, scan) = (client.prepare(GET).await?, client.prepare(SCAN).await?);
            readers.push(Reader { client, get, scan });
        }
        Ok(Self { writers, readers, hasher: RandomState::new() })
    }

    async fn write(
        &self,
        key: Bytes,
        value: Bytes,
        is_claim: bool,
        released: Option<Bytes>,
    ) -> Result<Answer, CallError> {
        let writer = &self.writers[self.hasher.hash_one(&key) as usize % CONNECTIONS];
        let (answer, answered) = oneshot::channel();
        writer.send(Write { key, value, is_claim, released, answer }).map_err(no_answer)?;
        answered.await.map_err(no_answer)?
    }

    fn any_reader(&self) -> &Reader {
        &self.readers[fastrand::usize(..CONNECTIONS)]
    }
}

impl Backend for BatchingClient {
    fn call(&self, operation: Operation) -> Call<'_> {
        match operation {
            Operation::Claim { key, value, released, sale: None } => {
                Box::pin(self.write(key, value, true, released))
            }
            Operation::Put { key, value } => Box::pin(self.write(key, value, false, None)),
            Operation::Claim { .. } | Operation::PutMany(_) | Operation::Delete(_) => {
                Box::pin(async {
                    Err(CallError::NotSent(
                        "this client lacks sales, --txn-keys and deletes".into(),
                    ))
                })
            }
            Operation::Get(key) => Box::pin(async move {
                let Reader { client, get, .. } = self.any_reader();
                Ok(read_answer(&client.query(get, &[&&*key]).await.map_err(no_answer)?))
            }),
            Operation::Scan { keys, limit } => Box::pin(async move {
                let Reader { client, scan, .. } = self.any_reader();
                let rows = client.query(scan, &[&&*keys.start, &&*keys.end, &limit]).await;
                Ok(read_answer(&rows.map_err(no_answer)?))
            }),
        }
    }
}

async fn commit_batches(
    client: Client,
    statement: Statement,
    mut waiting: mpsc::UnboundedReceiver<Write>,
) {
    let mut batch = Vec::new();
    while waiting.recv_many(&mut batch, BATCH_WRITES_MAX).await > 0 {
        // A write whose time is up would only lengthen the backlog.
        batch.retain(|write| !write.answer.is_closed());
        let keys: Vec<_> = batch.iter().map(|write| &*write.key).collect();
        let values: Vec<_> = batch.iter().map(|write| &*write.value).collect();
        let are_claims: Vec<_> = batch.iter().map(|write| write.is_claim).collect();
        let released: Vec<_> = batch.iter().map(|write| write.released.as_deref()).collect();
        let rows = client.query(&statement, &[&keys, &values, &are_claims, &released]).await;
        let rows = rows.map_err(no_answer);
        for (place, write) in batch.drain(..).enumerate() {
            let answer = rows.as_ref().map(|rows| write_answer(&rows[place]));
            let _ = write.answer.send(answer.map_err(Clone::clone));
        }
    }
}

fn write_answer(row: &Row) -> Answer {
    Answer { header: header(row), found: pair(row).map(|holder| vec![holder]) }
}

fn read_answer(rows: &[Row]) -> Answer {
    Answer { header: header(&rows[0]), found: Some(rows.iter().filter_map(pair).collect()) }
}

fn header(row: &Row) -> pb::ResponseHeader {
    pb::ResponseHeader { revision: row.get(0), ..Default::default() }
}

fn pair(row: &Row) -> Option<pb::KeyValue> {
    Some(pb::KeyValue {
        key: Bytes::copy_from_slice(row.get::<_, Option<_>>(1)?),
        mod_revision: row.get(2),
        version: row.get(3),
        value: Bytes::copy_from_slice(row.get(4)),
        ..Default::default()
    })
}

fn no_answer(error: impl Into<anyhow::Error>) -> CallError {
    CallError::NoAnswer(format!("{:#}", error.into()))
}
