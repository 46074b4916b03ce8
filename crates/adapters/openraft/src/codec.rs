//! Stores the host's serde types as MessagePack, and refuses a value that would not read back.

use std::fmt::Debug;
use std::io;

use rmp_serde::{Deserializer, Serializer, decode};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::fingerprint::fingerprint;

/// How a value was stored.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Encoding {
    /// Fields by their position. It is only read: a field that serde leaves out makes the later
    /// ones move up, so that `{book: 7}` can come back as `{release: 7}`.
    Positional,
    /// Fields by name, and values in their human-readable form. serde always reads the inside of a
    /// tagged or flattened type in that form, whichever was written.
    Named,
}

/// Encodes `value` as [`Encoding::Named`], unless another value or none would be read back.
///
/// MessagePack has one `nil` for `None` and for `Some(None)`, for example. A command to clear a
/// field would be applied as a command to leave it alone.
pub(crate) fn encode<T: Serialize + DeserializeOwned + Debug>(value: &T) -> io::Result<Vec<u8>> {
    let refusal = |cause: &dyn std::fmt::Display| {
        let name = std::any::type_name::<T>();
        io::Error::other(format!("refusing to store a {name} that does not read back: {cause}"))
    };
    let mut bytes = Vec::new();
    let mut serializer = Serializer::new(&mut bytes).with_struct_map().with_human_readable();
    value.serialize(&mut serializer).map_err(io::Error::other)?;
    let read: T = decode(&bytes, Encoding::Named).map_err(|cause| refusal(&cause))?;
    if fingerprint(&read)? != fingerprint(value)? {
        return Err(refusal(&"it would become another value, as `Some(None)` becomes `None`"));
    }
    Ok(bytes)
}

pub(crate) fn decode<T: DeserializeOwned>(
    bytes: &[u8],
    encoding: Encoding,
) -> Result<T, decode::Error> {
    let mut deserializer = Deserializer::from_read_ref(bytes);
    match encoding {
        Encoding::Positional => T::deserialize(&mut deserializer),
        Encoding::Named => T::deserialize(&mut deserializer.with_human_readable()),
    }
}
