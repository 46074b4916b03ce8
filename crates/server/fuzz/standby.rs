//! Coverage-guided bytes as a message between a standby and its source. Run it with `make standby-fuzz`.
//!
//! Nothing may panic, and whatever is read must be written so that it reads back the same.

#![no_main]

use bytes::{Bytes, BytesMut};
use tidemark_core::standby::Message;

fn encoded(message: Message) -> Bytes {
    let mut bytes = BytesMut::new();
    message.encode(&mut bytes);
    bytes.freeze()
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Ok(message) = Message::decode(Bytes::copy_from_slice(input)) {
        let bytes = encoded(message);
        assert_eq!(encoded(Message::decode(bytes.clone()).unwrap()), bytes);
    }
});
