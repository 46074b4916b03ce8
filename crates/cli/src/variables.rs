//! Reads the `TIDEMARK_*` variables as templates and people leave them: empty, wrong or misspelt.

use std::env;
use std::ffi::OsStr;

use anyhow::ensure;
use clap::error::ContextKind;
use clap::{Arg, Command, Parser};
use tidemark_server::config::{Config, check_if_path, without_secret};
use tidemark_task::errln;

/// Parses the command line and the variables, or says what is wrong and exits. An empty variable counts as unset.
pub fn parse<Cli: Parser>() -> Cli {
    let program = Cli::command().mut_subcommands(adapt);
    let parsed = program.try_get_matches().and_then(|matches| Cli::from_arg_matches(&matches));
    parsed.unwrap_or_else(|error| {
        // The error names only a flag, which the operator may never have given.
        let value = error.get(ContextKind::InvalidValue).map(ToString::to_string);
        let error = without_secret(error);
        let shown =
            error.get(ContextKind::InvalidValue).map(ToString::to_string).unwrap_or_default();
        if let Some(value) = value.filter(|value| !value.is_empty()) {
            for name in names().filter(|name| env::var(name).is_ok_and(|it| it == value)) {
                errln!("tidemark: {name} is set to `{shown}`");
            }
        }
        error.exit()
    })
}

fn adapt(command: Command) -> Command {
    let unset_if_empty =
        |arg: Arg| if arg.get_env().is_some_and(is_empty) { arg.env(None) } else { arg };
    command.mut_args(unset_if_empty).mut_args(check_if_path).mut_subcommands(adapt)
}

/// A warning that names the variables which no command reads, if there are any.
///
/// They are no error, since Kubernetes sets some, such as `TIDEMARK_PORT`, for a service of that name.
pub fn warning_of_unknown(program: &Command) -> Option<String> {
    let args = program.get_subcommands().flat_map(Command::get_arguments);
    let known: Vec<&OsStr> = args.filter_map(Arg::get_env).collect();
    let unknown: Vec<String> = names().filter(|name| !known.contains(&OsStr::new(name))).collect();
    (!unknown.is_empty()).then(|| {
        format!("these variables are no settings, and are ignored: {}", unknown.join(", "))
    })
}

/// Refuses the one empty variable that, if it counted as unset, would admit every client.
pub fn check_client_authority(config: &Config) -> anyhow::Result<()> {
    const NAME: &str = "TIDEMARK_CLIENT_CA_FILE";
    let admits_all = config.client_tls.as_ref().is_some_and(|files| files.ca.is_none());
    ensure!(
        !(admits_all && is_empty(OsStr::new(NAME))),
        "{NAME} is empty: name the clients' authority, or unset it to ask clients for no certificate"
    );
    Ok(())
}

fn is_empty(name: &OsStr) -> bool {
    env::var_os(name).is_some_and(|value| value.is_empty())
}

/// The names of the `TIDEMARK_*` variables that are set, in whatever case.
fn names() -> impl Iterator<Item = String> {
    let all = env::vars_os().map(|(name, _)| name.to_string_lossy().into_owned());
    all.filter(|name| name.to_ascii_uppercase().starts_with("TIDEMARK_"))
}
