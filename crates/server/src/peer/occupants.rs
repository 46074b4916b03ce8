//! Tells a member from a copy of it that runs at another address.
//!
//! A copy of a data directory has the member's name, its certificate and its list of peers, so it
//! can dial them as that member. Its messages would be taken for the member's, and the end of its
//! connection for the member's failure. What it cannot do is answer at the member's address. So
//! every process has a random id, and a caller is heard only once we have dialled the address of its
//! name and the same process has answered. The process that answers there is the *occupant*.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidemark_replica::Name;
use tokio::sync::{Notify, watch};
use tokio::time::timeout;

use super::frame::invalid;

/// Names one run of one node. A disk id would not do, since a clone of a volume has the same one.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct ProcessId(u64);

/// This process's id, and who answers at each address that it dials.
#[derive(Clone)]
pub(crate) struct Occupants {
    own: ProcessId,
    by_name: Arc<watch::Sender<BTreeMap<Name, Dialled>>>,
}

struct Dialled {
    /// Which [`Occupancy`] this belongs to.
    link: u64,
    address: Arc<str>,
    occupant: Option<ProcessId>,
    challenged: Arc<Notify>,
}

/// The record of one address that this node dials. It lasts as long as the link to that address.
pub(crate) struct Occupancy {
    occupants: Occupants,
    name: Name,
    link: u64,
    challenged: Arc<Notify>,
}

/// The check of one inbound connection.
pub(crate) struct CallerCheck {
    occupants: Occupants,
    name: Name,
    process: ProcessId,
    admission: Admission,
}

/// The address at which a caller has been found to answer. It has none if its name was not being dialled.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
#[must_use]
pub(crate) struct Admission(Option<Arc<str>>);

impl Admission {
    /// Whether the replica may be given that caller's messages, if it now has this address for its name.
    ///
    /// The replica knows a member's address before that is dialled: at each start, and when a membership
    /// brings a name. A copy that has been let through as an outsider would otherwise pass for that member.
    pub fn holds_for(&self, listed: Option<&str>) -> bool {
        listed.is_none() || listed == self.0.as_deref()
    }
}

impl Occupants {
    pub fn new() -> Self {
        Self { own: ProcessId(fastrand::u64(1..)), by_name: Arc::default() }
    }

    pub fn own(&self) -> ProcessId {
        self.own
    }

    /// Notes that this node has an address for `name`, at which nobody has answered yet.
    pub fn start_dialling(&self, name: &Name, address: &str) -> Occupancy {
        let (link, challenged) = (fastrand::u64(..), Arc::<Notify>::default());
        self.by_name.send_modify(|by_name| {
            by_name.insert(
                name.clone(),
                Dialled {
                    link,
                    address: address.into(),
                    occupant: None,
                    challenged: challenged.clone(),
                },
            );
        });
        Occupancy { occupants: self.clone(), name: name.clone(), link, challenged }
    }

    /// Fails if a process other than `process` answers at the address of `name`.
    pub fn admit(&self, name: &Name, process: ProcessId) -> io::Result<()> {
        let by_name = self.by_name.borrow();
        let is_another = |it: &&Dialled| it.occupant.is_some_and(|occupant| occupant != process);
        if let Some(dialled) = by_name.get(name).filter(is_another) {
            dialled.challenged.notify_one();
            return Err(invalid(format!(
                "another process answers as {name} at {name}'s address. If this is a copy of its \
                 data directory, stop it or give it an --initial-cluster of its own"
            )));
        }
        Ok(())
    }

    /// Starts to check a connection from `process`, which calls itself `name`.
    pub fn check(&self, name: &Name, process: ProcessId) -> CallerCheck {
        CallerCheck {
            occupants: self.clone(),
            name: name.clone(),
            process,
            admission: Admission::default(),
        }
    }
}

impl CallerCheck {
    /// Succeeds if the caller's next messages may be delivered. While nobody answers at its name's
    /// address, it waits for up to `wait_max`. A caller whose name has no address yet is let through
    /// to the replica, which knows that it has no seat.
    ///
    /// Clones of A, B and C run as a cluster of their own and remove E, while the real A is down. If
    /// D heard the clone of A, it would take that membership for a committed one and spread it.
    pub async fn admit(&mut self, wait_max: Duration) -> io::Result<Admission> {
        // Once confirmed, a caller is still heard when only our own connection to it has broken.
        let address = self.occupants.by_name.borrow().get(&self.name).map(|it| it.address.clone());
        if address != self.admission.0 {
            let name = &self.name;
            let mut by_name = self.occupants.by_name.subscribe();
            let is_known = |it: &BTreeMap<Name, Dialled>| {
                it.get(name).is_none_or(|dialled| dialled.occupant.is_some())
            };
            let Ok(Ok(known)) = timeout(wait_max, by_name.wait_for(is_known)).await else {
                return Err(invalid(format!(
                    "it calls itself {name}, but nobody answers at {name}'s address. It is a copy, \
                     or this node cannot reach it: check the network and --initial-cluster"
                )));
            };
            let occupied = known.get(name).filter(|it| it.occupant == Some(self.process));
            self.admission = Admission(occupied.map(|it| it.address.clone()));
        }
        self.occupants.admit(&self.name, self.process)?;
        Ok(self.admission.clone())
    }
}

impl Occupancy {
    /// Completes once a caller has been refused because it is not the occupant.
    pub async fn challenged(&self) {
        self.challenged.notified().await;
    }

    /// Records who answers at the address now.
    pub fn set(&self, occupant: Option<ProcessId>) {
        self.occupants.by_name.send_modify(|by_name| {
            if let Some(dialled) = by_name.get_mut(&self.name).filter(|it| it.link == self.link) {
                dialled.occupant = occupant;
            }
        });
    }
}

impl Drop for Occupancy {
    fn drop(&mut self) {
        // A link that was replaced may end after its successor has started.
        self.occupants.by_name.send_modify(|by_name| {
            if by_name.get(&self.name).is_some_and(|it| it.link == self.link) {
                by_name.remove(&self.name);
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::fixture::PATIENCE;

    const MEMBER: ProcessId = ProcessId(1);
    const COPY: ProcessId = ProcessId(2);
    const SEAT: &str = "n1:1";

    #[tokio::test]
    async fn a_caller_waits_until_it_answers_at_its_address_and_is_then_heard_without_that() {
        let (occupants, name) = (Occupants::new(), Name::from("n1"));
        let address = occupants.start_dialling(&name, SEAT);
        let mut member = occupants.check(&name, MEMBER);
        assert!(member.admit(Duration::ZERO).await.is_err());

        let (admitted, ()) = tokio::join!(member.admit(PATIENCE), async {
            tokio::task::yield_now().await;
            address.set(Some(MEMBER));
        });
        assert!(admitted.unwrap().holds_for(Some(SEAT)));
        address.set(None);
        assert!(member.admit(Duration::ZERO).await.unwrap().holds_for(Some(SEAT)));

        // Its machine was replaced, but the old process still runs.
        address.set(Some(COPY));
        assert!(member.admit(PATIENCE).await.is_err());
    }

    #[tokio::test]
    async fn a_copy_is_heard_only_while_its_name_has_no_address() {
        let (occupants, name) = (Occupants::new(), Name::from("n1"));
        let mut copy = occupants.check(&name, COPY);
        let admission = copy.admit(Duration::ZERO).await.unwrap();
        assert!(admission.holds_for(None));
        assert!(
            !admission.holds_for(Some(SEAT)),
            "the replica has an address that is yet to be dialled"
        );

        let replaced = occupants.start_dialling(&name, SEAT);
        let address = occupants.start_dialling(&name, SEAT);
        replaced.set(Some(COPY));
        drop(replaced);
        assert!(copy.admit(Duration::ZERO).await.is_err());
        address.set(Some(MEMBER));
        assert!(copy.admit(PATIENCE).await.is_err());
        assert!(occupants.admit(&name, COPY).is_err());
        assert!(occupants.admit(&name, MEMBER).is_ok());
    }

    #[tokio::test]
    async fn a_copy_that_was_called_back_as_an_outsider_does_not_pass_for_the_member() {
        let (occupants, name) = (Occupants::new(), Name::from("n1"));
        let called_back = occupants.start_dialling(&name, "staging:1");
        called_back.set(Some(COPY));
        let mut copy = occupants.check(&name, COPY);
        let admission = copy.admit(Duration::ZERO).await.unwrap();
        assert!(admission.holds_for(None) && !admission.holds_for(Some(SEAT)));

        let _seat = occupants.start_dialling(&name, SEAT);
        assert!(copy.admit(Duration::ZERO).await.is_err());
    }
}
