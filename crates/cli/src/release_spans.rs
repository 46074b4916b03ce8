//! `tidemark release-spans`: the operator says that the keys which a rescue could not read may be served again.

use anyhow::{Context, Result, ensure};
use tidemark_kv::{MissingSpans, ReleaseSpans};
use tidemark_replica::ClusterVersion;
use tidemark_server::api::own::RELEASE_SPANS;
use tidemark_task::outln;

use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// Serve all of them as they now are. Without this, they are only listed
    #[arg(long)]
    confirm: bool,
}

pub fn run(args: &Args) -> Result<()> {
    let clients = args.endpoints.clients()?;
    crate::block_on(async {
        let answers = statuses(&clients).await;
        let mut nodes = (clients.iter().zip(&answers))
            .filter_map(|(client, status)| Some((client, status.as_ref().ok()?)));
        ensure_one_ledger(nodes.clone())?;
        let (client, status) = nodes
            .find(|(_, it)| it.ready)
            .context("no node at --endpoints is ready: see `tidemark status`")?;
        let spans = if status.cluster_version < ClusterVersion::SECOND.0 {
            MissingSpans::default()
        } else {
            client.call(RELEASE_SPANS, &ReleaseSpans { is_confirmed: args.confirm }).await?
        };
        for span in spans.iter() {
            outln!("- {span}");
        }
        ensure!(
            args.confirm || spans.iter().len() == 0,
            "nothing has been changed. A slot in these spans that was sold may look free. Once you have \
             entered their keys again, run this with --confirm"
        );
        outln!("No span of keys is refused now.");
        Ok(())
    })
}
