//! Coverage-guided bytes as a manifest, a page and a run of an archive. Run it with `make archive-fuzz`.
//!
//! Nothing may panic, and whatever is read must be written so that it reads back the same.

#![no_main]

use bytes::Bytes;
use tidemark_core::archive::{Anchor, Manifest, ObjectId, Page, Span, decode_run, encode_run};
use tidemark_log::Index;

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let (head, rest) = input.split_at(input.len().min(usize::from(input.last().copied().unwrap_or(0))));
    let last = Anchor { index: Index(2), hash: 0 };
    let mut spans = vec![Span { first: Index(1), link: None, last, times: None, bytes: 0, depth: 1, object: ObjectId([0; 32]) }];
    for mut manifest in [input, head].into_iter().filter_map(Manifest::decode) {
        assert_eq!(Manifest::decode(&manifest.encode()).as_ref(), Some(&manifest));
        for stretch in manifest.stretches() {
            assert!(manifest.base_for(stretch.first).is_some() && manifest.base_for(stretch.last).is_some());
        }
        manifest.gaps();
        manifest.prune(manifest.pruned_at);
        spans.append(&mut manifest.spans);
    }
    for span in &spans {
        if let Some(page) = Page::decode(rest, span) {
            assert_eq!(Page::decode(&page.encode(), span), Some(page));
        }
        if let Some(entries) = decode_run(Bytes::copy_from_slice(rest), span) {
            assert_eq!(encode_run(&entries), rest);
        }
    }
});
