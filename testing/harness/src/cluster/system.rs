//! What a node is: which program, in which tier, with which command line.

use std::fmt;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};

/// The server under test.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum System {
    /// `tidemark serve`.
    Tidemark,
    /// The `etcd` on the path.
    Etcd,
}

/// When a node acknowledges an entry. etcd has only the first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Tier {
    /// Once it is durable.
    Strict,
    /// Once it is written.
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

impl fmt::Display for Tier {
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
pub struct Seat {
    /// `n1`, `n2`, and so on.
    pub name: String,
    /// `HOST:PORT` for etcd clients.
    pub client: String,
    /// `HOST:PORT` for peers.
    pub peer: String,
    /// `HOST:PORT` for `/status`, `/readyz` and `/metrics`.
    pub http: String,
    /// The address at which this node dials each member, itself included.
    pub members: Vec<String>,
    /// The data directory.
    pub data_dir: PathBuf,
    /// Stands for `/run`: a kill keeps it, a power cut empties it.
    pub runtime_dir: PathBuf,
    /// Where the node's output is appended, across restarts.
    pub log_path: PathBuf,
}

/// The name of the node with this number, counted from zero.
pub fn node_name(node: usize) -> String {
    format!("n{}", node + 1)
}

impl Seat {
    /// The arguments that serve for a first start, a restart and a start on a wiped disk alike.
    pub fn arguments(&self, system: System, tier: Tier) -> Vec<String> {
        let members = |scheme: &str| {
            let named = self.members.iter().enumerate();
            let named = named.map(|(node, at)| format!("{}={scheme}{at}", node_name(node)));
            named.collect::<Vec<_>>().join(",")
        };
        let mut arguments = Vec::new();
        let mut flags =
            vec![("name", self.name.clone()), ("data-dir", self.data_dir.display().to_string())];
        match system {
            System::Tidemark => {
                arguments.push("serve".to_owned());
                flags.extend([
                    ("runtime-dir", self.runtime_dir.display().to_string()),
                    ("listen-client", self.client.clone()),
                    ("listen-peer", self.peer.clone()),
                    ("listen-http", self.http.clone()),
                    ("initial-cluster", members("")),
                    ("durability", tier.to_string()),
                ]);
            }
            System::Etcd => {
                let own = (0..self.members.len()).find(|&node| node_name(node) == self.name);
                let advertised = own.map_or(&self.peer, |node| &self.members[node]);
                flags.extend([
                    ("listen-client-urls", format!("http://{}", self.client)),
                    ("advertise-client-urls", format!("http://{}", self.client)),
                    ("listen-peer-urls", format!("http://{}", self.peer)),
                    ("initial-advertise-peer-urls", format!("http://{advertised}")),
                    ("listen-metrics-urls", format!("http://{}", self.http)),
                    ("initial-cluster", members("http://")),
                    ("quota-backend-bytes", (8_u64 << 30).to_string()),
                    ("pre-vote", "true".to_owned()),
                ]);
            }
        }
        arguments.extend(flags.into_iter().map(|(flag, value)| format!("--{flag}={value}")));
        arguments
    }
}
