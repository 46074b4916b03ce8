//! A prepared write against the same write as the sequencer evaluates it.

use std::borrow::Cow;

use tidemark_log::Index;

use crate::prefetch::prefetch_unprepared;
use crate::testing::{ENTRY_BYTES_MAX, Requests, Serial};
use crate::{Heading, Sequencer, Turn, View, prefetch, revision};

#[test]
fn preparing_a_write_changes_no_byte_of_its_entry_or_its_answer() {
    let mut prepared = 0;
    for seed in 0..200 {
        let (mut requests, mut model) = (Requests::new(seed), Serial::default());
        for _ in 0..200 {
            let at = model.state.applied().index;
            let request = requests.next(revision(at));
            if request.validate().is_err() {
                continue;
            }
            let rng = &mut requests.rng;
            let heading =
                Heading { link: rng.bool().then_some(5), forwarded_as: rng.bool().then_some(6) };
            // The revisions in a receipt take more bytes at the later indexes.
            let index = Index(at.0 + [1, 2, 200, 20_000][rng.usize(..4)]);
            let entry_bytes_max = [20, ENTRY_BYTES_MAX, ENTRY_BYTES_MAX][rng.usize(..3)];
            let room = [20, usize::MAX, usize::MAX][rng.usize(..3)];
            let [with, without] = [true, false].map(|prepares| {
                let mut sequencer = Sequencer::new(at, entry_bytes_max);
                let ticket = sequencer.begin();
                let mut batch = if prepares {
                    prefetch(&model.state, &request)
                } else {
                    prefetch_unprepared(&model.state, &request)
                };
                prepared += usize::from(batch.prepared[0].is_some());
                let turn = Turn { index, heading, reply_bytes_max: room };
                let request = || Ok(Cow::Borrowed(&request));
                format!("{:?}", sequencer.order(&ticket, &mut batch, 0, request, turn))
            });
            assert_eq!(with, without, "seed {seed}: {request:?}");
            drop(model.run(&request));
        }
    }
    assert!(prepared > 5000, "only {prepared} writes were prepared");
}
