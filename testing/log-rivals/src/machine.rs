//! What the process and its files take of the machine.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use rustix::time::{ClockId, clock_gettime};

/// The CPU time of all threads but this one, in ns.
pub fn others_cpu() -> u64 {
    let [all, own] = [ClockId::ProcessCPUTime, ClockId::ThreadCPUTime].map(|clock| {
        let time = clock_gettime(clock);
        time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64
    });
    all.saturating_sub(own)
}

/// The number behind `name` in a file of /proc/self.
pub fn field(file: &str, name: &str) -> u64 {
    let text = fs::read_to_string(Path::new("/proc/self").join(file)).unwrap();
    let line = text.lines().find_map(|line| line.strip_prefix(name)).unwrap();
    line.split_whitespace().next().unwrap().parse().unwrap()
}

/// The time that a virtual machine's host has taken from all cores, in ms.
pub fn stolen_ms() -> u64 {
    let text = fs::read_to_string("/proc/stat").unwrap();
    text.split_whitespace().nth(8).unwrap().parse::<u64>().unwrap() * 10
}

fn files(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Writes out what a log has left dirty, such as the files that raft-engine fills in advance.
pub fn settle(dir: &Path) {
    for file in files(dir).iter().filter_map(|path| fs::File::open(path).ok()) {
        file.sync_data().unwrap();
    }
}

pub fn evict(dir: &Path) {
    settle(dir);
    for file in files(dir).iter().filter_map(|path| fs::File::open(path).ok()) {
        rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed).unwrap();
    }
}

/// Fields of JSON.
pub fn footprint(dir: &Path) -> String {
    let (threads, rss) = (field("status", "Threads:"), field("status", "RssAnon:") / 1000);
    let fds = fs::read_dir("/proc/self/fd").unwrap().count();
    let blocks: u64 =
        files(dir).iter().filter_map(|file| fs::metadata(file).ok()).map(|it| it.blocks()).sum();
    format!(
        r#""threads":{threads},"fds":{fds},"rss_mb":{rss},"disk_mb":{}"#,
        blocks * 512 / 1_000_000
    )
}
