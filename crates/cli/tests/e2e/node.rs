//! One `tidemark serve`.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus};

use rustix::process::{Pid, Signal, kill_process};
use tidemark_core::status::Status;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::program::{TIDEMARK, eventually};

/// Small files and few threads, and no election just because the machine is busy.
const SMALL: &str =
    "--segment-size 4MiB --log-retain 16MiB --memory-limit 128MiB --election-timeout 1s";

pub struct Node {
    pub name: String,
    pub client: String,
    pub peer: String,
    pub http: String,
    pub data_dir: PathBuf,
    /// Added to its command line, where a later flag overrides an earlier one.
    pub flags: String,
    process: Option<Child>,
}

impl Node {
    pub fn new(name: &str, dir: &Path, host: &str, port: u16) -> Self {
        let [client, peer, http] = [0, 1, 2].map(|offset| format!("{host}:{}", port + offset));
        let (name, data_dir) = (name.to_owned(), dir.join(name));
        Self { name, client, peer, http, data_dir, flags: String::new(), process: None }
    }

    pub fn arguments(&self) -> String {
        let Self { name, client, peer, http, flags, .. } = self;
        let dir = self.data_dir.display();
        format!(
            "serve --die-with-parent --name {name} --data-dir {dir} --runtime-dir {dir}.run \
             --listen-client {client} --listen-peer {peer} --listen-http {http} {SMALL} {flags}"
        )
    }

    pub fn start(&mut self) {
        assert!(self.process.is_none(), "{} is running", self.name);
        let path = self.data_dir.with_extension("log");
        let messages = fs::OpenOptions::new().create(true).append(true).open(path).unwrap();
        let mut command = Command::new(TIDEMARK);
        command.args(self.arguments().split_whitespace()).stderr(messages);
        self.process = Some(command.spawn().unwrap());
    }

    pub fn is_started(&self) -> bool {
        self.process.is_some()
    }

    pub fn pid(&self) -> u32 {
        self.process.as_ref().unwrap().id()
    }

    pub fn signal(&self, signal: Signal) {
        kill_process(Pid::from_child(self.process.as_ref().unwrap()), signal).unwrap();
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().unwrap();
            process.wait().unwrap();
        }
    }

    /// Sends SIGTERM, and expects a clean end.
    pub async fn stop(&mut self) {
        self.signal(Signal::TERM);
        assert!(self.exit().await.success(), "{}", self.messages());
    }

    pub async fn exit(&mut self) -> ExitStatus {
        let process = self.process.as_mut().unwrap();
        let status =
            eventually("its end", async || process.try_wait().unwrap().ok_or("alive")).await;
        self.process = None;
        status
    }

    /// Leaves it as a new machine would be.
    pub fn wipe(&self) {
        fs::remove_dir_all(&self.data_dir).unwrap();
        fs::remove_dir_all(self.data_dir.with_extension("run")).unwrap();
    }

    /// All that it has logged, across restarts.
    pub fn messages(&self) -> String {
        fs::read_to_string(self.data_dir.with_extension("log")).unwrap_or_default()
    }

    pub async fn await_message(&self, words: &str) {
        let logged =
            async || Some(self.messages()).filter(|it| !it.contains(words)).map_or(Ok(()), Err);
        eventually(&format!("{} to log `{words}`", self.name), logged).await;
    }

    /// The code and the body of an HTTP response.
    pub async fn get(&self, path: &str) -> std::io::Result<(u16, String)> {
        let mut socket = TcpStream::connect(&self.http).await?;
        socket.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).await?;
        let mut response = String::new();
        socket.read_to_string(&mut response).await?;
        let (head, body) =
            response.split_once("\r\n\r\n").ok_or(std::io::ErrorKind::InvalidData)?;
        Ok((head[9..12].parse().unwrap(), body.to_owned()))
    }

    pub async fn try_status(&self) -> std::io::Result<Status> {
        Ok(serde_json::from_str(&self.get("/status").await?.1)?)
    }

    pub async fn await_status(&self, what: &str, wanted: impl Fn(&Status) -> bool) -> Status {
        eventually(&format!("{}: {what}", self.name), async || match self.try_status().await {
            Ok(status) if wanted(&status) => Ok(status),
            other => Err(other),
        })
        .await
    }

    pub async fn status(&self) -> Status {
        self.await_status("any status", |_| true).await
    }

    /// A client of the `etcd-client` crate.
    pub async fn connect(&self) -> etcd_client::Client {
        eventually("a connection", async || {
            etcd_client::Client::connect([&self.client], None).await
        })
        .await
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.kill();
        if std::thread::panicking() {
            let messages = self.messages();
            let lines: Vec<_> = messages.lines().collect();
            eprintln!("--- {}\n{}", self.name, lines[lines.len().saturating_sub(30)..].join("\n"));
        }
    }
}
