//! One node's program, addresses and paths, and the command line that they make.

use std::fmt;
use std::path::{Path, PathBuf};
use std::process::Command;

use serde::{Deserialize, Serialize};

use crate::command_that_dies_with_parent;

/// The server under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum System {
    /// `tidemark serve`.
    Tidemark,
    /// The `etcd` on the path.
    Etcd,
}

/// The durability mode, which says when a node acknowledges an entry. etcd is always strict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// Once the entry has been synced to disk.
    Strict,
    /// Once the entry has been written to the operating system's cache.
    Relaxed,
}

impl fmt::Display for System {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Tidemark => "tidemark",
            Self::Etcd => "etcd",
        })
    }
}

impl fmt::Display for Mode {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Strict => "strict",
            Self::Relaxed => "relaxed",
        })
    }
}

impl System {
    /// Where the program usually is: `tidemark` beside this binary (or one folder up, seen from
    /// a test's), and `etcd` on the path.
    pub fn binary(self) -> PathBuf {
        let name = self.to_string();
        let beside = std::env::current_exe().ok().filter(|_| self == Self::Tidemark);
        beside
            .and_then(|exe| {
                exe.ancestors().skip(1).take(2).map(|dir| dir.join(&name)).find(|p| p.is_file())
            })
            .unwrap_or_else(|| name.into())
    }
}

/// Where one node listens and keeps its files.
#[derive(Clone, Debug)]
pub struct NodeSpec {
    /// Its name, such as `n1`.
    pub name: String,
    /// The `HOST:PORT` at which it serves clients.
    pub client: String,
    /// The `HOST:PORT` at which it listens for its peers.
    pub peer: String,
    /// The `HOST:PORT` at which it serves `/status`, `/readyz` and `/metrics`.
    pub http: String,
    /// The address at which it dials each member, itself included, in the order of their names.
    /// If this is empty, the command line does not list the members.
    pub members: Vec<String>,
    /// Its data directory.
    pub data_dir: PathBuf,
    /// A directory that stands for `/run`: a kill keeps it, and a power cut empties it. Without
    /// one, the server chooses.
    pub runtime_dir: Option<PathBuf>,
    /// The file to which its output is appended, across restarts.
    pub log_path: PathBuf,
}

/// The name of the node with this number. Numbers begin at zero, and names at `n1`.
pub fn node_name(node: usize) -> String {
    format!("n{}", node + 1)
}

impl NodeSpec {
    /// A node on three consecutive ports, with its data in `DIR/NAME` and its output in
    /// `DIR/NAME.log`. It knows of no members yet.
    pub fn on_ports(name: &str, dir: &Path, host: &str, first_port: u16) -> Self {
        let [client, peer, http] =
            [0, 1, 2].map(|offset| format!("{host}:{}", first_port + offset));
        Self {
            name: name.to_owned(),
            client,
            peer,
            http,
            members: Vec::new(),
            data_dir: dir.join(name),
            runtime_dir: None,
            log_path: dir.join(format!("{name}.log")),
        }
    }

    /// The command that runs this node. It serves for a first start, a restart and a start on an
    /// empty disk alike. The node is killed if this process dies.
    pub fn command(&self, system: System, binary: &Path) -> Command {
        let mut command = match system {
            System::Tidemark => Command::new(binary),
            System::Etcd => command_that_dies_with_parent(binary),
        };
        command.args(self.arguments(system));
        if !self.is_on_loopback() {
            // A variable, because a build that is measured for comparison may not know the flag.
            command.env("TIDEMARK_INSECURE", "true");
        }
        command
    }

    fn is_on_loopback(&self) -> bool {
        [&self.client, &self.peer].iter().all(|address| {
            address.parse::<std::net::SocketAddr>().is_ok_and(|it| it.ip().is_loopback())
        })
    }

    /// The arguments of [`Self::command`].
    pub fn arguments(&self, system: System) -> Vec<String> {
        let mut flags =
            vec![("name", self.name.clone()), ("data-dir", self.data_dir.display().to_string())];
        let (subcommand, scheme) = match system {
            System::Tidemark => {
                flags.extend(self.tidemark_flags());
                (vec!["serve".to_owned(), "--die-with-parent".to_owned()], "")
            }
            System::Etcd => {
                flags.extend(self.etcd_flags());
                (Vec::new(), "http://")
            }
        };
        if !self.members.is_empty() {
            let member = |(node, address)| format!("{}={scheme}{address}", node_name(node));
            let members: Vec<_> = self.members.iter().enumerate().map(member).collect();
            flags.push(("initial-cluster", members.join(",")));
        }
        let flags = flags.into_iter().map(|(flag, value)| format!("--{flag}={value}"));
        subcommand.into_iter().chain(flags).collect()
    }

    fn tidemark_flags(&self) -> Vec<(&'static str, String)> {
        let mut flags = vec![
            ("listen-client", self.client.clone()),
            ("listen-peer", self.peer.clone()),
            ("listen-http", self.http.clone()),
        ];
        flags.extend(self.runtime_dir.iter().map(|dir| ("runtime-dir", dir.display().to_string())));
        flags
    }

    fn etcd_flags(&self) -> Vec<(&'static str, String)> {
        let own_number = (0..self.members.len()).find(|&node| node_name(node) == self.name);
        let advertised = own_number.map_or(&self.peer, |node| &self.members[node]);
        vec![
            ("listen-client-urls", format!("http://{}", self.client)),
            ("advertise-client-urls", format!("http://{}", self.client)),
            ("listen-peer-urls", format!("http://{}", self.peer)),
            ("initial-advertise-peer-urls", format!("http://{advertised}")),
            ("listen-metrics-urls", format!("http://{}", self.http)),
            ("quota-backend-bytes", (8_u64 << 30).to_string()),
            ("pre-vote", "true".to_owned()),
        ]
    }
}
