//! Converts between a type and its form on the wire.

use std::collections::BTreeMap;

use tidemark_formats::ClusterVersion;
use tidemark_log::{Index, Position, Term};

use crate::saved::history::{History, Openings};
use crate::{DiskId, InitToken, Losses, Name};

/// Bytes that are not a message.
#[derive(Debug, thiserror::Error)]
#[error("malformed peer message: {0}")]
pub struct WireError(pub &'static str);

/// The form in which a `T` travels.
pub trait Carries<T>: Sized {
    /// Prepares a value to be sent.
    fn pack(value: &T) -> Self;
    /// The value that was sent.
    fn unpack(self) -> T;
}

macro_rules! travel_as_they_are {
    ($($plain:ty),*) => {$(
        impl Carries<Self> for $plain {
            fn pack(value: &Self) -> Self {
                value.clone()
            }

            fn unpack(self) -> Self {
                self
            }
        }
    )*};
}

travel_as_they_are!([u8; 8], bool, u64, usize, String, Name, DiskId, InitToken, ClusterVersion);
travel_as_they_are!(Index, Term, Position, History, Openings, Losses, BTreeMap<Name, String>);

impl<T, W: Carries<T>> Carries<Option<T>> for Option<W> {
    fn pack(value: &Option<T>) -> Self {
        value.as_ref().map(W::pack)
    }

    fn unpack(self) -> Option<T> {
        self.map(W::unpack)
    }
}

impl<T, W: Carries<T>> Carries<Vec<T>> for Vec<W> {
    fn pack(values: &Vec<T>) -> Self {
        values.iter().map(W::pack).collect()
    }

    fn unpack(self) -> Vec<T> {
        self.into_iter().map(W::unpack).collect()
    }
}

impl<A, B, V: Carries<A>, W: Carries<B>> Carries<(A, B)> for (V, W) {
    fn pack((first, second): &(A, B)) -> Self {
        (V::pack(first), W::pack(second))
    }

    fn unpack(self) -> (A, B) {
        (self.0.unpack(), self.1.unpack())
    }
}

/// Defines the struct that carries another, field by field. It does not compile unless it names them all.
macro_rules! wire_struct {
    ($(#[$meta:meta])* $vis:vis $name:ident carries $carried:path {
        $($field:ident: $form:ty),* $(,)?
    } $(without $($local:ident),+)?) => {
        $(#[$meta])*
        #[derive(serde::Serialize, serde::Deserialize)]
        $vis struct $name {
            $($field: $form),*
        }

        impl $crate::wire::carry::Carries<$carried> for $name {
            fn pack(value: &$carried) -> Self {
                Self { $($field: $crate::wire::carry::Carries::pack(&value.$field)),* }
            }

            fn unpack(self) -> $carried {
                $carried {
                    $($field: $crate::wire::carry::Carries::unpack(self.$field),)*
                    $($($local: Default::default(),)+)?
                }
            }
        }
    };
}

/// Likewise for an enum whose variants have no fields.
macro_rules! wire_enum {
    ($vis:vis $name:ident carries $carried:ty { $($variant:ident),* $(,)? }) => {
        #[derive(serde::Serialize, serde::Deserialize)]
        $vis enum $name {
            $($variant),*
        }

        impl $crate::wire::carry::Carries<$carried> for $name {
            fn pack(value: &$carried) -> Self {
                match value { $(<$carried>::$variant => Self::$variant),* }
            }

            fn unpack(self) -> $carried {
                match self { $(Self::$variant => <$carried>::$variant),* }
            }
        }
    };
}

pub(super) use {wire_enum, wire_struct};
