//! Mutants: deliberate bugs, each of which breaks one safety rule.
//!
//! A test that passes proves little unless it fails when the code is wrong. So the simulator
//! activates each mutant in turn, and requires that some check notices. A rule marks the place where
//! it can be broken with [`mutant!`]:
//!
//! ```
//! # use tidemark_mutant::mutant;
//! fn allows_vote_for(ack_mark: u64, candidate_last: u64) -> bool {
//!     mutant!(VoteBelowMark => return true);
//!     candidate_last >= ack_mark
//! }
//! # assert!(!allows_vote_for(10, 9));
//! ```
//!
//! The macro expands to nothing unless this crate's `enabled` feature is on. Only the `mutants`
//! feature of a crate that tests them turns it on, and the `tidemark` binary then refuses to compile.

#[macro_use]
mod areas;

use std::cell::Cell;
use std::marker::PhantomData;
use std::str::FromStr;
use std::sync::OnceLock;

/// Whether the mutants are compiled in.
pub const ENABLED: bool = cfg!(feature = "enabled");

/// Runs a statement, usually a `return`, if the named [`Mutant`] is active on this thread.
#[cfg(feature = "enabled")]
#[macro_export]
macro_rules! mutant {
    ($name:ident => $bug:expr) => {
        if $crate::Mutant::$name.is_active() {
            $bug;
        }
    };
}

/// Expands to nothing, because the `enabled` feature is off.
#[cfg(not(feature = "enabled"))]
#[macro_export]
macro_rules! mutant {
    ($name:ident => $bug:expr) => {};
}

/// Calls the macro of each area in the brackets, and then declares all that they have listed.
macro_rules! declare_mutants {
    ([$next:ident $($rest:ident)*] $($listed:tt)*) => {
        $next! { [$($rest)*] $($listed)* }
    };
    ([] $($area:ident { $($(#[$doc:meta])* $name:ident,)* })*) => {
        /// A deliberate bug.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Mutant {
            $($($(#[$doc])* $name,)*)*
        }

        /// A part of the system that has its own list of mutants.
        #[derive(Clone, Copy, Debug, PartialEq, Eq)]
        pub enum Area {
            $(#[doc = "See its file in `areas`."] $area,)*
        }

        impl Mutant {
            /// Every mutant.
            pub const ALL: &[Self] = &[$($(Self::$name,)*)*];

            /// The mutant's name in the code.
            pub fn name(self) -> &'static str {
                match self {
                    $($(Self::$name => stringify!($name),)*)*
                }
            }

            /// The area that lists the mutant.
            pub fn area(self) -> Area {
                match self {
                    $($(Self::$name)|* => Area::$area,)*
                }
            }
        }

        /// Calls a macro once for each area, with the area's name and then those of its mutants.
        /// So each mutant can have a test of its own.
        #[macro_export]
        macro_rules! for_each_area {
            ($callback:ident) => {
                $($callback! { $area $($name)* })*
            };
        }
    };
}

declare_mutants! { [agreement archive calls deletes disks histories leases ledger locks members promotions rights standby store] }

static ACTIVE_IN_PROCESS: OnceLock<Mutant> = OnceLock::new();

thread_local! {
    static ACTIVE: Cell<Option<Mutant>> = const { Cell::new(None) };
    static BESIDE: Cell<Option<Mutant>> = const { Cell::new(None) };
}

impl Mutant {
    /// Whether this mutant is active on this thread. Code that ships uses [`mutant!`] instead.
    pub fn is_active(self) -> bool {
        let active = || ACTIVE.get().or_else(|| ACTIVE_IN_PROCESS.get().copied());
        ENABLED && [active(), BESIDE.get()].contains(&Some(self))
    }
}

impl FromStr for Mutant {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        let all = Self::ALL.iter().copied();
        all.clone().find(|mutant| mutant.name().eq_ignore_ascii_case(name)).ok_or_else(|| {
            format!("choose one of {}", all.map(Self::name).collect::<Vec<_>>().join(", "))
        })
    }
}

/// Keeps a mutant active on this thread until it is dropped.
#[must_use = "the mutant is active only while this is held"]
pub struct Activation {
    previous: Option<Mutant>,
    /// It must be dropped on the thread that made it.
    not_send: PhantomData<*const ()>,
}

/// Makes `mutant` the only active one on this thread, or none.
///
/// # Panics
///
/// If a mutant is asked for and they are not compiled in. The test would run the correct code.
pub fn activate(mutant: Option<Mutant>) -> Activation {
    assert!(ENABLED || mutant.is_none(), "{mutant:?} needs a build with `--features mutants`");
    Activation { previous: ACTIVE.replace(mutant), not_send: PhantomData }
}

/// Runs `test` with `mutant` active beside any other, if they are compiled in. This is for a rule that must do
/// by itself, although the one that `mutant` breaks would catch the same fault.
pub fn beside<T>(mutant: Mutant, test: impl FnOnce() -> T) -> T {
    let previous = BESIDE.replace(Some(mutant));
    let outcome = test();
    BESIDE.set(previous);
    outcome
}

/// Makes `mutant` active on every thread, until the process ends. This is for code that starts its own threads.
///
/// # Panics
///
/// If the mutants are not compiled in, or the process has one already.
pub fn activate_in_process(mutant: Mutant) {
    let _refused_unless_compiled_in = activate(Some(mutant));
    ACTIVE_IN_PROCESS.set(mutant).expect("a process has one mutant");
}

impl Drop for Activation {
    fn drop(&mut self) {
        ACTIVE.set(self.previous);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_broken() -> bool {
        mutant!(NeverDoubt => return true);
        false
    }

    #[test]
    #[cfg_attr(not(feature = "enabled"), should_panic(expected = "--features mutants"))]
    fn a_mutant_is_active_only_on_its_own_thread_and_while_its_guard_lives() {
        let activation = activate(Some(Mutant::NeverDoubt));
        assert!(is_broken());
        assert!(!std::thread::spawn(is_broken).join().unwrap());
        drop(activation);
        assert!(!is_broken());
    }

    #[test]
    fn every_mutant_can_be_named() {
        for mutant in Mutant::ALL {
            assert_eq!(mutant.name().to_lowercase().parse(), Ok(*mutant));
        }
    }
}
