use super::*;
use crate::fixture::PATIENCE;

const DATA: u8 = 0;
const END_STREAM: u8 = 1;
/// `:method POST`, `:scheme http` and `:path /`.
const PSEUDO: &[u8] = &[0x83, 0x86, 0x84];
/// `#initially=[a:1;b:2]`, `http://a:1/` and `a:1` in Huffman code.
const GO_3_5_0: &[u8] = b"\xff\xa3\x54\x64\x98\x74\x51\xea\x0f\xfd\x8e\xe0\x7e\xe3\xb8\x2f\xfe\x7f";
const URL: &[u8] = b"\x9d\x29\xae\xe3\x0c\x0e\xe0\x58";
const WELL_FORMED: &[u8] = b"\x1d\xc0\xff";

fn string(code: u8, bytes: &[u8]) -> Vec<u8> {
    match bytes.len().checked_sub(127) {
        None => [&[code | bytes.len() as u8], bytes].concat(),
        Some(more) => [&[code | 0x7f, more as u8 | 0x80, (more >> 7) as u8], bytes].concat(),
    }
}

fn opening(frames: &[Vec<u8>]) -> Vec<u8> {
    [PREFACE, &frame(SETTINGS, 0, 0, &[]), &frames.concat()].concat()
}

fn rewritten(sent: &[u8], read_bytes: usize) -> Vec<u8> {
    let (mut filter, mut bytes) = (AuthorityFilter::new(), sent.to_vec());
    bytes.chunks_mut(read_bytes).for_each(|read| filter.rewrite(read));
    bytes
}

/// Sends three calls with this field: in one frame, from HPACK's table, and cut in two after a priority and
/// before padding. Each has a header and a body that look like the field, and must arrive unchanged.
async fn assert_served(field: &[u8]) {
    let decoy = [&[0][..], &string(0, b"decoy"), &string(0, b"A\tabcdefghi")].concat();
    let (block, indexed) = ([PSEUDO, field, &decoy].concat(), [PSEUDO, &[0xbe], &decoy].concat());
    let body = frame(HEADERS, END_HEADERS, 7, &block);
    let (before, after) = block.split_at(PSEUDO.len() + field.len() - 1);
    let sent = opening(&[
        frame(HEADERS, END_HEADERS, 1, &block),
        frame(DATA, END_STREAM, 1, &body),
        frame(HEADERS, END_HEADERS, 3, if field[0] >= 0x40 { &indexed } else { &block }),
        frame(DATA, END_STREAM, 3, &body),
        frame(HEADERS, PADDED | PRIORITY, 5, &[&[2, 0, 0, 0, 0, 0x41], before, &[0, 0]].concat()),
        frame(CONTINUATION, END_HEADERS, 5, after),
        frame(DATA, END_STREAM, 5, &body),
    ]);
    let whole = rewritten(&sent, sent.len());
    assert!((1..12).all(|read_bytes| rewritten(&sent, read_bytes) == whole));

    let (mut client, socket) = tokio::io::duplex(16 << 10);
    client.write_all(&whole).await.unwrap();
    let mut server = h2::server::Builder::new().handshake::<_, Bytes>(socket).await.unwrap();
    for _ in 0..3 {
        let accepted = tokio::time::timeout(PATIENCE, server.accept()).await;
        let (mut request, _) = accepted.expect("h2 has refused a call").unwrap().unwrap();
        assert_eq!(request.headers()["decoy"], "A\tabcdefghi");
        assert_eq!(request.body_mut().data().await.unwrap().unwrap(), body);
    }
}

#[tokio::test]
async fn h2_accepts_any_endpoint_however_it_is_encoded_and_its_bytes_arrive() {
    let values = [
        string(HUFFMAN, GO_3_5_0),
        string(HUFFMAN, URL),
        string(0, b"a:1,b:2"),
        string(0, &b"[::1]:2379,".repeat(30)),
    ];
    for kind in [0x40, 0x10, 0x00] {
        let spelt = |code, name| [vec![kind], string(code, name)].concat();
        for name in [vec![kind | 1], spelt(0, NAME), spelt(HUFFMAN, NAME_IN_HUFFMAN)] {
            for value in &values {
                assert_served(&[&name[..], value].concat()).await;
            }
        }
    }
}

#[test]
fn a_filler_of_any_length_is_a_host_name() {
    for length in 1..=SHORT_BYTES_MAX {
        let filler: Vec<u8> = (0..length).map(|index| huffman_filler(length, index)).collect();
        assert!(h2_accepts(&filler, true), "{length} bytes");
    }
}

#[test]
fn nothing_is_looked_at_after_a_well_formed_authority() {
    let call = |stream, authority| {
        frame(
            HEADERS,
            END_HEADERS,
            stream,
            &[PSEUDO, &[0x41], &string(HUFFMAN, authority)].concat(),
        )
    };
    let second = call(3, URL);
    assert!(rewritten(&opening(&[call(1, WELL_FORMED), second.clone()]), 1).ends_with(&second));
    assert!(!rewritten(&opening(&[call(1, URL), second.clone()]), 1).ends_with(&second));
}

#[test]
fn no_block_of_headers_however_broken_changes_the_body_after_it() {
    let mut rng = fastrand::Rng::with_seed(1);
    let body = frame(DATA, 0, 1, &[0x41; 300]);
    for _ in 0..20_000 {
        let length = rng.usize(..30);
        let mut byte = || [0x41, 0xff, rng.u8(..)][rng.usize(..3)];
        let block: Vec<u8> = (0..length).map(|_| byte()).collect();
        let sent = opening(&[frame(HEADERS, rng.u8(..), 1, &block), body.clone()]);
        assert!(rewritten(&sent, rng.usize(1..100)).ends_with(&body), "{block:?}");
    }
}
