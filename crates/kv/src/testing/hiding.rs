//! Two serial models side by side. One hides every range that it deletes, and the other never does.

use tidemark_etcd::pb::RangeRequest;

use super::{ENTRY_BYTES_MAX, Serial};
use crate::entry::kind;
use crate::sweep::{FindHidden, Hidden, Sweep};
use crate::{Command, Refusal, Request, Response, View, read};

/// The models. They have the same revisions, and must give the same answers.
pub struct Twins {
    /// Its deletes of ranges and its revocations are range tombstones.
    pub hiding: Serial,
    /// Its entries list every key. It has a void entry for each step of a sweep.
    pub listing: Serial,
}

impl Default for Twins {
    fn default() -> Self {
        Self { hiding: Serial::upgraded(), listing: Serial::upgraded() }
    }
}

impl Twins {
    /// Runs `request` on both.
    pub fn run(&mut self, request: &Request) -> Result<Response, Refusal> {
        let answer = self.hiding.run_hiding(request);
        assert_eq!(answer, self.listing.run(request), "{request:?}");
        answer
    }

    /// Makes one round of the sweep, and returns whether there was anything to do.
    pub fn sweep(&mut self, keys_max: u32) -> bool {
        let round = round_of_sweep(&self.hiding.state, keys_max);
        for request in &round {
            self.hiding.run(request).unwrap();
        }
        self.level();
        !round.is_empty()
    }

    /// Adds the void entries that `listing` lacks.
    pub fn level(&mut self) {
        while self.listing.log.len() < self.hiding.log.len() {
            self.listing.append(kind::MEMBERSHIP, "members".into());
        }
    }

    /// Panics unless `view`, which has applied all of `hiding`, answers `range` as `listing` does.
    pub fn check(&self, view: &impl View, range: RangeRequest) {
        let request = Request::Range(range);
        assert_eq!(read(view, &request), read(&self.listing.state, &request), "{request:?}");
    }
}

impl Serial {
    /// Like [`Self::run`], but every range counts as large.
    pub fn run_hiding(&mut self, request: &Request) -> Result<Response, Refusal> {
        request.validate()?;
        self.run_as_draft(request, (ENTRY_BYTES_MAX, 0))
    }
}

/// The requests of the next round of the sweep, in order. There are none if `view` has no range tombstone.
pub fn round_of_sweep(view: &impl View, keys_max: u32) -> Vec<Request> {
    let request = Request::Command(Command::FindHidden(FindHidden { keys_max }));
    let Ok(Response::Command(reply)) = read(view, &request) else { panic!("it cannot be read") };
    let Hidden { keys, note, .. } = reply.decode_body().unwrap();
    let commands = note.map(|note| [Command::Sweep(Sweep { keys }), Command::NoteSwept(note)]);
    commands.into_iter().flatten().map(Request::Command).collect()
}
