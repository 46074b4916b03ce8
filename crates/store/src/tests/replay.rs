//! A replay stops exactly where it is told to, and applies nothing that it has not proved.

use fastrand::Rng;
use tidemark_kv::{Progress, link, writes_of};
use tidemark_log::{Entry, Index, Term};

use super::{History, Serial, open};
use crate::Run;

type Runs = Vec<Result<Run, String>>;

/// Cuts a whole log into runs of `count` entries.
pub(super) fn runs_of(log: &[Entry], count: usize) -> std::vec::IntoIter<Result<Run, String>> {
    let mut progress = Progress::default();
    let run = |entries: &[Entry]| {
        for entry in entries {
            progress.advance(writes_of(entry));
        }
        Ok(Run { entries: entries.to_vec(), hash: Some(progress.hash) })
    };
    log.chunks(count).map(run).collect::<Runs>().into_iter()
}

/// A hundred puts, each linked to the one before.
fn linked_history() -> Serial {
    let (mut model, mut hash) = (Serial::default(), None);
    model.fill(&mut Rng::with_seed(1), 100);
    for entry in &mut model.log {
        entry.payload = link::join(hash, link::split(&entry.payload).1.to_vec().into());
        hash = Some(link::hash_of(entry));
    }
    model
}

#[test]
fn a_replay_begins_and_ends_inside_runs_and_is_durable() {
    let (model, dir) = (linked_history(), tempfile::tempdir().unwrap());
    for until in [0, 7, 7, 10, 55, 100] {
        let reached = open(dir.path()).replay(runs_of(&model.log, 10), Index(until), &mut drop);
        assert_eq!(reached.map(|it| it.position.index), Ok(Index(until)));
        assert_eq!(model.assert_prefix(&open(dir.path())), until);
    }
    let replay = |until| open(dir.path()).replay(runs_of(&model.log, 10), Index(until), &mut drop);
    assert!(replay(99).unwrap_err().to_string().contains("beyond 99"));
    assert!(replay(101).unwrap_err().to_string().contains("end at 100"));
}

/// Each fault lies behind the target, in the run that has it. So only a proof of the whole run finds it in time.
#[test]
fn a_run_that_is_damaged_missing_reordered_or_foreign_is_named_and_none_of_it_is_applied() {
    fn entries(runs: &mut Runs) -> &mut Vec<Entry> {
        &mut runs[3].as_mut().unwrap().entries
    }
    fn flip(runs: &mut Runs, offset: fn(usize) -> usize) {
        let entry = entries(runs).iter_mut().skip(6).find(|it| it.payload.len() > 500).unwrap();
        let mut payload = entry.payload.to_vec();
        payload[offset(entry.payload.len())] ^= 1;
        entry.payload = payload.into();
    }
    type Fault = fn(&mut Runs);
    let faults: [(&str, Fault); 9] = [
        ("cannot follow entry 30", |runs| drop(runs.remove(3))),
        ("cannot follow entry 30", |runs| runs.swap(3, 4)),
        ("cannot follow entry 37", |runs| entries(runs).swap(7, 8)),
        ("cannot follow entry 37", |runs| entries(runs)[7].term = Term(0)),
        ("links to another", |runs| flip(runs, |_| 3)),
        ("fails its checksums", |runs| flip(runs, |len| len - 1)),
        ("31 to 40 are damaged", |runs| entries(runs)[9].term = Term(9)),
        ("31 to 39 are damaged", |runs| drop(entries(runs).pop())),
        ("no such object", |runs| runs[3] = Err("no such object".into())),
    ];
    let model = linked_history();
    for (words, fault) in faults {
        let (dir, mut runs) = (tempfile::tempdir().unwrap(), runs_of(&model.log, 10).collect());
        fault(&mut runs);
        let store = open(dir.path());
        let error = store.replay(runs.into_iter(), Index(35), &mut drop).unwrap_err();
        assert!(error.to_string().contains(words), "{error}");
        assert_eq!(model.assert_prefix(&store), 30);
    }
}
