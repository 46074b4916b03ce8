//! The manual's table of settings is made from the help of `tidemark serve`.

use std::fmt::Write;
use std::fs;

use clap::{Args, Command};
use tidemark_server::config::Settings;

use crate::program::repository;

const PAGE: &str = "docs/operating.md";
const BEFORE: &str = "config/settings.rs. -->\n";
const AFTER: &str = "<!-- End of the table. -->";

fn with_current_settings(page: &str) -> String {
    let mut table = "| Setting | Default | Meaning |\n|---|---|---|\n".to_owned();
    let command = Settings::augment_args(Command::new("serve"));
    for setting in command.get_arguments().filter(|it| !it.is_hide_set()) {
        let (name, help) = (setting.get_long().unwrap(), setting.get_help().unwrap().to_string());
        let (meaning, default) = help.split_once(" [default: ").unwrap_or((&help, ""));
        writeln!(table, "| `{name}` | {} | {meaning} |", default.trim_end_matches(']')).unwrap();
    }
    let (head, tail) = (page.split_once(BEFORE).unwrap().0, page.split_once(AFTER).unwrap().1);
    format!("{head}{BEFORE}\n{table}\n{AFTER}{tail}")
}

#[test]
fn the_table_of_settings_is_current() {
    let page = fs::read_to_string(repository(PAGE)).unwrap();
    let current = with_current_settings(&page);
    if std::env::var_os("REWRITE_SETTINGS").is_some() {
        fs::write(repository(PAGE), current).unwrap();
    } else {
        assert!(page == current, "{PAGE} is out of date: run `make settings`");
    }
}
