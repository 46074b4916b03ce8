//! Tells a member from a copy of it that runs at another address.
//!
//! A copy of a data directory has the member's name, its certificate and its list of peers, so it
//! can dial them as that member. Its messages would disturb the real member's, and the end of its
//! connection would look like the member's failure. What it cannot do is answer at the member's
//! address. So every process has a random id, and a connection is accepted under a name only if no
//! other process answers at that name's address.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tidemark_replica::Name;

use super::frame::invalid;

/// Names one run of one node. A disk id would not do, since a clone of a volume has the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessId(u64);

/// This process's id, and the process at the other end of each connection that it has dialled.
#[derive(Clone)]
pub(crate) struct Occupants {
    own: ProcessId,
    by_name: Arc<Mutex<BTreeMap<Name, Arc<ProcessId>>>>,
}

/// Records who answers at one name's address, until it is dropped with the connection.
pub(crate) struct Occupancy {
    occupants: Occupants,
    name: Name,
    process: Arc<ProcessId>,
}

impl Occupants {
    pub fn new() -> Self {
        Self { own: ProcessId(fastrand::u64(..)), by_name: Arc::default() }
    }

    pub fn own(&self) -> ProcessId {
        self.own
    }

    /// Notes that `process` answered when we dialled `name`.
    pub fn note(&self, name: &Name, process: ProcessId) -> Occupancy {
        let process = Arc::new(process);
        self.by_name.lock().insert(name.clone(), process.clone());
        Occupancy { occupants: self.clone(), name: name.clone(), process }
    }

    /// Fails if a process other than `process` answers at the address of `name`. While nobody
    /// answers there the caller is admitted, since a link may work in one direction only.
    pub fn admit(&self, name: &Name, process: ProcessId) -> io::Result<()> {
        match self.by_name.lock().get(name) {
            Some(occupant) if **occupant != process => Err(invalid(format!(
                "another process answers as {name} at {name}'s address. If this is a copy of its \
                 data directory, stop it or give it an --initial-cluster of its own"
            ))),
            _ => Ok(()),
        }
    }
}

impl Drop for Occupancy {
    fn drop(&mut self) {
        let mut by_name = self.occupants.by_name.lock();
        // A link that was replaced may end after its successor has connected.
        if by_name.get(&self.name).is_some_and(|it| Arc::ptr_eq(it, &self.process)) {
            by_name.remove(&self.name);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_caller_is_refused_only_while_another_process_answers_at_its_address() {
        let (occupants, name) = (Occupants::new(), Name::from("n1"));
        let (member, copy) = (ProcessId(1), ProcessId(2));
        assert!(occupants.admit(&name, copy).is_ok());

        let replaced = occupants.note(&name, member);
        let current = occupants.note(&name, member);
        drop(replaced);
        assert!(occupants.admit(&name, member).is_ok());
        assert!(occupants.admit(&name, copy).is_err());
        assert!(occupants.admit(&"n2".into(), copy).is_ok());

        drop(current);
        assert!(occupants.admit(&name, copy).is_ok());
    }
}
