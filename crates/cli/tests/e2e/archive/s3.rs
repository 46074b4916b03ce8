//! A real S3 server on loopback, and a proxy before it that fails, delays and repeats requests.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tempfile::TempDir;
use tidemark_cluster::{PortRange, Process, command_that_dies_with_parent};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

use crate::program::{command, eventually, note_not_run, run};

pub const BUCKET: &str = "s3://ledger";
const KEY: &str = "made-up-key";
const SECRET: &str = "made-up-secret";

/// The variables that lead to the server at `address`. With keys, a client never asks a metadata service.
pub fn variables(address: &str) -> Vec<(&'static str, String)> {
    let url = format!("http://{address}");
    let keys =
        [("AWS_ACCESS_KEY_ID", KEY), ("AWS_SECRET_ACCESS_KEY", SECRET), ("NO_PROXY", "127.0.0.1")];
    let keys = keys.map(|(name, value)| (name, value.to_owned()));
    [("AWS_ENDPOINT_URL", url.clone()), ("AWS_ENDPOINT_URL_S3", url)]
        .into_iter()
        .chain(keys)
        .collect()
}

/// `weed server`, with an empty bucket.
pub struct Server {
    pub address: String,
    _process: Process,
    _dir: TempDir,
    _ports: PortRange,
}

impl Server {
    pub async fn start() -> Option<Self> {
        let variable = |name| std::env::var_os(name).map(PathBuf::from);
        let cache = variable("XDG_CACHE_HOME").or_else(|| Some(variable("HOME")?.join(".cache")));
        let path = std::env::var_os("PATH").unwrap_or_default();
        let folders =
            std::env::split_paths(&path).chain(cache.map(|it| it.join("tidemark/seaweedfs/bin")));
        let Some(weed) = folders.map(|it| it.join("weed")).find(|it| it.exists()) else {
            note_not_run("the archive in S3, which needs SeaweedFS: see scripts/setup");
            return None;
        };
        let (dir, ports) = (tempfile::tempdir().unwrap(), PortRange::claim().unwrap());
        let mut server = command_that_dies_with_parent(weed.to_str().unwrap());
        let (root, fixed) = (
            dir.path().display(),
            "server -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false -master.peers=none -s3 -s3.iam=false \
             -s3.port.iceberg=0 -master.volumeSizeLimitMB=64 -volume.max=100 -volume.minFreeSpace=0",
        );
        server.args(fixed.split_whitespace()).current_dir(dir.path());
        server.args([
            format!("-dir={root}"),
            format!("-filer.localSocket={root}/filer"),
            format!("-s3.localSocket={root}/s3"),
        ]);
        for (port, part) in (ports.base..).step_by(2).zip(["s3", "master", "volume", "filer"]) {
            server
                .args([format!("-{part}.port={port}"), format!("-{part}.port.grpc={}", port + 1)]);
        }
        let address = format!("127.0.0.1:{}", ports.base);
        server.envs(variables(&address));
        let process = Process::spawn(server, &dir.path().join("messages")).unwrap();
        let put = async |path: &str| {
            let signed = format!(
                "-fsS --noproxy * --aws-sigv4 aws:amz:us-east-1:s3 -u {KEY}:{SECRET} -H x-amz-content-sha256:UNSIGNED-PAYLOAD"
            );
            run(&mut command("curl", &format!("{signed} -X PUT http://{address}/{path}")), "").await
        };
        eventually("a bucket", async || put("ledger").await).await;
        eventually("a volume", async || put("ledger/ready --data-binary yes").await).await;
        Some(Self { address, _process: process, _dir: dir, _ports: ports })
    }
}

/// What a proxy does to the requests.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Weather {
    Fine,
    /// A quarter are refused, dropped, delayed, repeated later, or lose all or half of their reply.
    Stormy,
    /// None is answered.
    Silent,
    /// A create of an object that exists is said to have succeeded.
    IgnoresConditions,
}

pub struct Proxy {
    pub address: String,
    weather: Arc<Mutex<Weather>>,
    /// The requests that could have changed the bucket, and those that it has harmed.
    counts: Arc<[AtomicU64; 2]>,
    task: JoinHandle<()>,
}

impl Proxy {
    pub async fn before(server: &Server) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (address, server) =
            (listener.local_addr().unwrap().to_string(), server.address.clone());
        let (weather, counts) =
            (Arc::new(Mutex::new(Weather::Fine)), Arc::<[AtomicU64; 2]>::default());
        let shared = (weather.clone(), counts.clone());
        let task = tokio::spawn(async move {
            let mut rng = fastrand::Rng::with_seed(1);
            while let Ok((client, _)) = listener.accept().await {
                let weather = *shared.0.lock().unwrap();
                tokio::spawn(relay(
                    client,
                    server.clone(),
                    weather,
                    rng.u8(..24),
                    shared.1.clone(),
                ));
            }
        });
        Self { address, weather, counts, task }
    }

    pub fn set(&self, weather: Weather) {
        *self.weather.lock().unwrap() = weather;
    }

    pub fn writes(&self) -> u64 {
        self.counts[0].load(Relaxed)
    }

    pub fn harmed(&self) -> u64 {
        self.counts[1].load(Relaxed)
    }
}

impl Drop for Proxy {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// A head and its body. After a refusal, the server takes many seconds to close its connection.
async fn read_message(from: &mut BufReader<TcpStream>) -> std::io::Result<(String, Vec<u8>)> {
    let (mut head, mut body) = (String::new(), Vec::new());
    while !head.ends_with("\r\n\r\n") && from.read_line(&mut head).await? > 0 {}
    let lower = head.to_ascii_lowercase();
    let length = lower.lines().find_map(|it| it.strip_prefix("content-length: ")?.parse().ok());
    let unsized_bytes = if lower.contains("transfer-encoding: chunked") { u64::MAX } else { 0 };
    from.take(length.unwrap_or(unsized_bytes)).read_to_end(&mut body).await?;
    Ok((head, body))
}

/// Each connection carries one request.
async fn relay(
    client: TcpStream,
    server: String,
    weather: Weather,
    lot: u8,
    counts: Arc<[AtomicU64; 2]>,
) -> std::io::Result<()> {
    let mut client = BufReader::new(client);
    let (head, body) = read_message(&mut client).await?;
    let request =
        [head.replacen("\r\n", "\r\nconnection: close\r\n", 1).into_bytes(), body].concat();
    let forward = async || {
        let mut socket = BufReader::new(TcpStream::connect(&server).await?);
        socket.write_all(&request).await?;
        let (head, body) = read_message(&mut socket).await?;
        Ok::<_, std::io::Error>([head.into_bytes(), body].concat())
    };
    let empty = |status: &str| {
        format!(
            "HTTP/1.1 {status}\r\netag: \"0\"\r\ncontent-length: 0\r\nconnection: close\r\n\r\n"
        )
    };
    let pause = || tokio::time::sleep(Duration::from_millis(1500));
    let harm = Some(lot).filter(|it| weather == Weather::Stormy && *it < 6);
    counts[0].fetch_add(u64::from(!head.starts_with("GET")), Relaxed);
    counts[1].fetch_add(u64::from(harm.is_some()), Relaxed);
    match harm {
        _ if weather == Weather::Silent => {
            pause().await;
            return Ok(());
        }
        Some(0) => return client.write_all(empty("503 Slow Down").as_bytes()).await,
        Some(1) => return Ok(()),
        Some(2) => pause().await,
        _ => {}
    }
    let mut reply = forward().await?;
    match harm {
        Some(3) => reply.clear(),
        Some(4) => reply.truncate(reply.len() * 9 / 10),
        _ if weather == Weather::IgnoresConditions && reply.starts_with(b"HTTP/1.1 412") => {
            reply = empty("200 OK").into();
        }
        _ => {}
    }
    client.write_all(&reply).await?;
    drop(client);
    if harm == Some(5) {
        pause().await;
        forward().await?;
    }
    Ok(())
}
