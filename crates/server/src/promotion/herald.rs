//! What a member does in the background because of a promotion.

use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tidemark_core::archive::Claim;
use tokio::time::sleep;

use super::desk::time_of_day;
use super::record::Record;
use crate::mailbox::Mailbox;
use crate::observe::shared_status::SharedStatus;
use crate::peer::Handshake;

/// A node that starts needs an election timeout to get a leader, and should be told before then.
const CALL_INTERVAL: Duration = Duration::from_millis(200);
/// The old addresses are called for so long after the promotion. By then they may be somebody else's.
const CALLING_MAX: Duration = Duration::from_hours(30 * 24);
/// For so long an old member goes on telling the others of the last entry.
const FAREWELL: Duration = Duration::from_secs(2);

/// Keeps telling whoever answers at the old members' addresses that this cluster has replaced theirs, once it has served.
///
/// A region is lost, and its standbys are forced. The region's power returns, and its nodes start by themselves. They dial only
/// each other, so without an archive nothing else would keep them from selling the same slots.
pub(crate) async fn call_old_members(
    record: Record,
    handshake: Handshake,
    status: Arc<SharedStatus>,
) {
    let Some(successor) = record.candidacy.begun().map(|it| &it.successor) else { return };
    while !status.is_ready() {
        status.renewed().await;
    }
    let claim = || {
        let age = Duration::from_micros(time_of_day().saturating_sub(successor.ballot));
        let membership =
            Some(status.membership()).filter(|it| it.successor().is_none() && age < CALLING_MAX)?;
        Claim::of(&membership).filter(|it| it.cluster_id == successor.cluster_id)
    };
    let call = async |address: &String| {
        while let Some(claim) = claim() {
            handshake.announce(address, &claim).await;
            sleep(CALL_INTERVAL).await;
        }
    };
    join_all(record.old_members.iter().map(call)).await;
}

/// Restarts a member that has a standby's command line, once its cluster has handed over. So a region that has been left follows again.
pub(crate) async fn return_to_following(status: Arc<SharedStatus>, restart: Mailbox<()>) {
    while !status.has_handed_over() {
        sleep(FAREWELL / 8).await;
    }
    sleep(FAREWELL).await;
    restart.post(());
}
