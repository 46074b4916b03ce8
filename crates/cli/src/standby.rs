//! `tidemark standby`: admits, removes or lists the standbys of a cluster that has TLS or users.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tidemark_kv::ChangeStandbys;
use tidemark_kv::auth::{Admitted, Standbys};
use tidemark_replica::ClusterVersion;
use tidemark_server::api::own::CHANGE_STANDBYS;
use tidemark_server::config::is_name;
use tidemark_server::net::tls::key_hash_in;
use tidemark_task::outln;

use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};

/// A busy node checks a password only when it has nothing else to do.
const TIME_MAX: Duration = Duration::from_mins(1);

#[derive(clap::Subcommand)]
pub enum Command {
    /// Admit a standby, or replace its certificates. It gets every row, so it is trusted as root is
    Add {
        /// Its --name
        name: String,
        /// Its --peer-cert-file, if peers have TLS. Give this twice while the key is being replaced
        #[arg(long, value_name = "FILE")]
        peer_cert: Vec<PathBuf>,
        /// Members of other names have that key too. Its holder can then speak as those, even after `standby remove`
        #[arg(long, requires = "peer_cert")]
        shared_key: bool,
        #[command(flatten)]
        endpoints: Endpoints,
    },
    /// Remove a standby. It gets no later write, and keeps what it has
    Remove {
        /// Its --name
        name: String,
        #[command(flatten)]
        endpoints: Endpoints,
    },
    /// List the admitted standbys, with the SHA-256 of their keys
    List(Endpoints),
}

pub fn run(command: &Command) -> Result<()> {
    match command {
        Command::Add { name, peer_cert, shared_key, endpoints } => {
            let keys_max = Admitted::KEYS_MAX;
            ensure!(peer_cert.len() <= keys_max, "give --peer-cert at most {keys_max} times");
            let keys = peer_cert.iter().map(|it| Ok(key_hash_in(it)?.to_vec().into()));
            let standby = Admitted { keys: keys.collect::<Result<_>>()?, ..named(name)? };
            change(
                endpoints,
                &ChangeStandbys {
                    standby: Some(standby),
                    is_shared: *shared_key,
                    ..Default::default()
                },
            )?;
            outln!("{name} is admitted.");
        }
        Command::Remove { name, endpoints } => {
            let removal = ChangeStandbys {
                standby: Some(named(name)?),
                is_removal: true,
                ..Default::default()
            };
            let was_admitted = change(endpoints, &removal)?.get(name).is_some();
            ensure!(was_admitted, "{name} was not admitted: see `tidemark standby list`");
            outln!(
                "{name} is removed. That has an effect only while the cluster has TLS or users."
            );
        }
        Command::List(endpoints) => {
            for Admitted { name, keys } in change(endpoints, &ChangeStandbys::default())?.list {
                let hex = |key: &[u8]| key.iter().map(|it| format!("{it:02x}")).collect::<Vec<_>>();
                let keys = keys.iter().map(|key| hex(key).concat());
                outln!("{}", std::iter::once(name).chain(keys).collect::<Vec<_>>().join(" "));
            }
        }
    }
    Ok(())
}

fn named(name: &str) -> Result<Admitted> {
    let bytes_max = Admitted::NAME_BYTES_MAX;
    ensure!(
        is_name(name) && name.len() <= bytes_max,
        "a name has up to {bytes_max} letters, digits, `-`, `_` or `.`"
    );
    Ok(Admitted { name: name.to_owned(), keys: Vec::new() })
}

/// Returns the list as it was before.
fn change(endpoints: &Endpoints, request: &ChangeStandbys) -> Result<Standbys> {
    let clients = endpoints.clients()?;
    crate::block_on(async {
        let answers = statuses(&clients).await;
        let mut nodes = (clients.iter().zip(&answers))
            .filter_map(|(client, status)| Some((client, status.as_ref().ok()?)));
        ensure_one_ledger(nodes.clone())?;
        let (client, status) = nodes
            .find(|(_, it)| it.ready)
            .context("no node at --endpoints is ready: see `tidemark status`")?;
        ensure!(
            status.cluster_version >= ClusterVersion::THIRD.0,
            "this cluster has no standbys until `tidemark upgrade finish`"
        );
        Ok(client.with_timeout(TIME_MAX).call(CHANGE_STANDBYS, request).await?)
    })
}
