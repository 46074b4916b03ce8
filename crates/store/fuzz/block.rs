//! Coverage-guided bytes as a block of a table, and a key to look for in it. Run it with `make block-fuzz`.

#![no_main]

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let Some((&key_len, rest)) = input.split_first() else { return };
    let Some((key, block)) = rest.split_at_checked(usize::from(key_len % 8)) else { return };
    tidemark_store::check_block(block, key);
});
