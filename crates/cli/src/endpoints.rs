//! The flags with which a tool reaches a running cluster. They are spelt as etcdctl's are.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use anyhow::ensure;
use tidemark_core::status::Status;
use tidemark_etcd::{CallError, Client, Login, Tls};
use tidemark_server::api::own;
use tidemark_server::config::Url;

#[derive(clap::Args, Clone)]
#[group(id = "cluster")]
pub struct Endpoints {
    /// The nodes' client addresses
    #[arg(
        long = "endpoints",
        env = "TIDEMARK_ENDPOINTS",
        value_name = "A,B,...",
        value_delimiter = ','
    )]
    #[arg(default_value = "127.0.0.1:2379")]
    addresses: Vec<String>,
    // Off by default, as the nodes' TLS is. It protects this connection. Neither that gain nor its
    // cost was measured. Turn it on if the nodes have --cert-file, and add --cert if they have
    // --client-ca-file. See journal/bugs/any-application-could-remove-members.md.
    /// Use TLS, and trust this authority
    #[arg(long, env = "TIDEMARK_CACERT", value_name = "FILE")]
    cacert: Option<PathBuf>,
    /// The certificate to show, if the nodes require one
    #[arg(long, env = "TIDEMARK_CERT", value_name = "FILE", requires_all = ["cacert", "key"])]
    cert: Option<PathBuf>,
    /// The key of --cert
    #[arg(long, env = "TIDEMARK_KEY", value_name = "FILE", requires = "cert")]
    key: Option<PathBuf>,
    /// The user to log in as, if the cluster has users on
    #[arg(long, env = "TIDEMARK_USER", hide_env_values = true, value_name = "NAME:PASSWORD")]
    user: Option<Login>,
}

impl Endpoints {
    /// A client for each, in the order given. None is connected yet.
    pub fn clients(&self) -> anyhow::Result<Vec<Client>> {
        self.addresses.iter().map(|endpoint| self.client(endpoint)).collect()
    }

    /// A client for any address, with these TLS settings and this user.
    pub fn client(&self, endpoint: &str) -> anyhow::Result<Client> {
        let identity = self.cert.as_deref().zip(self.key.as_deref());
        let tls = self.cacert.as_ref().map(|ca| Tls::from_pem_files(ca, identity)).transpose()?;
        let Url { address, is_https } = endpoint.parse().map_err(anyhow::Error::msg)?;
        ensure!(tls.is_some() || !is_https, "{endpoint} needs --cacert");
        Ok(Client::with_tls(&address.to_string(), tls).with_login(self.user.clone()))
    }
}

/// Refuses nodes that hold different ledgers. A seed has one of its own, and an empty disk has none.
///
/// A nightly job still lists a machine that now runs a rehearsal. Its revisions are far ahead of production's, so
/// any choice of the best node would fall on it. Only the operator knows which ledger is meant.
pub fn ensure_one_ledger<'a>(
    nodes: impl IntoIterator<Item = (&'a Client, &'a Status)>,
) -> anyhow::Result<()> {
    let mut ledgers = BTreeMap::<_, BTreeSet<_>>::new();
    for (client, status) in nodes {
        let ledger = match status.cluster_id {
            0 if status.seed => format!("the seed of process {}", status.process),
            0 => continue,
            id => format!("cluster {id:x}"),
        };
        ledgers.entry(ledger).or_default().insert(client.address());
    }
    let describe = |(ledger, at)| format!("{ledger} at {}", Vec::from_iter(at).join(", "));
    let ledgers: Vec<_> = ledgers.into_iter().map(describe).collect();
    ensure!(
        ledgers.len() <= 1,
        "nothing has been done: these nodes do not all belong to one cluster. There is {}. Give only \
         one cluster's addresses in --endpoints",
        ledgers.join(", and ")
    );
    Ok(())
}

/// Asks every node at once, so that a silent one costs one timeout and the answers are comparable.
pub async fn statuses(clients: &[Client]) -> Vec<Result<Status, String>> {
    let asked: Vec<_> =
        clients.iter().cloned().map(|client| tokio::spawn(status(client))).collect();
    let mut answers = Vec::new();
    for answer in asked {
        answers.push(answer.await.unwrap_or_else(|panic| Err(panic.to_string())));
    }
    answers
}

pub async fn status(client: Client) -> Result<Status, String> {
    // A status is public, and is needed most when a login could not be checked.
    let client = client.with_login(None).with_timeout(std::time::Duration::from_secs(2));
    let reply = async {
        client.connect().await?;
        client.call::<own::StatusReply>(own::STATUS, &own::Empty {}).await
    };
    match reply.await {
        Ok(reply) => serde_json::from_slice(&reply.json).map_err(|why| why.to_string()),
        Err(CallError::NotSent(why) | CallError::NoAnswer(why)) => Err(why),
        Err(CallError::Status(why)) => Err(format!("it is not a Tidemark node: {why}")),
    }
}
