//! Compares two values of a type that has `Serialize` but need not have `PartialEq`.
//!
//! A value's *fingerprint* is the sum of the hashes of all the calls that it makes to a serializer.
//! Encoded bytes would not do: they lack just what an encoding loses, and two equal hash maps are
//! encoded in different orders.
//!
//! Two variants of an untagged enum can make the very same calls, and so can a flattened `None` and
//! an empty `Some`. So the sum also has the hash of each word of the value's `Debug` text.

use std::fmt::{self, Debug, Write};
use std::io;

use rmp_serde::encode::Error;
use serde::{Serialize, Serializer, ser};

pub(crate) fn fingerprint(value: &(impl Serialize + Debug)) -> io::Result<u64> {
    let mut sum = Sum(0);
    value.serialize(&mut sum).map_err(io::Error::other)?;
    let mut words = Words { sum, word: Vec::new() };
    write!(words, "{value:?} ").map_err(io::Error::other)?;
    Ok(words.sum.0)
}

/// Adds each word of a text to a sum, so that their order does not matter.
struct Words {
    sum: Sum,
    word: Vec<u8>,
}

impl Write for Words {
    fn write_str(&mut self, text: &str) -> fmt::Result {
        for byte in text.bytes() {
            if byte.is_ascii_alphanumeric() || byte == b'_' || !byte.is_ascii() {
                self.word.push(byte);
            } else if !self.word.is_empty() {
                self.sum.add("word", &self.word);
                self.word.clear();
            }
        }
        Ok(())
    }
}

struct Sum(u64);

impl Sum {
    /// Adds the FNV-1a hash of one call.
    #[inline]
    fn add(&mut self, method: &str, argument: &[u8]) -> &mut Self {
        let step = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
        let hash = method.as_bytes().iter().fold(0xcbf2_9ce4_8422_2325, step);
        let hash = argument.iter().fold(hash, step);
        self.0 = self.0.wrapping_add((hash ^ (hash >> 32)).wrapping_mul(0x9e37_79b9_7f4a_7c15));
        self
    }
}

/// The methods for a value without parts, each with the bytes that stand for it.
macro_rules! leaves {
    ($($method:ident($($name:tt: $type:ty),*) => $bytes:expr;)*) => {$(
        #[inline]
        fn $method(self, $($name: $type),*) -> Result<(), Error> {
            self.add(stringify!($method), $bytes.as_ref());
            Ok(())
        }
    )*};
}

/// The methods for a value that wraps one other.
macro_rules! wrappers {
    ($($method:ident($($name:tt: $type:ty),*) => $bytes:expr;)*) => {$(
        fn $method<T: Serialize + ?Sized>(self, $($name: $type,)* inner: &T) -> Result<(), Error> {
            inner.serialize(self.add(stringify!($method), $bytes.as_ref()))
        }
    )*};
}

/// The methods that begin a value with many parts.
macro_rules! compounds {
    ($($parts:ident: $method:ident($($name:tt: $type:ty),*) => $bytes:expr;)*) => {$(
        type $parts = Self;

        fn $method(self, $($name: $type),*) -> Result<Self, Error> {
            Ok(self.add(stringify!($method), $bytes.as_ref()))
        }
    )*};
}

/// The traits through which such a value passes its parts.
macro_rules! parts {
    ($($parts:ident: $($method:ident($($name:ident)?)),+;)*) => {$(
        impl ser::$parts for &mut Sum {
            type Ok = ();
            type Error = Error;

            $(fn $method<T>(&mut self, $($name: Name,)? part: &T) -> Result<(), Error>
            where
                T: Serialize + ?Sized,
            {
                $(self.add("field", $name.as_bytes());)?
                part.serialize(&mut **self)
            })+

            fn end(self) -> Result<(), Error> {
                Ok(())
            }
        }
    )*};
}

type Name = &'static str;

impl Serializer for &mut Sum {
    type Ok = ();
    type Error = Error;

    leaves! {
        serialize_bool(value: bool) => [u8::from(value)];
        serialize_i8(value: i8) => value.to_le_bytes();
        serialize_i16(value: i16) => value.to_le_bytes();
        serialize_i32(value: i32) => value.to_le_bytes();
        serialize_i64(value: i64) => value.to_le_bytes();
        serialize_i128(value: i128) => value.to_le_bytes();
        serialize_u8(value: u8) => value.to_le_bytes();
        serialize_u16(value: u16) => value.to_le_bytes();
        serialize_u32(value: u32) => value.to_le_bytes();
        serialize_u64(value: u64) => value.to_le_bytes();
        serialize_u128(value: u128) => value.to_le_bytes();
        serialize_f32(value: f32) => value.to_le_bytes();
        serialize_f64(value: f64) => value.to_le_bytes();
        serialize_char(value: char) => u32::from(value).to_le_bytes();
        serialize_str(value: &str) => value;
        serialize_bytes(value: &[u8]) => value;
        serialize_none() => "";
        serialize_unit() => "";
        serialize_unit_struct(name: Name) => name;
        serialize_unit_variant(_: Name, _: u32, variant: Name) => variant;
    }

    wrappers! {
        serialize_some() => "";
        serialize_newtype_struct(name: Name) => name;
        serialize_newtype_variant(_: Name, _: u32, variant: Name) => variant;
    }

    compounds! {
        SerializeSeq: serialize_seq(_: Option<usize>) => "";
        SerializeMap: serialize_map(_: Option<usize>) => "";
        SerializeTuple: serialize_tuple(_: usize) => "";
        SerializeStruct: serialize_struct(name: Name, _: usize) => name;
        SerializeTupleStruct: serialize_tuple_struct(name: Name, _: usize) => name;
        SerializeStructVariant: serialize_struct_variant(_: Name, _: u32, it: Name, _: usize) => it;
        SerializeTupleVariant: serialize_tuple_variant(_: Name, _: u32, it: Name, _: usize) => it;
    }
}

parts! {
    SerializeSeq: serialize_element();
    SerializeMap: serialize_key(), serialize_value();
    SerializeTuple: serialize_element();
    SerializeStruct: serialize_field(name);
    SerializeTupleStruct: serialize_field();
    SerializeStructVariant: serialize_field(name);
    SerializeTupleVariant: serialize_field();
}
