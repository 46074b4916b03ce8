//! When the runtime directory vouches for a log, and what it knows of the log's last process.

use std::time::Duration;

use tidemark_log::{Meta, Mode, Op, Step, Verdict};

use crate::rig::{Rig, entries};

const MINUTE: Duration = Duration::from_secs(60);

fn stopped_for(rig: &Rig) -> Option<Duration> {
    rig.examine().unwrap().stopped_for
}

#[test]
fn a_stop_is_counted_from_when_the_process_last_ran() {
    let rig = Rig::new();
    assert_eq!(stopped_for(&rig), None);
    rig.disk.set_uptime(10 * MINUTE);
    drop(rig.open());
    rig.disk.set_uptime(12 * MINUTE);
    assert_eq!(stopped_for(&rig), Some(2 * MINUTE));

    let log = rig.open();
    rig.disk.set_uptime(60 * MINUTE);
    log.note_running();
    rig.disk.crash();
    rig.disk.set_uptime(67 * MINUTE);
    assert_eq!(stopped_for(&rig), Some(7 * MINUTE));

    rig.disk.set_uptime(59 * MINUTE);
    assert_eq!(stopped_for(&rig), Some(Duration::MAX));
    rig.disk.power_loss();
    assert_eq!(stopped_for(&rig), None);
}

#[test]
fn an_idle_log_records_that_its_process_runs() {
    let rig = Rig::new();
    let _log = rig.examine().unwrap().open(Meta::default()).unwrap();
    rig.disk.set_uptime(60 * MINUTE);
    let is_recorded = (0..600).any(|_| {
        std::thread::sleep(Duration::from_millis(100));
        let killed = rig.fork();
        killed.disk.crash();
        stopped_for(&killed) == Some(Duration::ZERO)
    });
    assert!(is_recorded);
}

#[test]
fn the_ack_mark_never_expires() {
    let mut rig = Rig::new();
    rig.config.mode = Mode::Relaxed;
    let mut log = rig.open();
    log.submit(Op::Append(entries(1..=5))).unwrap();
    log.step(Step::Write);
    rig.disk.crash();
    rig.disk.set_uptime(1_000_000 * MINUTE);
    let found = rig.examine().unwrap();
    assert_eq!((found.verdict, found.terms.last().index.0), (Verdict::Clean, 5));
}
