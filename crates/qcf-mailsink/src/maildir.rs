//! Delivery to Maildirs.

use std::{
    fs::{self, DirBuilder, File},
    io::{self, Write},
    os::unix::fs::DirBuilderExt,
    path::{Path, PathBuf},
    time::{SystemTime, UNIX_EPOCH},
};

use qcf_io::files::PathKind;
use qcf_mail::read::get_maildir_path;
use qcf_protocol::address::Address;

pub(crate) struct MaildirWriter {
    root: PathBuf,
}

impl MaildirWriter {
    pub(crate) fn create(root: &Path) -> io::Result<Self> {
        create_private_directory(root)?;
        Ok(Self { root: root.to_owned() })
    }

    /// Makes `message` appear whole in the recipient's `new` directory. It is not synced: after a
    /// power loss, the user asks for a new challenge.
    pub(crate) fn store(&self, recipient: &Address, message: &[u8]) -> io::Result<()> {
        let maildir = get_maildir_path(&self.root, recipient);
        // `new` comes last, but a reader may have created it alone.
        if !maildir.join("new").try_is_dir()? || !maildir.join("tmp").try_is_dir()? {
            for subdirectory in ["tmp", "cur", "new"] {
                create_private_directory(&maildir.join(subdirectory))?;
            }
        }
        let seconds = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        let name = format!("{seconds}.R{:032x}.qcf", rand::random::<u128>());
        let temporary_path = maildir.join("tmp").join(&name);
        File::create_new(&temporary_path)?
            .write_all(message)
            .and_then(|()| fs::rename(&temporary_path, maildir.join("new").join(name)))
            .inspect_err(|_| drop(fs::remove_file(&temporary_path)))
    }
}

/// Codes are secrets, so only the owner may enter the directories.
fn create_private_directory(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}
