//! Has the leader call the address of each vacant seat. The node there may know of no present member, and
//! takes the leader's hello as an [invitation](tidemark_replica::Invitation).

use std::time::Duration;

use futures_util::future::join_all;

use super::{Handshake, Purpose};

const PAUSE: Duration = Duration::from_secs(1);

pub(super) async fn send(handshake: Handshake) {
    loop {
        tokio::time::sleep(PAUSE).await;
        let roster = handshake.roster.borrow().clone();
        // A vacant seat has no name yet. No other node has ours, so each call ends after the hellos.
        let call = async |address: &String| {
            drop(handshake.dial(&handshake.name, address, Purpose::Lifeline, &mut None).await);
        };
        if !roster.former_seats.is_empty() {
            join_all(roster.to_invite.iter().map(call)).await;
        }
    }
}
