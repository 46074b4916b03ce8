//! Reads the LEB128 numbers that the formats of the state are made of.

/// Takes `N` numbers from the front of `bytes`.
#[inline]
pub(crate) fn numbers<const N: usize>(bytes: &mut &[u8]) -> Option<[u64; N]> {
    let (mut numbers, mut rest) = ([0; N], *bytes);
    for number in &mut numbers {
        *number = take(&mut rest)?;
    }
    *bytes = rest;
    Some(numbers)
}

/// It accepts what prost does. A row has eight numbers, and prost makes a call for each that has several bytes.
#[inline]
fn take(bytes: &mut &[u8]) -> Option<u64> {
    let mut number = 0;
    for shift in (0..64).step_by(7) {
        let byte = *bytes.split_off_first()?;
        number |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return (shift < 63 || byte < 2).then_some(number);
        }
    }
    None
}

/// Appends `numbers`.
pub(crate) fn put(out: &mut Vec<u8>, numbers: &[u64]) {
    for number in numbers {
        prost::encoding::encode_varint(*number, out);
    }
}

#[test]
fn any_bytes_are_read_as_prost_reads_them() {
    let mut rng = fastrand::Rng::with_seed(1);
    for _ in 0..100_000 {
        let mut bytes: Vec<_> = (0..rng.usize(..12)).map(|_| rng.u8(0x80..)).collect();
        bytes.extend((0..rng.usize(..3)).map(|_| rng.u8(..) >> rng.u8(..8)));
        let (mut ours, mut theirs) = (&bytes[..], &bytes[..]);
        let expected = prost::encoding::decode_varint(&mut theirs).ok().map(|it| ([it], theirs));
        assert_eq!(numbers(&mut ours).map(|it| (it, ours)), expected);
    }
}
