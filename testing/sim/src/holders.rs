//! The clients that hold slots under leases. Each lease's id is one more than the number of its grant.

use fastrand::Rng;
use tidemark_etcd::pb::{
    LeaseGrantRequest, LeaseLeasesRequest, LeaseTimeToLiveRequest, PutRequest,
};
use tidemark_kv::lease::{Close, Renew, Revoke};
use tidemark_kv::{Command, Request};

use crate::clients::{CallId, Clients, RequestKind};

/// Calls name one of so many latest leases, so that the older ones are left to expire.
const IN_USE: usize = 4;
pub const TTL_SECONDS_MAX: i64 = 3;

#[derive(Default)]
pub struct Holders {
    granted: Vec<i64>,
}

impl Holders {
    pub fn draw_request(&mut self, clients: &Clients, call: CallId, rng: &mut Rng) -> Request {
        let in_use = &self.granted[self.granted.len().saturating_sub(IN_USE)..];
        let Some(&id) = rng.choice(in_use).filter(|_| rng.u8(..6) > 0) else {
            let grant = LeaseGrantRequest {
                id: (call as u64).cast_signed() + 1,
                ttl: rng.i64(2..=TTL_SECONDS_MAX),
            };
            self.granted.push(grant.id);
            return Request::Command(Command::Grant(grant));
        };
        Request::Command(match rng.u8(..24) {
            0 => Command::Revoke(Revoke { id, is_closed: false }),
            1 => Command::Close(Close { id, if_due_at: None }),
            2 => Command::ListLeases(LeaseLeasesRequest {}),
            3..6 => Command::TimeToLive(LeaseTimeToLiveRequest { id, keys: rng.bool() }),
            6..9 => Command::Renew(Renew { ids: in_use.to_vec() }),
            9..15 => Command::Renew(Renew { ids: vec![id] }),
            _ => {
                let Request::Put(put) = clients.draw_request(RequestKind::Put, call, rng) else {
                    unreachable!("a put was asked for")
                };
                return Request::Put(PutRequest { lease: id, ..put });
            }
        })
    }
}
