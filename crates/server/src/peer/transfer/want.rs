//! What a receiver asks of a checkpoint: the files that it lacks, and the rest of the one that it
//! was in when the last connection broke.
//!
//! ```text
//! want = a bit for each file of the listing, [number u64 | offset u64]
//! ```

use tidemark_store::{FileInfo, Incoming, PIECE_BYTES};

pub(super) struct Want {
    bits: Vec<u8>,
    /// A file's place in the listing, and how many of its bytes the receiver has.
    partial: Option<(usize, u64)>,
}

impl Want {
    pub fn of(incoming: &Incoming) -> Self {
        let mut bits = Self::nothing(incoming.listing().files.len()).bits;
        for number in incoming.missing() {
            bits[number / 8] |= 1 << (number % 8);
        }
        Self { bits, partial: incoming.partial() }
    }

    /// Asks for none of a listing's `count` files.
    pub fn nothing(count: usize) -> Self {
        Self { bits: vec![0; count.div_ceil(8)], partial: None }
    }

    /// The offset from which the file at this place in the listing is wanted, if it is.
    pub fn offset(&self, number: usize) -> Option<u64> {
        let offset = self.partial.filter(|(partial, _)| *partial == number).map_or(0, |it| it.1);
        (self.bits[number / 8] & (1 << (number % 8)) != 0).then_some(offset)
    }

    pub fn encode(&self) -> Vec<u8> {
        let partial = self.partial.iter().flat_map(|&(number, offset)| [number as u64, offset]);
        self.bits.iter().copied().chain(partial.flat_map(u64::to_le_bytes)).collect()
    }

    /// Returns `None` unless `bytes` fit the listing of these `files`.
    pub fn decode(bytes: &[u8], files: &[FileInfo]) -> Option<Self> {
        let (bits, rest) = bytes.split_at_checked(files.len().div_ceil(8))?;
        let partial = match rest.as_chunks() {
            ([], []) => None,
            (&[number, offset], []) => {
                let number = usize::try_from(u64::from_le_bytes(number)).ok()?;
                let offset = u64::from_le_bytes(offset);
                let is_inside = offset < files.get(number)?.size;
                Some((is_inside && offset % PIECE_BYTES as u64 == 0).then_some((number, offset))?)
            }
            _ => return None,
        };
        Some(Self { bits: bits.to_vec(), partial })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_resumes_only_at_a_piece_inside_it() {
        let piece = PIECE_BYTES as u64;
        let files = vec![FileInfo { name: "1.sst".into(), size: 2 * piece, crc: 0 }; 3];
        let offsets = |partial| {
            let want = Want::decode(&Want { bits: vec![0b110], partial }.encode(), &files)?;
            Some([0, 1, 2].map(|number| want.offset(number)))
        };
        assert_eq!(offsets(None), Some([None, Some(0), Some(0)]));
        assert_eq!(offsets(Some((1, piece))), Some([None, Some(piece), Some(0)]));
        for partial in [(3, piece), (1, 2 * piece), (1, 1)] {
            assert_eq!(offsets(Some(partial)), None);
        }
    }
}
