//! A command takes the same paths as any write: between nodes, through the overlay, and as a draft.

use tidemark_formats::ClusterVersion;
use tidemark_log::Index;

use crate::testing::{ENTRY_BYTES_MAX, Serial, compact, compacted, contents, put};
use crate::{
    Command, Context, Cost, Draft, Effects, EncodedResponse, GetCompacted, Meter, Outcome, Refusal,
    Request, Sequencer, Table, prefetch,
};

/// A state at revision 3, and a sequencer that goes on from there.
fn three_puts() -> (Serial, Sequencer) {
    let mut model = Serial::default();
    for key in ["a", "b", "c"] {
        model.run(&put(key, "sold")).unwrap();
    }
    (model, Sequencer::new(Index(3), ENTRY_BYTES_MAX))
}

fn sequence(model: &Serial, sequencer: &mut Sequencer, request: &Request, index: u64) -> Outcome {
    let ticket = sequencer.begin();
    sequencer.evaluate(ticket, request, prefetch(&model.state, request), Index(index))
}

#[test]
fn a_compaction_is_one_row_whose_bytes_are_kept_and_that_no_range_shows() {
    let (mut model, _) = three_puts();
    assert_eq!(model.run(&compact(2)).unwrap().revision(), 4);
    assert_eq!((compacted(&model.state), contents(&model.state).unwrap().len()), (2, 3));
    let rows =
        Effects::of(&model.log[3]).flatten().map(|it| (it.table, it.key, it.content.unwrap().1));
    let row = (Table::Settings, "compacted".into(), vec![0, 0, 0, 0, 0, 0, 0, 2].into());
    assert_eq!(rows.collect::<Vec<_>>(), [row]);
}

#[test]
fn commands_and_their_answers_keep_their_bytes() {
    let (mut model, _) = three_puts();
    let get = Request::Command(Command::GetCompacted(GetCompacted {}));
    for (request, sent, answered) in
        [(compact(2), &[16, 8, 2][..], &[][..]), (get, &[17], &[16, 2])]
    {
        let mut bytes = Vec::new();
        request.encode(&mut bytes);
        assert_eq!((&bytes[..], request.encoded_len()), (sent, sent.len()));
        assert_eq!(Request::decode(bytes.into()).as_ref(), Ok(&request));
        let response = model.run(&request).unwrap();
        let encoded = EncodedResponse::new(&response);
        assert_eq!(encoded.body.concat(), answered);
        assert_eq!(encoded.decode(&request), Some(response));
    }
}

#[test]
fn a_compaction_sees_one_that_has_not_been_applied() {
    let (model, mut sequencer) = three_puts();
    assert!(matches!(sequence(&model, &mut sequencer, &compact(3), 4), Outcome::Write { .. }));
    let second = sequence(&model, &mut sequencer, &compact(2), 5);
    assert!(
        matches!(second, Outcome::Refused { refusal: Refusal::PastRevision, .. }),
        "{second:?}"
    );
}

#[test]
fn a_drafted_compaction_is_judged_at_the_index_that_it_takes() {
    for revision in [2, 4] {
        let ((model, mut sequencer), request) = (three_puts(), compact(revision));
        let (ticket, meter) = (sequencer.begin_draft(&request), Meter::new(Cost::UNLIMITED));
        let mut draft =
            Draft::new(&model.state, &request, ticket.context(), ENTRY_BYTES_MAX, &meter);
        sequence(&model, &mut sequencer, &put("d", "sold"), 4);
        let outcome = sequencer.adopt(ticket, &request, &mut draft, Index(5), usize::MAX);
        let Outcome::Write { response, .. } = outcome else { panic!("{outcome:?}") };
        assert_eq!(response.finish().revision(), 5);
    }
}

#[test]
fn a_command_is_refused_while_the_cluster_has_an_earlier_version() {
    let (model, mut sequencer) = three_puts();
    sequencer.set_context(Context { version: ClusterVersion(9), ..Context::default() });
    let outcome = sequence(&model, &mut sequencer, &compact(3), 4);
    assert!(matches!(outcome, Outcome::Refused { refusal: Refusal::UpgradeUnfinished, .. }));
}
