use std::sync::{Arc, mpsc};
use std::time::Duration;

use super::{ScrubConfig, Scrubber};
use crate::fixture::{Home, PATIENCE, append, eventually, flip, history};
use crate::pace::Pace;

#[test]
fn rot_that_no_read_would_touch_is_found_in_the_log_and_the_state() {
    let (home, entries) = (Home::new(), history(400, 100));
    let (store, log, (found, rot)) = (home.store(), home.log(), mpsc::channel());
    append(&log, &entries);
    store.apply(&entries).unwrap();
    store.flush_and_wait().unwrap();
    let config = ScrubConfig { bytes_per_sec: 1 << 30, rest: Duration::from_millis(1) };
    let found = move |through| _ = found.send(through);
    let _scrubber =
        Scrubber::start(store.clone(), log.reader(), Arc::new(Pace::off()), config, found).unwrap();

    assert!(rot.recv_timeout(Duration::from_millis(200)).is_err() && store.poll().is_ok());

    // Two stretches: the first must not hide the second.
    home.rot_entry(&entries[5]);
    home.rot_entry(&entries[200]);
    while rot.recv_timeout(PATIENCE).unwrap() < entries[200].index {}
    let first = rot.recv_timeout(PATIENCE).unwrap();
    assert!((entries[5].index..entries[200].index).contains(&first));

    flip(&home.files(&["db-", ".values"])[0], 100);
    eventually("the state's rot", || store.poll().is_err_and(|error| error.is_damage()));
}
