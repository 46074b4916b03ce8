//! Runs the random histories, or else one story, for each mutant. A store has threads of its own, so each mutant gets a process.

use std::process::Command;

use tidemark_mutant::Mutant;

use crate::blobs::tests::repair;
use crate::tests::transfer::faults;
use crate::tests::{resident, trim};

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

/// The test for a rule that needs a log, rows without hashes, or resident tables. The random histories have none of those.
fn story_of(mutant: Mutant) -> Option<fn()> {
    Some(match mutant {
        Mutant::BelieveSolePeer => repair::a_node_that_has_lost_its_only_hash_believes_no_wrong_last_copy,
        Mutant::BelieveSoleList => repair::neither_a_read_nor_a_rewrite_takes_bytes_and_their_hash_on_one_word,
        Mutant::BelieveUnlistedLastCopy => repair::the_last_copy_of_a_value_that_the_others_have_given_up_must_match_the_hash_of_its_holder,
        Mutant::BelieveDonorOnce => faults::a_value_that_was_listed_without_a_hash_is_not_taken_from_one_reply,
        Mutant::TrimUnchecked | Mutant::TrimDamaged => trim::a_trim_ends_before_the_first_damaged_file_whether_or_not_the_disk_is_short,
        Mutant::DeleteNeededLog => trim::an_emptied_log_goes_only_once_the_state_has_been_found_to_need_none_of_it,
        Mutant::LookupShowsLaterFlush | Mutant::LookupPassesUnknownTable => resident::every_view_finds_its_own_records_through_flushes_compactions_and_lack_of_memory,
        _ => return None,
    })
}

fn assert_caught(mutant: Mutant) {
    let test = match story_of(mutant) {
        Some(story) if std::env::var_os(VARIABLE).is_some() => {
            activate_as_told();
            return std::thread::Builder::new()
                .name("seed of a story".into())
                .spawn(story)
                .unwrap()
                .join()
                .unwrap();
        }
        Some(_) => format!("safety::mutants::{}", mutant.name()),
        None => "every_state_is_the_model_at_some_index_whatever_happens".to_owned(),
    };
    // A run that fails deletes nothing.
    let files = super::directory_in_memory();
    let run = Command::new(std::env::current_exe().unwrap())
        .args([&test, "--nocapture"])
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
