//! Protects keys and inputs from a mistyped output path.

use std::{fs, io::Read, path::Path};

use anyhow::{Result, ensure};

/// Fails if a write to `path` would destroy anything but an empty file or an earlier output, which
/// `is_earlier_output` recognizes and `kind` names.
pub fn check_output_file(
    path: &Path,
    kind: &str,
    is_earlier_output: impl FnOnce(&Path) -> bool,
) -> Result<()> {
    // The write reports every cause other than absence.
    let Ok(metadata) = fs::metadata(path) else { return Ok(()) };
    ensure!(
        metadata.is_file() && (metadata.len() == 0 || is_earlier_output(path)),
        "{} exists and is not a valid {kind}; choose another path, or remove it",
        path.display()
    );
    Ok(())
}

pub fn has_prefix(path: &Path, prefix: &[u8]) -> bool {
    let mut bytes = vec![0; prefix.len()];
    fs::File::open(path).and_then(|mut file| file.read_exact(&mut bytes)).is_ok() && bytes == prefix
}
