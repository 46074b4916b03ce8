//! Handles, futures, blocking waits, stalls, and closing from the log's own thread.

use std::sync::{Arc, Mutex, mpsc};
use std::time::Duration;

use tidemark_disk::Fault;
use tidemark_log::{Error, Index, Log, Meta, Notice, Ticket, Verdict};

use crate::rig::{Rig, assert_holds, entries, vote};

fn open(rig: &Rig) -> Log {
    rig.examine().unwrap().open(Meta::default()).unwrap()
}

#[tokio::test]
async fn awaiting_room_replaces_busy_and_an_awaited_ticket_survives_a_power_loss() {
    let mut rig = Rig::new();
    rig.config.queue_bytes_max = 1;
    let log = open(&rig);
    let handle = log.handle();
    let appender = tokio::spawn(async move {
        let mut ticket = Ticket(0);
        for index in 1..=300 {
            handle.room().await?;
            ticket = handle.append(entries(index..=index))?;
        }
        handle.durable(ticket).await
    });
    appender.await.unwrap().unwrap();
    let rig = rig.fork();
    rig.disk.power_loss();
    assert_holds(&rig.open().reader(), 1..=300);
}

#[test]
fn threads_share_a_log_through_handles() {
    let log = open(&Rig::new());
    let last = Mutex::new(0);
    std::thread::scope(|scope| {
        for _ in 0..4 {
            let (handle, last) = (log.handle(), &last);
            scope.spawn(move || {
                for _ in 0..100 {
                    let mut last = last.lock().unwrap();
                    *last += 1;
                    let index = *last;
                    let ticket = handle.append(entries(index..=index)).unwrap();
                    drop(last);
                    handle.written(ticket).wait().unwrap();
                    assert_holds(&handle.reader(), index..=index);
                }
            });
        }
    });
}

#[test]
fn a_failure_reaches_every_waiter_but_takes_back_nothing() {
    let rig = Rig::new();
    let log = open(&rig);
    let first = log.append(entries(1..=5)).unwrap();
    log.durable(first).wait().unwrap();
    let (sender, outcome) = mpsc::channel();
    log.on_durable(Ticket(2), move |result| sender.send(result).unwrap());
    let waiting = log.durable(Ticket(2));
    rig.disk.set_failing(Fault::Sync, true);
    // The log's background work may have met the failure already.
    _ = log.append(entries(6..=9));
    assert!(matches!(waiting.wait(), Err(Error::Io { .. })));
    assert!(outcome.recv().unwrap().is_err());
    assert!(log.room().wait().is_err() && log.durable_ticket().is_err());
    log.durable(first).wait().unwrap();
}

#[test]
fn a_handle_outlives_its_log_without_holding_the_directory() {
    let rig = Rig::new();
    let log = open(&rig);
    let handle = log.handle();
    let ticket = handle.append(entries(1..=5)).unwrap();
    let never = handle.durable(Ticket(9));
    drop(log);
    handle.durable(ticket).wait().unwrap();
    assert!(matches!(never.wait(), Err(Error::Closed)));
    assert!(matches!(handle.sync(), Err(Error::Closed)));
    assert_eq!(rig.examine().unwrap().terms.last().index, Index(5));
}

#[test]
fn the_log_can_be_dropped_in_its_own_callback() {
    let rig = Rig::new();
    let slot = Arc::new(Mutex::new(None::<Log>));
    let (owner, (sender, refusals)) = (slot.clone(), mpsc::channel());
    let on_notice = move |_| {
        if let Some(log) = owner.lock().unwrap().take() {
            sender.send(log.durable(Ticket(9)).wait()).unwrap();
        }
    };
    let log = rig.examine().unwrap().accept(vote(1), on_notice).unwrap();
    let handle = log.handle();
    *slot.lock().unwrap() = Some(log);
    handle.append(entries(1..=5)).unwrap();
    assert!(matches!(refusals.recv().unwrap(), Err(Error::WouldDeadlock)));

    assert!(matches!(handle.durable(Ticket(9)).wait(), Err(Error::Closed)));
    assert!(rig.inspect().closed);
    let found = rig.examine().unwrap();
    assert_eq!((found.verdict, found.terms.last().index), (Verdict::Clean, Index(5)));
}

#[test]
fn a_hung_fsync_is_reported_and_the_log_carries_on_when_it_returns() {
    let mut rig = Rig::new();
    rig.config.stall_threshold = Duration::from_millis(20);
    let gate = Arc::new(Mutex::new(()));
    let (waited_at, (sender, notices)) = (gate.clone(), mpsc::channel());
    let log = rig.examine().unwrap().accept(vote(1), move |notice| drop(sender.send(notice)));
    let log = log.unwrap();
    rig.disk.filter_syncs(move |_, _| {
        drop(waited_at.lock());
        true
    });
    // Twice, with a pause in which the watchdog goes to sleep.
    for index in [1, 2] {
        std::thread::sleep(Duration::from_millis(50));
        let hang = gate.lock().unwrap();
        let ticket = log.append(entries(index..=index)).unwrap();
        let is_stall =
            |notice| matches!(notice, Notice::Stalled { ticket: it, .. } if it == ticket);
        assert!(notices.iter().any(is_stall) && log.is_stalled());
        assert!(log.durable(ticket).wait_timeout(Duration::from_millis(1)).is_none());
        drop(hang);
        log.durable(ticket).wait().unwrap();
        assert!(!log.is_stalled());
    }
}
