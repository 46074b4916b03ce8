//! Runs the random histories once for each mutant. A store has threads of its own, so each mutant gets a process.

use std::process::Command;

use tidemark_mutant::Mutant;

const VARIABLE: &str = "STORE_MUTANT";
/// A mutant must be caught within this many seeds.
const SEEDS_MAX: u64 = 64;

/// Activates the mutant that the environment names, if any. The first failure of a seed then ends the process.
pub(super) fn activate_as_told() {
    static ACTIVATION: std::sync::Once = std::sync::Once::new();
    let Ok(name) = std::env::var(VARIABLE) else { return };
    ACTIVATION.call_once(|| tidemark_mutant::activate_in_process(name.parse().unwrap()));
    std::panic::set_hook(Box::new(|failure| {
        if let Some(seed) = std::thread::current().name().filter(|it| it.starts_with("seed")) {
            eprintln!("{seed} {}", failure.to_string().replace('\n', " "));
            std::process::exit(1);
        }
    }));
}

fn assert_caught(mutant: Mutant) {
    // A run that fails deletes nothing.
    let files = super::directory_in_memory();
    let run = Command::new(std::env::current_exe().unwrap())
        .args(["every_state_is_the_model_at_some_index_whatever_happens", "--nocapture"])
        .env(VARIABLE, mutant.name())
        .env("STORE_SEEDS", SEEDS_MAX.to_string())
        .env("TMPDIR", files.path())
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&run.stderr);
    let failure = stderr.lines().find(|line| line.starts_with("seed"));
    println!("{}", failure.unwrap_or_else(|| panic!("nothing catches {mutant:?}")));
}

macro_rules! test_each {
    (Store $($mutant:ident)*) => {
        $(
            #[test]
            #[allow(non_snake_case)]
            fn $mutant() {
                assert_caught(Mutant::$mutant);
            }
        )*
    };
    ($simulated:ident $($mutant:ident)*) => {};
}

tidemark_mutant::for_each_area!(test_each);
