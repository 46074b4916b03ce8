//! `kill -9` of a real process on real files, in both modes, also while it is opening.

use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tidemark_log::{Config, Error, Index, Log, Mode, Notice, RealDisk, Verdict};

use crate::rig::{assert_holds, entries, vote};

const TEST: &str = "kill::nothing_acknowledged_is_lost_to_kill_9";
const ROOT: &str = "TIDEMARK_KILL_ROOT";
const RUNTIME_DIR: &str = "TIDEMARK_KILL_RUNTIME_DIR";

fn config(root: &Path, runtime_dir: &Path) -> Config {
    let mut config = Config::new(root.join("log"), runtime_dir);
    config.mode = if root.ends_with("relaxed") { Mode::Relaxed } else { Mode::Strict };
    config.segment_size = 64 << 10;
    config
}

/// Appends, votes and prefix truncations until it is killed, and prints what it may acknowledge.
fn victim(root: &Path) {
    let runtime_dir = std::env::var_os(RUNTIME_DIR).unwrap();
    let found = Log::examine(Arc::new(RealDisk), config(root, runtime_dir.as_ref())).unwrap();
    let (mut last, meta) = (found.terms.last().index.0, found.meta.clone());
    let (mut term, (sender, notices)) = (meta.term.0, mpsc::channel());
    let log = found.accept(meta, move |notice| drop(sender.send(notice))).unwrap();
    let relaxed = log.config().mode == Mode::Relaxed;
    loop {
        if fastrand::u8(..10) == 0 {
            term += 1;
            log.save(vote(term)).unwrap();
            log.truncate_prefix(Index(last.saturating_sub(500)), 0).unwrap();
        }
        let count = fastrand::u64(1..100);
        let wanted = log.append(entries(last + 1..=last + count)).unwrap();
        last += count;
        notices.iter().find(|notice| match *notice {
            Notice::Written { ticket } => relaxed && ticket >= wanted,
            Notice::Durable { ticket } => ticket >= wanted,
            Notice::Failed(ref error) => panic!("{error}"),
            _ => false,
        });
        println!("acknowledged {last} {term} .");
    }
}

#[test]
fn nothing_acknowledged_is_lost_to_kill_9() {
    if let Some(root) = std::env::var_os(ROOT) {
        return victim(Path::new(&root));
    }
    let dir = tempfile::tempdir().unwrap();
    let runtime_dir = tempfile::tempdir_in("/dev/shm").unwrap();
    for root in ["strict", "relaxed"].map(|mode| dir.path().join(mode)) {
        let (mut last, mut term) = (0, 0);
        let examine = || Log::examine(Arc::new(RealDisk), config(&root, runtime_dir.path()));
        for round in 0..40 {
            let mut command = Command::new(std::env::current_exe().unwrap());
            command.args([TEST, "--exact", "--nocapture"]).env(ROOT, &root).stdout(Stdio::piped());
            let mut child = command.env(RUNTIME_DIR, runtime_dir.path()).spawn().unwrap();
            let lines = BufReader::new(child.stdout.take().unwrap()).lines().map(Result::unwrap);
            let mut said = lines.filter_map(|line| {
                let (last, term) =
                    line.split_once("acknowledged ")?.1.strip_suffix(" .")?.split_once(' ')?;
                Some((last.parse().unwrap(), term.parse().unwrap()))
            });
            if round % 2 == 1 {
                (last, term) = said.nth(round).expect("the victim died by itself");
                assert!(matches!(examine(), Err(Error::Locked { .. })));
            }
            std::thread::sleep(Duration::from_micros(fastrand::u64(..8000)));
            child.kill().unwrap();
            child.wait().unwrap();
            (last, term) = said.last().unwrap_or((last, term));

            let found = examine().unwrap();
            assert!(
                matches!(found.verdict, Verdict::Clean | Verdict::Torn { .. }),
                "{:?}",
                found.verdict
            );
            assert!(found.terms.last().index.0 >= last && found.meta.term.0 >= term);
            let reader = Log::inspect(Arc::new(RealDisk), &root.join("log")).unwrap().reader;
            assert_holds(&reader, found.terms.base().index.0 + 1..=found.terms.last().index.0);
        }
    }
}
