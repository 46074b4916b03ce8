//! Makes a block that the disk cannot read look like one that fails its checksum.
//!
//! The log then needs no rules of its own for a bad sector. It costs the records in its block, and
//! the ack mark says whether any of those may have been acknowledged.

use std::io;

use tidemark_disk::File;

use crate::format::BLOCK;

/// What a bad block is read as. It is not zero, since that is how unused space looks.
const NOISE: u8 = 0xff;

/// `EIO`, and the two codes with which Linux's file systems report a failed checksum of their own:
/// `EBADMSG` and `EUCLEAN`.
const BAD_DATA: [i32; 3] = [5, 74, 117];

/// The blocks of one file that could not be read.
#[derive(Debug, Default)]
pub(crate) struct BadBlocks {
    /// Their offsets. One appears again each time that it is read.
    pub offsets: Vec<u64>,
    /// What the disk said of the first.
    pub cause: Option<io::Error>,
}

impl BadBlocks {
    /// Like [`File::read_at`], but fills each bad block with noise, and notes it.
    pub fn read(&mut self, file: &dyn File, offset: u64, buf: &mut [u8]) -> io::Result<usize> {
        match file.read_at(offset, buf) {
            Err(error) if is_bad_data(&error) => {}
            outcome => return outcome,
        }
        let mut filled = 0;
        while filled < buf.len() {
            let at = offset + filled as u64;
            let end = buf.len().min(filled + (BLOCK - at % BLOCK) as usize);
            match file.read_at(at, &mut buf[filled..end]) {
                Ok(len) if filled + len < end => return Ok(filled + len),
                Ok(_) => {}
                Err(error) if is_bad_data(&error) => {
                    buf[filled..end].fill(NOISE);
                    self.offsets.push(at - at % BLOCK);
                    self.cause.get_or_insert(error);
                }
                Err(error) => return Err(error),
            }
            filled = end;
        }
        Ok(filled)
    }
}

fn is_bad_data(error: &io::Error) -> bool {
    error.raw_os_error().is_some_and(|code| BAD_DATA.contains(&code))
}
