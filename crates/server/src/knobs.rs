//! Switches for an experiment.
macro_rules! knob {
    ($name:literal) => {{
        static VALUE: std::sync::LazyLock<u64> = std::sync::LazyLock::new(|| {
            std::env::var($name).ok().and_then(|it| it.parse().ok()).unwrap_or(0)
        });
        *VALUE
    }};
}
pub(crate) use knob;
use std::cell::Cell;
use std::time::{Duration, Instant};
thread_local! { static WOKE: Cell<Option<Instant>> = const { Cell::new(None) }; }
pub(crate) fn pace(builder: &mut tokio::runtime::Builder, micros: u64, interruptible: bool) {
    if micros == 0 {
        return;
    }
    builder.on_thread_unpark(|| {
        if WOKE.get().is_none() {
            WOKE.set(Some(Instant::now()));
        }
    });
    builder.on_thread_park(move || {
        let Some(woke) = WOKE.take() else { return };
        let left = Duration::from_micros(micros).saturating_sub(woke.elapsed());
        if left.is_zero() {
        } else if interruptible {
            std::thread::park_timeout(left);
        } else {
            std::thread::sleep(left);
        }
    });
}
