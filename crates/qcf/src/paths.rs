//! Expands the `~` that a shell leaves in `--option=~/path`, in quotes, or in a unit file's variable.
//!
//! As the name of a directory, it would silently stand for another profile, without the intended one's proxy.

use std::{any::TypeId, io, path::PathBuf};

use anyhow::{Context, bail};
use clap::{
    Command,
    builder::{PathBufValueParser, TypedValueParser},
};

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

/// Replaces a first component `~` with the home directory. Fails where the user may mean something else.
pub fn expand_home(path: PathBuf) -> anyhow::Result<PathBuf> {
    if !path.as_os_str().as_encoded_bytes().starts_with(b"~") {
        return Ok(path);
    }
    let is_literal =
        !path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    match (path.strip_prefix("~"), is_literal) {
        (Ok(rest), false) => {
            let home = std::env::home_dir().filter(|home| home.is_absolute());
            Ok(home
                .context(
                    "it starts with ~, and the home directory is unknown; give an absolute path",
                )?
                .join(rest))
        }
        (Ok(_), true) => bail!(
            "the current directory has this path under a directory named ~; start it with ./ for that one, or give an absolute path"
        ),
        (Err(_), _) => {
            bail!("it starts with an unexpanded ~; give an absolute path, or start it with ./")
        }
    }
}
