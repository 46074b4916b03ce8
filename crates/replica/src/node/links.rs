//! Remembers what the host has said about its connections, and tells a dead leader from a closed connection.
//!
//! A proxy that closes connections does so for all followers at once. If they took that for the leader's death,
//! they would grant each other's pre-votes and depose it. A process that has died also answers no new
//! connection, and sends nothing more.
//!
//! This only brings an election forward, which a timeout may do too. So it cannot harm safety.

use std::collections::BTreeMap;

use crate::ids::Name;

#[derive(Default)]
pub(crate) struct Links {
    /// Why each name could not be dialled, until it has been.
    failures: BTreeMap<Name, String>,
    /// The leader, if a connection from it has ended and nothing has come from it since.
    hung_up: Option<Name>,
}

impl Links {
    pub fn note_connected(&mut self, name: &Name) {
        self.failures.remove(name);
    }

    pub fn note_unreachable(&mut self, name: &Name, cause: &str) {
        self.failures.insert(name.clone(), cause.to_owned());
    }

    pub fn failures(&self) -> &BTreeMap<Name, String> {
        &self.failures
    }

    /// Forgets the failures of the names that the host has stopped dialling.
    pub fn retain(&mut self, is_dialled: impl Fn(&Name) -> bool) {
        self.failures.retain(|name, _| is_dialled(name));
    }

    pub fn note_hung_up(&mut self, leader: &Name) {
        self.hung_up = Some(leader.clone());
    }

    pub fn note_heard(&mut self, name: &Name) {
        self.hung_up.take_if(|leader| leader == name);
    }

    /// Whether the leader can neither be dialled nor heard.
    pub fn is_dead(&self, leader: &Name) -> bool {
        self.hung_up.as_ref() == Some(leader) && self.failures.contains_key(leader)
    }
}
