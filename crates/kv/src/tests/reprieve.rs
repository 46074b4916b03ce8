//! A recovery leaves out the expiries that may never have committed, and no client's write.

use bytes::Bytes;
use tidemark_etcd::pb::{LeaseGrantRequest, PutRequest};
use tidemark_log::Index;

use crate::auth::Principal;
use crate::lease::{AdvanceClock, Close, Deadline, Due, Expire, Expiries, FindDue, Revoke};
use crate::sweep::{FindHidden, Hidden, Sweep};
use crate::testing::{Serial, contents, put};
use crate::{Command, Keys, MemoryState, Request, Response, Table, read};

fn run(model: &mut Serial, command: Command) {
    model.run(&Request::Command(command).by(Principal::operator())).unwrap();
}

fn hold(
    model: &mut Serial,
    lease: i64,
    ttl: i64,
    keys: impl IntoIterator<Item = impl Into<Bytes>>,
) {
    run(model, Command::Grant(LeaseGrantRequest { id: lease, ttl }));
    for key in keys {
        model
            .run(&Request::Put(PutRequest { key: key.into(), lease, ..PutRequest::default() }))
            .unwrap();
    }
}

fn due(state: &MemoryState) -> Vec<Deadline> {
    let find = Request::Command(Command::FindDue(FindDue::default())).by(Principal::operator());
    let Ok(Response::Command(reply)) = read(state, &find) else { panic!("nothing is found") };
    reply.decode_body::<Due>().unwrap().deadlines
}

/// Sets the clock to 16 s, and returns the deadlines that it has passed.
fn pass_time(model: &mut Serial) -> Vec<Deadline> {
    model.write_row(Table::Settings, "lease-clock".into(), Some(vec![8, 0x80, 0x7d].into()));
    due(&model.state)
}

fn recovered(model: &Serial, contested: Index) -> MemoryState {
    let (mut expiries, mut log) = (Expiries::new(contested), model.log.clone());
    log.iter().try_for_each(|entry| expiries.note_entry(entry)).unwrap();
    let (reprieve, mut state) = (expiries.reprieve([]), MemoryState::default());
    for entry in &mut log {
        reprieve.amend(entry);
    }
    state.apply(&log).unwrap();
    state
}

fn keys(state: &MemoryState) -> Vec<(Bytes, i64)> {
    contents(state).unwrap().into_iter().map(|it| (it.key, it.lease)).collect()
}

#[test]
fn a_contested_expiry_is_left_out_unless_a_later_write_rests_on_it() {
    let mut model = Serial::default();
    hold(&mut model, 1, 5, ["deleted", "kept", "resold"]);
    hold(&mut model, 2, 5, ["of a reused id"]);
    hold(&mut model, 3, 60, ["revoked"]);
    let (deadlines, expired_at) = (pass_time(&mut model), model.next_index());
    run(&mut model, Command::Expire(Expire { deadlines: deadlines.clone() }));
    run(&mut model, Command::AdvanceClock(AdvanceClock { swept: u64::MAX }));
    run(&mut model, Command::Revoke(Revoke::new(3, false)));
    model.run(&put("resold", "bob")).unwrap();
    hold(&mut model, 2, 5, ["new"]);
    model.write_row(Table::Clears, "clear/1".into(), Some("\x0a\x01d\x12\x01e".into()));

    let state = recovered(&model, expired_at);
    assert_eq!(keys(&state), [("kept".into(), 1), ("new".into(), 2), ("resold".into(), 0)]);
    assert_eq!(due(&state), deadlines[..1]);
    assert_eq!(keys(&recovered(&model, expired_at + 1)), keys(&model.state));

    let mut later = Serial { state, log: model.log.clone(), ..Serial::default() };
    run(&mut later, Command::Expire(Expire { deadlines: deadlines[..1].to_vec() }));
    assert_eq!(keys(&later.state), keys(&model.state));
}

#[test]
fn a_large_lease_is_reprieved_after_any_step_of_its_end() {
    let mut model = Serial::default();
    hold(&mut model, 1, 5, (0..150).map(|number| format!("{number:016000}")));
    let (deadlines, held) = (pass_time(&mut model), keys(&model.state));
    run(&mut model, Command::Close(Close { id: 1, if_due_at: Some(deadlines[0].at) }));
    while model.state.find_value(Table::Leases, &1_i64.to_be_bytes()).unwrap().is_some() {
        run(&mut model, Command::Revoke(Revoke::new(1, true)));
        let state = recovered(&model, Index(1));
        assert!(keys(&state) == held && keys(&model.state) != held);
        assert_eq!(due(&state), deadlines);
    }
}

#[test]
fn a_lease_whose_keys_were_hidden_is_reprieved_after_any_round_of_their_sweep() {
    let mut model = Serial::default();
    model.context.version = tidemark_formats::ClusterVersion::SECOND;
    model.context.listed_weight_max = Some(1000);
    hold(&mut model, 1, 5, (100..200).map(|number| number.to_string()));
    let (deadlines, mut held) = (pass_time(&mut model), keys(&model.state));
    run(&mut model, Command::Close(Close { id: 1, if_due_at: Some(deadlines[0].at) }));
    run(&mut model, Command::Revoke(Revoke::new(1, true)));
    model.run(&put("199", "bob")).unwrap();
    held[99].1 = 0;
    for _ in 0..3 {
        let find = Request::Command(Command::FindHidden(FindHidden { keys_max: 40 }));
        let Ok(Response::Command(reply)) = read(&model.state, &find.by(Principal::operator()))
        else {
            panic!()
        };
        let Hidden { keys: found, note, .. } = reply.decode_body().unwrap();
        run(&mut model, Command::Sweep(Sweep { keys: found }));
        run(&mut model, Command::NoteSwept(note.unwrap()));
        let state = recovered(&model, Index(1));
        assert!(keys(&state) == held && state.clears().is_empty());
    }
    assert!(model.state.clears().is_empty());
}
