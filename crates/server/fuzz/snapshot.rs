//! Coverage-guided bytes as a file of `etcdctl snapshot save`, also under a right hash. Run it with `make snapshot-fuzz`.
//!
//! Nothing may panic or be read beyond the file, and whatever is opened must be written so that it reads back the same.

#![no_main]

#[path = "../../archive/src/snapshot/container.rs"]
mod container;

use container::{MAGIC, Reader, Writer};
use sha2::{Digest, Sha256};

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let body = [MAGIC, input].concat();
    let sealed = [&body[..], &Sha256::digest(&body)].concat();
    for file in [input, &body, &sealed] {
        let Ok((reader, root)) = Reader::open(file, file.len() as u64, &mut drop) else { continue };
        input.as_chunks().0.iter().for_each(|id| drop(reader.object(id)));

        let (sender, pieces) = std::sync::mpsc::channel();
        let output = move |it| sender.send(it).map_err(|why| why.to_string());
        Writer::begin(Box::new(output)).unwrap().end(root.clone()).unwrap();
        let again: Vec<u8> = pieces.try_iter().flatten().collect();
        assert_eq!(Reader::open(&again[..], again.len() as u64, &mut drop).unwrap().1, root);
    }
});
