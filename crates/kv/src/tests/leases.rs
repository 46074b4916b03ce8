//! Revocations that race with puts, leases of many keys, and the bytes of the leases' rows.

use bytes::Bytes;
use tidemark_etcd::pb::{DeleteRangeRequest, LeaseGrantRequest, PutRequest, RangeRequest};
use tidemark_log::{Index, Term};

use crate::lease::{AdvanceClock, Close, Closed, Deadline, Expire, Revoke, Revoked};
use crate::testing::{ENTRY_BYTES_MAX, Serial, contents, everything};
use crate::{
    Command, Context, Cost, Draft, Effects, LeaderTime, MemoryState, Meter, Outcome, Refusal,
    Request, Response, Sequencer, Table, View, prefetch, read,
};

fn grant(id: i64) -> Request {
    Request::Command(Command::Grant(LeaseGrantRequest { id, ttl: 60 }))
}

fn revoke(id: i64, is_closed: bool) -> Request {
    Request::Command(Command::Revoke(Revoke { id, is_closed }))
}

fn hold(key: impl Into<Bytes>, lease: i64) -> Request {
    Request::Put(PutRequest {
        key: key.into(),
        value: "held".into(),
        lease,
        ..PutRequest::default()
    })
}

fn draw(rng: &mut fastrand::Rng) -> Request {
    let (key, id) = (Bytes::from(vec![rng.u8(..5)]), rng.choice([1, 2, -1]).unwrap());
    match rng.u8(..12) {
        0..2 => grant(id),
        2 => revoke(id, false),
        3 => hold(key, 0),
        4 => Request::Put(PutRequest { key, ignore_lease: true, ..PutRequest::default() }),
        5 => Request::DeleteRange(DeleteRangeRequest {
            key,
            range_end: "\x03".into(),
            prev_kv: false,
        }),
        _ => hold(key, id),
    }
}

fn effects_of<R>(outcome: Outcome<R>) -> Result<Option<Bytes>, Refusal> {
    match outcome {
        Outcome::Write { effects, .. } => Ok(Some(effects)),
        Outcome::Refused { refusal, .. } => Err(refusal),
        Outcome::Read { .. } | Outcome::ReplyTooLarge { .. } => Ok(None),
    }
}

/// Several requests read one view, some as drafts, and are then sequenced one after another.
#[test]
fn requests_that_race_with_a_revocation_make_the_entries_of_a_serial_run() {
    let (mut rng, mut model) = (fastrand::Rng::with_seed(1), Serial::default());
    let mut deletions = 0;
    for _ in 0..3000 {
        let view: MemoryState = model.state.clone();
        let mut sequencer = Sequencer::new(view.applied().index, ENTRY_BYTES_MAX);
        let requests: Vec<_> = (0..8).map(|_| draw(&mut rng)).collect();
        let tickets: Vec<_> = requests
            .iter()
            .map(|it| (rng.u8(..3) == 0).then(|| sequencer.begin_draft(it)))
            .collect();
        for (request, ticket) in requests.iter().zip(tickets) {
            let index = model.next_index();
            let got = if let Some(ticket) = ticket {
                let meter = Meter::new(Cost::UNLIMITED);
                let mut draft =
                    Draft::new(&view, request, ticket.context(), ENTRY_BYTES_MAX, &meter);
                effects_of(sequencer.adopt(ticket, request, &mut draft, index, usize::MAX))
            } else {
                let ticket = sequencer.begin();
                effects_of(sequencer.evaluate(ticket, request, prefetch(&view, request), index))
            };
            if got.as_ref().is_err_and(|refusal| refusal.is_transient()) {
                continue;
            }
            let outcome = model.run(request);
            let entry = model.log.last().filter(|entry| entry.index == index);
            assert_eq!(got, outcome.map(|_| entry.map(|it| it.payload.clone())), "{request:?}");
            if let (Request::Command(_), Some(entry)) = (request, entry) {
                deletions += Effects::of(entry).on_keys().count();
            }
        }
    }
    assert!(deletions > 500, "revocations deleted only {deletions} keys");
}

#[test]
fn a_late_revocation_of_a_closed_lease_does_not_end_a_new_one_of_the_same_id() {
    let mut model = Serial::default();
    for request in [grant(7), close(7), revoke(7, true), grant(7), hold("new", 7), revoke(7, true)]
    {
        model.run(&request).unwrap();
    }
    assert_eq!(contents(&model.state).unwrap()[0].lease, 7);
}

#[test]
fn the_rows_of_leases_keep_their_bytes() {
    let (state, mut sequencer) =
        (MemoryState::default(), Sequencer::new(Index(0), ENTRY_BYTES_MAX));
    let time = LeaderTime { term: Term(3), millis: 9, lost_through: Index(4) };
    sequencer.set_context(Context { time, ..Context::default() });
    let advance = Request::Command(Command::AdvanceClock(AdvanceClock { swept: 8 }));
    let mut rows = Vec::new();
    for (index, request) in (1..).map(Index).zip([advance, grant(7)]) {
        let ticket = sequencer.begin();
        let outcome = sequencer.evaluate(ticket, &request, prefetch(&state, &request), index);
        let effects = Effects::new(index, effects_of(outcome).unwrap().unwrap()).flatten();
        rows.extend(effects.map(|it| (it.table, it.key, it.content.unwrap().1)));
    }
    let expected: [(_, &[u8], &[u8]); 3] = [
        (Table::Settings, b"lease-clock", &[8, 9, 16, 8, 24, 9, 32, 3, 40, 9, 48, 4]),
        (Table::Deadlines, b"\0\0\0\0\0\0\xeb\x63\0\0\0\0\0\0\0\x07", &[]),
        (Table::Leases, b"\0\0\0\0\0\0\0\x07", &[8, 60, 16, 9, 24, 227, 214, 3]),
    ];
    assert_eq!(rows, expected.map(|(table, key, value)| (table, key.into(), value.into())));
}

fn close(id: i64) -> Request {
    Request::Command(Command::Close(Close { id, if_due_at: None }))
}

#[test]
fn only_one_command_finds_a_lease_open_and_ends_it() {
    let mut model = Serial::default();
    let mut run = |request| match model.run(&request) {
        Ok(Response::Command(reply)) => reply,
        other => panic!("{other:?}"),
    };
    for closings in [0, 2] {
        run(grant(7));
        for earlier in 0..closings {
            assert_eq!(run(close(7)).decode_body::<Closed>().unwrap().was_closed, earlier > 0);
        }
        let revoked: Revoked = run(revoke(7, false)).decode_body().unwrap();
        assert_eq!(revoked.was_closed, closings > 0);
    }
}

#[test]
fn a_key_of_a_closed_lease_cannot_be_updated_even_by_a_put_that_was_read_before_the_closing() {
    let update =
        Request::Put(PutRequest { key: "a".into(), ignore_lease: true, ..PutRequest::default() });
    let mut model = Serial::default();
    for request in [grant(7), hold("a", 7), update.clone()] {
        model.run(&request).unwrap();
    }
    let (view, index) = (&model.state, model.next_index());
    let mut sequencer = Sequencer::new(view.applied().index, ENTRY_BYTES_MAX);
    let drafted = sequencer.begin_draft(&update);
    let meter = Meter::new(Cost::UNLIMITED);
    let mut draft = Draft::new(view, &update, drafted.context(), ENTRY_BYTES_MAX, &meter);
    let mut order = |request: &Request, index| {
        let ticket = sequencer.begin();
        effects_of(sequencer.evaluate(ticket, request, prefetch(view, request), index))
    };
    order(&close(7), index).unwrap();
    assert_eq!(order(&update, index + 1), Err(Refusal::LeaseNotFound));
    let adopted = sequencer.adopt(drafted, &update, &mut draft, index + 1, usize::MAX);
    assert_eq!(effects_of(adopted), Err(Refusal::LeaseNotFound));

    model.run(&close(7)).unwrap();
    assert_eq!(model.run(&update), Err(Refusal::LeaseNotFound));
}

#[test]
fn leases_end_together_only_if_one_transaction_could_delete_their_keys() {
    for (sizes, value_len, is_taken) in [
        (&[64, 64][..], 1, true),
        (&[64, 65], 1, false),
        (&[200], 1, true),
        (&[9, 9], 64_000, false),
        (&[18], 64_000, true),
    ] {
        let (mut model, mut deadlines) = (Serial::default(), Vec::new());
        for (id, &keys) in (1..).zip(sizes) {
            let holds = (0..keys).map(|number| {
                let (key, value) = (format!("{id}/{number}").into(), vec![0; value_len].into());
                Request::Put(PutRequest { key, value, lease: id, ..PutRequest::default() })
            });
            for request in [grant(id)].into_iter().chain(holds).chain([close(id)]) {
                model.run(&request).unwrap();
            }
            deadlines.push(Deadline { at: 1000, id });
        }
        let expire = Request::Command(Command::Expire(Expire { deadlines }));
        let mut sequencer = Sequencer::new(model.state.applied().index, ENTRY_BYTES_MAX);
        let (ticket, rows) = (sequencer.begin(), prefetch(&model.state, &expire));
        let outcome = effects_of(sequencer.evaluate(ticket, &expire, rows, model.next_index()));
        let deleted =
            outcome.map(|it| Effects::new(model.next_index(), it.unwrap()).on_keys().count());
        assert_eq!(
            deleted,
            if is_taken { Ok(sizes.iter().sum()) } else { Err(Refusal::TooCostly) }
        );
    }
}

/// These deletions fit one entry, but only without their rows. So they are hidden, and keep their history.
#[test]
fn the_end_of_a_lease_describes_the_rows_that_it_deletes() {
    let (mut model, keys) = (Serial::default(), 15_000);
    model.run(&grant(7)).unwrap();
    for number in 0..keys {
        let (key, value) = (number.to_string().into(), vec![0; 128].into());
        model
            .run(&Request::Put(PutRequest { key, value, lease: 7, ..PutRequest::default() }))
            .unwrap();
    }
    model.run(&close(7)).unwrap();
    let end = model.run(&revoke(7, true)).unwrap().revision();
    assert_eq!(count_at(&model, end - 1), keys);
    for deletion in Effects::of(model.log.last().unwrap()).on_keys() {
        let previous = deletion.unwrap().previous;
        assert!(matches!(previous, Some(crate::Previous::Whole { .. })), "a row is abridged");
    }
}

#[test]
fn a_lease_ends_at_one_revision_whatever_the_number_and_the_length_of_its_keys() {
    for (keys, key_len) in [(900, 16_000), (2000, 1024), (17_000, 129), (50_000, 5)] {
        let mut model = Serial::upgraded();
        model.run(&grant(7)).unwrap();
        for number in 0..keys {
            model
                .run(&hold(format!("{number:0key_len$}"), if number == 9 { 0 } else { 7 }))
                .unwrap();
        }
        let end = model.run(&revoke(7, false)).unwrap().revision();
        assert_eq!([count_at(&model, end - 1), count_at(&model, end)], [keys, 1]);
        model.run(&grant(7)).unwrap();
    }
}

fn count_at(model: &Serial, revision: i64) -> i64 {
    let count = Request::Range(RangeRequest { revision, count_only: true, ..everything() });
    let Response::Range(range) = read(&model.state, &count).unwrap() else { panic!() };
    range.count
}

#[test]
fn a_closed_lease_ends_although_other_writes_take_its_keys_during_the_draft() {
    let mut model = Serial::default();
    let holds = ["a", "b", "c", "d", "e"].map(|key| hold(key, 7));
    for request in [grant(7), grant(8)].into_iter().chain(holds).chain([close(7)]) {
        model.run(&request).unwrap();
    }
    let (view, step) = (model.state.clone(), revoke(7, true));
    let mut sequencer = Sequencer::new(view.applied().index, ENTRY_BYTES_MAX);
    let (drafted, meter) = (sequencer.begin_draft(&step), Meter::new(Cost::UNLIMITED));
    let mut draft = Draft::new(&view, &step, drafted.context(), ENTRY_BYTES_MAX, &meter);
    let delete = Request::DeleteRange(DeleteRangeRequest { key: "d".into(), ..Default::default() });
    for request in [hold("b", 0), hold("c", 8), delete] {
        let ticket = sequencer.begin();
        sequencer.evaluate(ticket, &request, prefetch(&view, &request), model.next_index());
        model.run(&request).unwrap();
    }
    let adopted = sequencer.adopt(drafted, &step, &mut draft, model.next_index(), usize::MAX);
    let Outcome::Write { effects, response } = adopted else { panic!("{adopted:?}") };
    assert_eq!(Ok(response.finish()), model.run(&step));
    assert_eq!(effects, model.log.last().unwrap().payload);
}

/// The first size is listed if nothing interferes, and the second is hidden anyway.
#[test]
fn a_closed_lease_ends_whatever_happens_during_the_draft_unless_its_own_row_changes() {
    let key = |number: usize| format!("{number:0200}");
    let confirmations = || (0..1100).map(|number| hold(key(number), 0));
    for keys in [2000, 6000] {
        let large_delete = Request::DeleteRange(DeleteRangeRequest {
            key: "other".into(),
            range_end: "others".into(),
            prev_kv: false,
        });
        for (meanwhile, left) in [
            (vec![large_delete], Some(0)),
            (confirmations().collect(), Some(1101)),
            (confirmations().chain([revoke(7, true)]).collect(), None),
        ] {
            let mut model = Serial::upgraded();
            let holds = (0..keys).map(|number| hold(key(number), 7));
            for request in [grant(7), hold("other", 0)].into_iter().chain(holds).chain([close(7)]) {
                model.run(&request).unwrap();
            }
            let mut sequencer = Sequencer::new(model.state.applied().index, ENTRY_BYTES_MAX);
            let draft =
                |sequencer: &mut Sequencer, model: &Serial, request: &Request, weight_max| {
                    let (ticket, meter) =
                        (sequencer.begin_draft(request), Meter::new(Cost::UNLIMITED));
                    let limits = (ENTRY_BYTES_MAX, weight_max);
                    (Draft::within(&model.state, request, ticket.context(), limits, &meter), ticket)
                };
            let step = revoke(7, true);
            let (mut of_step, ticket) = draft(&mut sequencer, &model, &step, ENTRY_BYTES_MAX);
            for request in &meanwhile {
                let (mut other, ticket) = draft(&mut sequencer, &model, request, 0);
                sequencer.adopt(ticket, request, &mut other, model.next_index(), usize::MAX);
                model.run_hiding(request).unwrap();
            }
            let adopted =
                sequencer.adopt(ticket, &step, &mut of_step, model.next_index(), usize::MAX);
            let outcome = effects_of(adopted).map(|effects| {
                model.append(crate::entry::kind::EFFECTS, effects.unwrap());
                count_at(&model, 0)
            });
            assert_eq!(outcome, left.ok_or(Refusal::Contended));
        }
    }
}
