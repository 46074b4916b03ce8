//! The bytes of every message. Members of two releases talk to each other during an upgrade, so bytes
//! that a release has sent must never change.
//!
//! Each sample is also written as JSON, which names the fields in their order. That notices two fields
//! that have changed places although their values are the same.

use std::fmt::Write;

use super::*;
use crate::Message;

const STATUS: &str = include_str!("samples/status.json");

fn received(json: &str) -> Result<Message, WireError> {
    let header: MessageHeader = serde_json::from_str(json).expect("the sample has every field");
    let bytes = postcard::to_stdvec(&header).unwrap();
    Message::from_parts(postcard::from_bytes(&bytes).unwrap(), std::iter::empty())
}

/// Receives the message and sends it again.
fn assert_sent_as(json: &str, expected_hex: &str) {
    let compact = |text: &str| text.split_whitespace().collect::<String>();
    let header = received(json).unwrap().header();
    assert_eq!(serde_json::to_string(&header).unwrap(), compact(json));
    let mut hex = String::new();
    for line in postcard::to_stdvec(&header).unwrap().chunks(32) {
        for byte in line {
            write!(hex, "{byte:02x}").unwrap();
        }
        hex.push('\n');
    }
    assert!(compact(&hex) == compact(expected_hex), "the bytes have changed to:\n{hex}");
}

#[test]
fn a_status_keeps_its_bytes() {
    assert_sent_as(STATUS, include_str!("samples/status.hex"));
}

#[test]
fn a_status_with_a_meeting_has_a_variant_of_its_own() {
    let status = STATUS.trim().split_once(':').unwrap().1.strip_suffix('}').unwrap();
    let hex = include_str!("samples/status.hex").strip_prefix("00").unwrap();
    assert_sent_as(&format!(r#"{{"StatusAfterMeeting": [{status}, 9]}}"#), &format!("02{hex}09"));
}

#[test]
fn starts_travel_only_to_a_peer_that_has_protocol_11() {
    let status = STATUS.trim().split_once(':').unwrap().1.strip_suffix('}').unwrap();
    let hex = include_str!("samples/status.hex").strip_prefix("00").unwrap();
    let known = r#"{"count": 1, "echoed_count": 2, "latest": [[3,
        {"process": 4, "tick": 5, "opens": 6, "ballot": [7, true], "durable_commit": 8}]]}"#;
    let trail = r#"{"end": 9, "answer": [10, [0, 1, 2, 3, 4, 5, 6, 7]]}"#;
    let with_starts = format!(r#"{{"StatusWithStarts": [{status}, 0, {known}, {trail}]}}"#);
    assert_sent_as(
        &with_starts,
        &format!("03{hex}00 0102 01 03 040506 0701 08 09 010a 0001020304050607"),
    );
    let addressed = r#"{"cluster_id": 1, "from": 2, "opens": 3, "to": 4, "content": "AskForExtension",
        "clock": {"boot": 5, "millis": 6, "age_millis": 7},
        "sample": {"position": {"term": 8, "index": 9}, "hash": null}}"#;
    let marked = format!(r#"{{"Marked": [{addressed}, {{"process": 10, "count": 11}}]}}"#);
    assert_sent_as(&marked, "04 01020304 06 050607 0809 00 0a0b");

    let bytes = |json: &str, protocol| {
        postcard::to_stdvec(&received(json).unwrap().header_in(protocol)).unwrap()
    };
    assert_eq!(bytes(&with_starts, 10), bytes(STATUS, 11));
    assert_eq!(bytes(&marked, 10), bytes(&format!(r#"{{"Addressed": {addressed}}}"#), 11));
}

#[test]
fn a_secret_travels_beside_any_former_seats() {
    for secret in [None, Some(crate::Secret([0; 16])), Some(crate::Secret([0xab; 16]))] {
        for former_seats in [vec![], vec![("secret".into(), "abc:1".to_owned())]] {
            let sent = crate::Membership { former_seats, secret, ..Default::default() };
            let bytes = postcard::to_stdvec(&Membership::pack(&sent)).unwrap();
            assert_eq!(postcard::from_bytes::<Membership>(&bytes).unwrap().unpack(), sent);
            assert_eq!(crate::Membership::decode(&sent.encode()).unwrap(), sent);
            assert!(!format!("{sent:?}").contains("171"));
        }
    }
}

/// That is how an old program learns that it must stop, or that its disk was rolled back.
#[test]
fn a_status_of_a_cluster_with_a_later_version_reaches_the_replica() {
    received(&STATUS.replace(r#""version": 10"#, r#""version": 99"#)).unwrap();
}

fn assert_content_sent_as(content: &str, hex: &str) {
    let json = format!(
        r#"{{"Addressed": {{"cluster_id": 1, "from": 2, "opens": 3, "to": 4, "content": {content},
            "clock": {{"boot": 5, "millis": 6, "age_millis": 7}},
            "sample": {{"position": {{"term": 8, "index": 9}}, "hash": 300}}}}}}"#
    );
    assert_sent_as(&json, &format!("01 01020304 {hex} 050607 0809 01ac02"));
}

#[test]
fn the_rounds_of_reads_and_elections_keep_their_bytes() {
    assert_content_sent_as(
        r#"{"Confirm": {"term": 1, "round": 2, "is_spare": true}}"#,
        "01 0102 01",
    );
    assert_content_sent_as(
        r#"{"Confirmed": {"term": 1, "round": 2,
            "doubt": {"ack_mark": {"term": 3, "index": 4}, "is_unconfirmed": true}, "shared": 5,
            "is_spare": false}}"#,
        "02 0102 010304 01 05 00",
    );
    assert_content_sent_as(
        r#"{"Shared": {"entry": {"term": 1, "index": 2},
            "doubt": {"ack_mark": null, "is_unconfirmed": true}}}"#,
        "05 0102 00 01",
    );
    assert_content_sent_as(r#"{"Recount": {"term": 1, "round": 2}}"#, "03 0102");
    assert_content_sent_as(r#"{"Recounted": {"term": 1, "round": 2}}"#, "04 0102");
}

#[test]
fn rafts_messages_keep_their_bytes() {
    for raft_type in 0..9 {
        let content = format!(
            r#"{{"Raft": {{"raft_type": {raft_type}, "term": 6, "index": 5, "log_term": 4, "commit": 3,
                "commit_term": 2, "reject_hint": 7, "transfer": true,
                "doubt": {{"ack_mark": null, "is_unconfirmed": false}}}}}}"#
        );
        assert_content_sent_as(&content, &format!("00 0{raft_type} 0605040302 0107 01 0000"));
    }
}

#[test]
fn an_extension_keeps_its_bytes() {
    assert_content_sent_as(r#""AskForExtension""#, "06");
    assert_content_sent_as(
        r#"{"Extension": {"raft_type": 0, "term": 6, "index": 5, "log_term": 4, "commit": 0,
            "commit_term": 0, "reject_hint": null, "transfer": false,
            "doubt": {"ack_mark": null, "is_unconfirmed": false}}}"#,
        "07 00 0605040000 00 00 0000",
    );
}

#[test]
fn an_epoch_travels_in_a_variant_of_its_own() {
    let mut membership =
        crate::testing::context(tidemark_log::Mode::Strict, 1).membership().clone();
    let plain = postcard::to_stdvec(&Membership::pack(&membership)).unwrap();
    membership.cluster.as_mut().unwrap().epoch = 7;
    membership.seeded = Some(crate::Lineage { epoch: 8, ..crate::Lineage::default() });
    let dated = postcard::to_stdvec(&Membership::pack(&membership)).unwrap();
    assert_eq!([plain[0], dated[0]], [1, 2]);
    assert_eq!(postcard::from_bytes::<Membership>(&dated).unwrap().unpack(), membership);
}

#[test]
fn a_succession_travels_only_if_there_is_one_and_beside_any_secret() {
    let mut membership =
        crate::testing::context(tidemark_log::Mode::Strict, 2).membership().clone();
    membership.former_seats.push(("succession".into(), "host:1".into()));
    let voters = membership.members.iter().cloned().map(Into::into).collect();
    let successor = crate::Successor { cluster_id: u64::MAX, ballot: 7, voters };
    let some = crate::Succession { predecessors: vec![3, 2], successor: Some(successor) };
    for succession in [crate::Succession::default(), some] {
        for secret in [None, Some(crate::Secret([9; 16]))] {
            let sent =
                crate::Membership { secret, succession: succession.clone(), ..membership.clone() };
            let bytes = postcard::to_stdvec(&Membership::pack(&sent)).unwrap();
            assert_eq!(postcard::from_bytes::<Membership>(&bytes).unwrap().unpack(), sent);
            assert_eq!(crate::Membership::decode(&sent.encode()).unwrap(), sent);
            assert_eq!(bytes.contains(&b'{'), !succession.is_empty());
        }
    }
}
