//! Lets a recovered cluster prove itself to an old node that cannot shake hands with it, as when it has a new authority.
//!
//! ```text
//! challenge = tag nonce address     tag = HMAC-SHA256(secret, "challenge" nonce address)
//! response  = tag lineage           tag = HMAC-SHA256(secret, "response" challenge's-tag lineage)
//! ```
//!
//! A tag and the nonce have 32 bytes. `address` is the one that was dialled, and `lineage` is JSON. Both travel
//! outside TLS, and nothing else is read of either until its tag has passed.
//!
//! | A stranger at a member's address could | What prevents it |
//! |---|---|
//! | Make up or change a response | It lacks the [`Secret`], which no message reveals |
//! | Replay a response | That covers a challenge with another nonce |
//! | Send the challenge back | The two tags have different labels |
//! | Pass the challenge on to a rehearsal | A node answers only for its own address |
//!
//! A promoted cluster is at addresses that no old node dials, so it calls them with an *announcement*. That needs no nonce,
//! since it stays true.
//!
//! ```text
//! announcement = tag claim          tag = HMAC-SHA256(secret, "announcement" claim)
//! ```

use hmac::{Hmac, KeyInit, Mac};
use sha2::Sha256;
use tidemark_replica::{Lineage, Secret};

/// None of these messages is longer.
pub(super) const BYTES_MAX: usize = 1 << 10;

type Tag = [u8; 32];
type Nonce = [u8; 32];

/// None is a prefix of another.
const CHALLENGE: &[u8] = b"Tidemark challenge";
const RESPONSE: &[u8] = b"Tidemark response";
const ANNOUNCEMENT: &[u8] = b"Tidemark announcement";

fn mac(secret: Secret, parts: &[&[u8]]) -> Hmac<Sha256> {
    let mac = Hmac::new_from_slice(&secret.0).expect("HMAC takes a key of any length");
    parts.iter().fold(mac, Mac::chain_update)
}

/// The question whether a cluster with our secret, and made from a seed, answers at an address.
pub(super) struct Challenge {
    secret: Secret,
    bytes: Vec<u8>,
}

impl Challenge {
    /// Nobody may be able to predict the `nonce`.
    pub fn new(secret: Secret, nonce: Nonce, address: &str) -> Self {
        let body = [&nonce, address.as_bytes()].concat();
        let tag = mac(secret, &[CHALLENGE, &body]).finalize().into_bytes();
        Self { secret, bytes: [&tag[..], &body].concat() }
    }

    pub fn bytes(&self) -> &[u8] {
        &self.bytes
    }

    /// The lineage that a `response` proves.
    pub fn check(&self, response: &[u8]) -> Option<Lineage> {
        let (tag, lineage): (&Tag, _) = response.split_first_chunk()?;
        let own_tag = &self.bytes[..size_of::<Tag>()];
        mac(self.secret, &[RESPONSE, own_tag, lineage]).verify_slice(tag).ok()?;
        serde_json::from_slice(lineage).ok()
    }
}

/// The response of a node whose cluster has that `lineage`. There is none unless the challenger has the secret too, and
/// has dialled an address that `is_own`.
pub(super) fn respond(
    (secret, lineage): (Secret, Lineage),
    is_own: impl Fn(&str) -> bool,
    challenge: &[u8],
) -> Option<Vec<u8>> {
    let (their_tag, body): (&Tag, _) = challenge.split_first_chunk()?;
    mac(secret, &[CHALLENGE, body]).verify_slice(their_tag).ok()?;
    let (_, address): (&Nonce, _) = body.split_first_chunk()?;
    str::from_utf8(address).ok().filter(|address| is_own(address))?;
    let lineage = serde_json::to_vec(&lineage).expect("a lineage has only numbers");
    let tag = mac(secret, &[RESPONSE, their_tag, &lineage]).finalize().into_bytes();
    Some([&tag[..], &lineage].concat())
}

/// What a promoted cluster tells the members of the one before. `claim` is JSON.
pub(super) fn announcement(secret: Secret, claim: &[u8]) -> Vec<u8> {
    [&mac(secret, &[ANNOUNCEMENT, claim]).finalize().into_bytes()[..], claim].concat()
}

/// The claim in an announcement, if its sender has our secret.
pub(super) fn check_announcement(secret: Secret, announcement: &[u8]) -> Option<&[u8]> {
    let (tag, claim): (&Tag, _) = announcement.split_first_chunk()?;
    mac(secret, &[ANNOUNCEMENT, claim]).verify_slice(tag).ok().map(|()| claim)
}

#[cfg(test)]
mod tests {
    use fastrand::Rng;
    use tidemark_log::{Index, Mode};
    use tidemark_replica::{ClusterConfig, Membership, WINDOW_DEFAULT};

    use super::*;

    fn random<const N: usize>(rng: &mut Rng) -> [u8; N] {
        std::array::from_fn(|_| rng.u8(..))
    }

    struct Exchange {
        successor: (Secret, Lineage),
        address: String,
        challenge: Challenge,
        response: Vec<u8>,
    }

    impl Exchange {
        fn new(rng: &mut Rng) -> Self {
            let (secret, address) = (Secret(random(rng)), format!("n{}:2380", rng.u32(..)));
            let (mode, window) = (Mode::Strict, WINDOW_DEFAULT);
            let cluster = Some(ClusterConfig { cluster_id: rng.u64(..), mode, window, epoch: 0 });
            let first = Membership { cluster, ..Membership::default() };
            let lineage = Lineage { first_index: Index(rng.u64(..)), ..first.lineage().unwrap() };
            let challenge = Challenge::new(secret, random(rng), &address);
            let response = respond((secret, lineage), |it| it == address, challenge.bytes());
            Self { successor: (secret, lineage), address, challenge, response: response.unwrap() }
        }
    }

    #[test]
    fn an_announcement_counts_only_whole_and_under_our_secret_and_no_other_message_is_one() {
        for_each_seed(|Exchange { successor: (secret, _), challenge, response, .. }, rng| {
            let claim: [u8; 40] = random(rng);
            let mut bytes = announcement(*secret, &claim);
            assert_eq!(check_announcement(*secret, &bytes), Some(&claim[..]));
            assert_eq!(check_announcement(Secret(random(rng)), &bytes), None);
            let at = rng.usize(..bytes.len());
            assert_eq!(check_announcement(*secret, &bytes[..at]), None);
            bytes[at] ^= 1 << rng.u8(..8);
            for other in [&bytes[..], challenge.bytes(), response] {
                assert_eq!(check_announcement(*secret, other), None);
            }
        });
    }

    fn for_each_seed(check: impl Fn(&Exchange, &mut Rng)) {
        for seed in 0..500 {
            let rng = &mut Rng::with_seed(seed);
            check(&Exchange::new(rng), rng);
        }
    }

    /// Flips a bit, cuts the end off, adds to it, or gives noise.
    fn garble(bytes: &[u8], rng: &mut Rng) -> Vec<u8> {
        let (mut bytes, at) = (bytes.to_vec(), rng.usize(..bytes.len()));
        match rng.u8(..4) {
            0 => bytes[at] ^= 1 << rng.u8(..8),
            1 => bytes.truncate(at),
            2 => bytes.push(rng.u8(..)),
            _ => rng.fill(&mut bytes),
        }
        bytes
    }

    #[test]
    fn a_successor_proves_its_lineage_and_neither_side_shows_the_secret() {
        for_each_seed(|Exchange { successor: (secret, lineage), challenge, response, .. }, _| {
            assert_eq!(challenge.check(response), Some(*lineage));
            for message in [challenge.bytes(), response] {
                assert!(message.len() <= BYTES_MAX);
                assert!(!message.windows(8).any(|it| secret.0.windows(8).any(|part| part == it)));
            }
        });
    }

    #[test]
    fn no_changed_message_is_answered_or_believed() {
        for_each_seed(|Exchange { successor, challenge, response, .. }, rng| {
            for _ in 0..20 {
                assert_eq!(respond(*successor, |_| true, &garble(challenge.bytes(), rng)), None);
                assert_eq!(challenge.check(&garble(response, rng)), None);
            }
        });
    }

    #[test]
    fn a_response_cannot_be_replayed_or_relayed_and_another_secret_gets_none() {
        for_each_seed(|Exchange { successor, address, challenge, response }, rng| {
            assert_eq!(Challenge::new(successor.0, random(rng), address).check(response), None);
            assert_eq!(respond(*successor, |it| it == "lab:2380", challenge.bytes()), None);
            let stranger = (Secret(random(rng)), successor.1);
            assert_eq!(respond(stranger, |_| true, challenge.bytes()), None);
        });
    }

    /// This challenge has a first one's tag for its nonce, and a lineage for its address. Only the labels differ.
    #[test]
    fn a_challenge_never_passes_for_a_response_nor_a_response_for_a_challenge() {
        for_each_seed(|Exchange { successor, challenge, response, .. }, _| {
            let (tag, lineage) = (challenge.bytes().first_chunk().unwrap(), &response[32..]);
            let second = Challenge::new(successor.0, *tag, str::from_utf8(lineage).unwrap());
            assert_eq!(challenge.check(&[&second.bytes()[..32], lineage].concat()), None);
            assert_eq!(challenge.check(challenge.bytes()), None);
            let reflected = [&response[..32], tag, lineage].concat();
            assert_eq!(respond(*successor, |_| true, &reflected), None);
        });
    }
}
