//! Expands the `~` that a shell leaves in `--option=~/path`, in quotes, or in a unit file's variable.
//!
//! As the name of a directory, it would silently stand for another profile, without the intended one's proxy.

use std::{any::TypeId, path::PathBuf};

use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};
use qcf_io::files::expand_home;

/// Makes each path argument of `command` and its subcommands use [`expand_home`]. That replaces the
/// parser of every `PathBuf`, so an argument with its own parser needs another type.
pub fn add_home_expansion(command: Command) -> Command {
    let command = command.mut_args(|argument| {
        match argument.get_value_parser().type_id() == TypeId::of::<PathBuf>() {
            true => argument.value_parser(create_path_parser()),
            false => argument,
        }
    });
    command.mut_subcommands(add_home_expansion)
}

pub fn create_path_parser() -> impl TypedValueParser<Value = PathBuf> {
    PathBufValueParser::new().try_map(expand_home)
}
