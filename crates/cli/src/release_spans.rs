//! `tidemark release-spans`: the operator says that what a seed could not know, its [`Quarantine`], may be served again.

use anyhow::{Context, Result, ensure};
use tidemark_kv::{Quarantine, ReleaseSpans};
use tidemark_server::api::own::RELEASE_SPANS;
use tidemark_task::outln;

use crate::endpoints::{Endpoints, ensure_one_ledger, statuses};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    endpoints: Endpoints,
    /// Serve all of it as it now is. Without this, it is only listed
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
        let (client, _) = nodes
            .find(|(_, it)| it.ready)
            .context("no node at --endpoints is ready: see `tidemark status`")?;
        let request = ReleaseSpans { is_confirmed: args.confirm };
        let quarantine: Quarantine = client.call(RELEASE_SPANS, &request).await?;
        quarantine.spans().for_each(|span| outln!("- {span}"));
        quarantine.listed_leases().iter().for_each(|id| outln!("- lease {id:016x}"));
        ensure!(
            args.confirm || quarantine.is_empty(),
            "nothing has been changed. The cluster refuses {quarantine}. Check that against your own \
             records: put those keys and grant those leases again, and repeat any recent change of users or standbys. \
             Then run this with --confirm"
        );
        outln!("No span of keys, no lease and no user is refused now.");
        Ok(())
    })
}
