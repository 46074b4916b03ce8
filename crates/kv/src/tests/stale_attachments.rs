//! An attachment names a key that has no such lease, because version 0.1 has missed that key's row.

use bytes::Bytes;
use tidemark_etcd::pb::{LeaseTimeToLiveRequest, LeaseTimeToLiveResponse, PutRequest};

use super::rights::with_users;
use crate::auth::Principal;
use crate::testing::Serial;
use crate::{Command, Refusal, Request, Response, Table, attachment_key, read};

/// Lease 1 has the key `a1`. It also has attachments for `b1`, which has no lease, and `b2`, which does not exist.
fn with_stale_attachments() -> Serial {
    let mut model = with_users();
    for key in [b"b1", b"b2"] {
        model.write_row(Table::Attachments, attachment_key(1, key).into(), Some(Bytes::new()));
    }
    for (key, lease) in [("a1", 1), ("b1", 0)] {
        let put = PutRequest { key: key.into(), lease, ..PutRequest::default() };
        model.run(&Request::Put(put).by(Principal::operator())).unwrap();
    }
    model
}

fn keys_shown_to(principal: Principal) -> Result<Vec<Bytes>, Refusal> {
    let ask = Command::TimeToLive(LeaseTimeToLiveRequest { id: 1, keys: true });
    let answer = read(&with_stale_attachments().state, &Request::Command(ask).by(principal))?;
    let Response::Command(reply) = answer else { panic!("{answer:?}") };
    Ok(reply.decode_body::<LeaseTimeToLiveResponse>().unwrap().keys)
}

#[test]
fn a_lease_lists_only_the_keys_that_have_it() {
    assert_eq!(keys_shown_to(Principal::operator()).unwrap(), ["a1"]);
}

/// A known issue. Rights are judged by the attachments alone.
#[test]
#[should_panic(expected = "PermissionDenied")]
fn a_lease_needs_no_right_to_a_key_that_does_not_have_it() {
    keys_shown_to(Principal::named("app".into())).unwrap();
}
