//! Reads the LEB128 numbers that the formats of the state are made of.

use prost::encoding::decode_varint;

/// Takes `N` numbers from the front of `bytes`.
pub(crate) fn numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[u64; N]> {
    let mut numbers = [0; N];
    for number in &mut numbers {
        *number = decode_varint(bytes).ok()?;
    }
    Some(numbers)
}

/// Appends `numbers`.
pub(crate) fn put(out: &mut Vec<u8>, numbers: &[u64]) {
    for number in numbers {
        prost::encoding::encode_varint(*number, out);
    }
}
