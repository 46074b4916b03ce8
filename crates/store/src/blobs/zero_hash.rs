//! Hashes a blob of zeroes without reading it, for a [computed state](crate::computed).
//!
//! Each read of such a state's table makes up about 500 rows, and hashing their values took a third of that time. XXH3 adds
//! up one product for each word of its input, mixed with a word of its secret. For zeroes there are only 31 such products.

use tidemark_kv::ValueId;
use xxhash_rust::xxh3::xxh3_64;

/// XXH3 hashes an input of up to this length in another way.
const SHORT_BYTES_MAX: usize = 240;
const STRIPE_BYTES: usize = 64;
const BLOCK_STRIPES: usize = 16;
/// These are from XXH3's specification.
const SECRET: [u64; 24] = [
    0xbe4b_a423_396c_feb8,
    0x1cad_21f7_2c81_017c,
    0xdb97_9083_e96d_d4de,
    0x1f67_b3b7_a4a4_4072,
    0x78e5_c0cc_4ee6_79cb,
    0x2172_ffcc_7dd0_5a82,
    0x8e24_43f7_7446_08b8,
    0x4c26_3a81_e690_35e0,
    0xcb00_c391_bb52_283c,
    0xa32e_531b_8b65_d088,
    0x4ef9_0da2_9748_6471,
    0xd8ac_dea9_46ef_1938,
    0x3f34_9ce3_3f76_faa8,
    0x1d4f_0bc7_c7bb_dcf9,
    0x3159_b4cd_4be0_518a,
    0x6473_78d9_c97e_9fc8,
    0xc3eb_d334_83ac_c5ea,
    0xeb63_13fa_ffa0_81c5,
    0x49da_f0b7_51dd_0d17,
    0x9e68_d429_2655_16d3,
    0xfca1_477d_58be_162b,
    0xce31_d07a_d1b8_f88f,
    0x2804_1695_8f3a_cb45,
    0x7e40_4bbb_cafb_d7af,
];
const FIRST_SUMS: [u64; 8] = [
    0x0000_0000_c2b2_ae3d,
    0x9e37_79b1_85eb_ca87,
    0xc2b2_ae3d_27d4_eb4f,
    0x1656_67b1_9e37_79f9,
    0x85eb_ca77_c2b2_ae63,
    0x0000_0000_85eb_ca77,
    0x27d4_eb2f_1656_67c5,
    0x0000_0000_9e37_79b1,
];

/// The same as `id.check_of(zeroes)`.
pub(super) fn check_of_zeroes(id: ValueId, zeroes: &[u8]) -> u64 {
    let seed = xxh3_64(&(u128::from(id.index.0) << 32 | u128::from(id.ordinal)).to_le_bytes());
    let hash = (zeroes.len() > SHORT_BYTES_MAX).then(|| xxh3_of_zeroes(zeroes.len(), seed));
    hash.filter(|it| (1 << 32..u64::MAX).contains(it)).unwrap_or_else(|| id.check_of(zeroes))
}

fn xxh3_of_zeroes(len: usize, seed: u64) -> u64 {
    let secret: [u64; 24] =
        std::array::from_fn(|at| SECRET[at].wrapping_add([seed, seed.wrapping_neg()][at % 2]));
    let unaligned = |byte: usize| {
        secret[byte / 8] >> (byte % 8 * 8) | secret[byte / 8 + 1] << (64 - byte % 8 * 8)
    };
    let product = |word: u64| (word & 0xffff_ffff) * (word >> 32);
    let mut before = [0_u64; 25];
    for (at, word) in secret.iter().enumerate() {
        before[at + 1] = before[at].wrapping_add(product(*word));
    }
    let stripes = (len - 1) / STRIPE_BYTES;
    let sums: [u64; 8] = std::array::from_fn(|lane| {
        let add = |sum: u64, stripes: usize| {
            sum.wrapping_add(before[lane + stripes].wrapping_sub(before[lane]))
        };
        let scramble = |sum: u64| (sum ^ sum >> 47 ^ secret[16 + lane]).wrapping_mul(FIRST_SUMS[7]);
        let sum = (0..stripes / BLOCK_STRIPES)
            .fold(FIRST_SUMS[lane], |sum, _| scramble(add(sum, BLOCK_STRIPES)));
        add(sum, stripes % BLOCK_STRIPES).wrapping_add(product(unaligned(121 + 8 * lane)))
            ^ unaligned(11 + 8 * lane)
    });
    let merged = sums.as_chunks().0.iter().fold(
        (len as u64).wrapping_mul(FIRST_SUMS[1]),
        |hash, &[one, other]| {
            let wide = u128::from(one) * u128::from(other);
            hash.wrapping_add(wide as u64 ^ (wide >> 64) as u64)
        },
    );
    let mixed = (merged ^ merged >> 37).wrapping_mul(0x1656_6791_9e37_79f9);
    mixed ^ mixed >> 32
}

#[test]
fn it_is_the_hash_of_the_store_at_every_length() {
    let zeroes = vec![0; 10_000];
    for len in 0..zeroes.len() {
        let id = ValueId { index: tidemark_log::Index(len as u64 * 7919), ordinal: len as u32 % 3 };
        assert_eq!(check_of_zeroes(id, &zeroes[..len]), id.check_of(&zeroes[..len]), "{len} bytes");
    }
}
