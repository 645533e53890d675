//! Parses the command line, runs one command and prints its outcome.

use std::{
    ffi::OsString,
    panic::{AssertUnwindSafe, catch_unwind},
    process::ExitCode,
};

use anyhow::anyhow;
use clap::{CommandFactory, FromArgMatches, Parser, error::ContextKind};
use serde_json::json;

use crate::{
    commands::Command,
    outcome::{CommandError, CommandResult, Format, Report, print_result},
    paths::add_home_expansion,
};

const EXIT_CODE_HELP: &str = "\
Exit codes:
  0  done
  1  failed, including a receipt that does not verify
  2  bad arguments or input; nothing was sent
  3  refused: the write will never appear
  4  accepted or unknown: the write is in the outbox, and has no receipt yet
  5  the fetch is valid but stale";

/// The command and the options that release 0.3 had for its separate mixes.
const REMOVED_ARGUMENTS: [&str; 4] = ["mix", "--mix", "--remove-mix", "--probe-mixes"];

/// Reach someone over an anonymity network knowing only an email address.
#[derive(Parser)]
#[command(name = "qcf", version, after_help = EXIT_CODE_HELP)]
pub struct Cli {
    /// Print one JSON object on standard output, also on failure
    #[arg(long, global = true, display_order = 100)]
    json: bool,
    #[command(subcommand)]
    command: Command,
}

/// Runs the `qcf` command line. `arguments` starts with the program name.
pub fn run(arguments: impl IntoIterator<Item = OsString>) -> ExitCode {
    run_parser(arguments, |cli: Cli| {
        let format = Format::from_json_flag(cli.json);
        (format, move || cli.command.run(format))
    })
}

/// Runs a command and returns its result unprinted. `arguments` excludes the program name, and no
/// option comes from the environment.
pub(crate) fn run_captured(arguments: Vec<OsString>, format: Format) -> CommandResult {
    let parser = remove_variables(add_home_expansion(Cli::command())).no_binary_name(true);
    Cli::from_arg_matches(&parser.try_get_matches_from(arguments)?)?.command.run(format)
}

/// Parses `arguments` as `P`, runs the command that `select_command` returns, and prints its
/// result. An argument error and a panic are printed in the selected format too.
pub fn run_parser<P: Parser, F: FnOnce() -> CommandResult>(
    arguments: impl IntoIterator<Item = OsString>,
    select_command: impl FnOnce(P) -> (Format, F),
) -> ExitCode {
    let arguments: Vec<OsString> = arguments.into_iter().collect();
    let matches = add_home_expansion(P::command()).try_get_matches_from(&arguments);
    let parsed = match matches.and_then(|mut matches| P::from_arg_matches_mut(&mut matches)) {
        Ok(parsed) => parsed,
        Err(error) => return print_parser_message(&error, has_json_flag(&arguments)),
    };
    crate::runtime::raise_open_file_limit();
    let (format, command) = select_command(parsed);
    let result = catch_unwind(AssertUnwindSafe(command))
        .unwrap_or_else(|_| Err(anyhow!("internal error: the command panicked").into()));
    print_result(result, format)
}

fn remove_variables(parser: clap::Command) -> clap::Command {
    parser.mut_args(|argument| argument.env(None)).mut_subcommands(remove_variables)
}

fn has_json_flag(arguments: &[OsString]) -> bool {
    arguments.iter().take_while(|argument| *argument != "--").any(|argument| argument == "--json")
}

/// Prints help, the version or an argument error. An argument error quotes the user's input, so it
/// is escaped like every other message.
fn print_parser_message(error: &clap::Error, json: bool) -> ExitCode {
    let rendered = error.render().to_string();
    let text = rendered.trim_end();
    let result = if error.use_stderr() {
        let message = describe_removed_argument(error);
        let message = message.or_else(|| text.strip_prefix("error: ").map(str::to_owned));
        let message = message.unwrap_or_else(|| format!("a command is required\n\n{text}"));
        Err(CommandError::bad_input(anyhow!(message)))
    } else {
        Ok(Report::new(json!({ "help": text }), text))
    };
    print_result(result, Format::from_json_flag(json))
}

fn describe_removed_argument(error: &clap::Error) -> Option<String> {
    let name = error.get(ContextKind::InvalidSubcommand).or(error.get(ContextKind::InvalidArg));
    let name = name.map(ToString::to_string).filter(|it| REMOVED_ARGUMENTS.contains(&&**it))?;
    Some(format!(
        "`{name}` has been removed with the separate mixes, since the servers mix; for a network that \
         still lists mixes, follow \"Upgrade from 0.3\" in docs/operators/operations.md"
    ))
}
