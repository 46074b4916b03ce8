//! library-shared-host WHAT DIR RUNTIME_DIR [SETTING=VALUE]...

mod clock;
mod groups;
mod open_raft;

use tidemark_log::Config;
use tidemark_log_raft_rs::Start;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error + Send + Sync>>;

fn setting(name: &str) -> Option<String> {
    std::env::args().find_map(|it| Some(it.strip_prefix(name)?.strip_prefix('=')?.to_owned()))
}

fn number(name: &str, default: u64) -> u64 {
    setting(name).map_or(default, |it| it.parse().unwrap())
}

fn fenced() -> Vec<u64> {
    Vec::new()
}

fn start() -> Start {
    match setting("start").as_deref() {
        Some("new") => Start::New,
        Some("moved") => Start::Moved,
        _ => Start::Restart,
    }
}

fn main() {
    let args: Vec<String> = std::env::args().collect();
    let mut config = Config::new(&args[2], &args[3]);
    config.segment_size = number("segment", config.segment_size);
    let outcome = match &*args[1] {
        "openraft" => open_raft::run(config),
        what => groups::run(what, config),
    };
    if let Err(error) = outcome {
        println!("{}", serde_json::json!({ "error": error.to_string() }));
        std::process::exit(1);
    }
}
