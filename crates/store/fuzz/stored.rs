//! Coverage-guided bytes as a backup's list of files and objects. Run it with `make stored-fuzz`.
//!
//! Nothing may panic, no name may lead out of its directory, and whatever is read must be written so that it reads back the same.

#![no_main]

use std::path::{Component, Path};

use tidemark_store::StoredBackup;

fn check(bytes: &[u8]) {
    let Ok(stored) = StoredBackup::decode(bytes, Path::new("fuzz")) else { return };
    let files = &stored.listing().files;
    for file in files {
        assert!(matches!(Path::new(&file.name).components().collect::<Vec<_>>()[..], [Component::Normal(_)]));
    }
    assert_eq!(stored.objects().len() as u64, files.iter().map(|it| it.size.div_ceil(16 << 20)).sum::<u64>());
    assert_eq!(StoredBackup::decode(&stored.encode(), Path::new("fuzz")), Ok(stored));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    check(input);
    // No mutation would find the checksum, so the input is also taken as a number of objects and a listing without one.
    let Some((&objects, listing)) = input.split_first() else { return };
    let (len, crc) = (listing.len() + 4, crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, listing) as u32);
    check(&[&[len as u8 | 0x80, (len >> 7) as u8], listing, &crc.to_le_bytes(), &vec![0; 32 * usize::from(objects)]].concat());
});
