//! The `~` that a shell leaves in `--option=~/path`, in quotes, or in a unit file's variable.

use std::{io, path::PathBuf};

/// Replaces a first component `~` with the home directory. Fails where the user may mean something else.
pub fn expand_home(path: PathBuf) -> io::Result<PathBuf> {
    if !path.as_os_str().as_encoded_bytes().starts_with(b"~") {
        return Ok(path);
    }
    let is_literal =
        !path.symlink_metadata().is_err_and(|error| error.kind() == io::ErrorKind::NotFound);
    let home = std::env::home_dir().filter(|home| home.is_absolute());
    let cause = match (path.strip_prefix("~"), is_literal, home) {
        (Ok(rest), false, Some(home)) => return Ok(home.join(rest)),
        (Ok(_), false, None) => {
            "it starts with ~, and the home directory is unknown; give an absolute path"
        }
        (Ok(_), true, _) => {
            "the current directory has this path under a directory named ~; start it with ./ for that one, or give an absolute path"
        }
        (Err(_), ..) => {
            "it starts with an unexpanded ~; give an absolute path, or start it with ./"
        }
    };
    Err(io::Error::new(io::ErrorKind::InvalidInput, cause))
}
