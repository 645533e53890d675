//! The options that select the proof, and the code sources behind them.

use std::{
    collections::BTreeSet,
    fs,
    io::{self, BufReader, IsTerminal, Read},
    path::{Path, PathBuf},
};

use anyhow::{Context, ensure};
use async_trait::async_trait;
use clap::Args;
use qcf_client::{
    Address, Core,
    register::{Code, CodeSource, FixedCodes, MaildirCodes, SourceError, is_email_proof_available},
};
use qcf_io::files::PathKind;
use qcf_mail::{
    code::extract_codes,
    read::{get_maildir_path, read_codes, read_codes_from_file},
};
use tokio::sync::mpsc;

use super::imap::ImapArguments;
use crate::{
    outcome::{CommandError, OrBadInput, print_diagnostic},
    prompt::{SettingsGuard, enable_character_erase},
};

/// Each read of pasted text is scanned with this much of the text before it, where a code may
/// start.
const PASTE_OVERLAP_SIZE: usize = 1024;
/// Reaches the mails of a Maildir, which are in its subdirectories.
const MAX_DIRECTORY_DEPTH: usize = 2;

/// Without any of these, the proof is `--email` if the network lists the domain, or else `--paste`.
#[derive(Args)]
#[command(
    next_help_heading = "Proof of ownership (default: --email if the domain is listed, or else --paste)"
)]
pub struct ProofArguments {
    /// Send one prefilled email instead of receiving a code from each server
    #[arg(long, group = "proof")]
    email: bool,
    /// Like --email, and also save the email as FILE, to send it with another program
    #[arg(long, value_name = "FILE")]
    #[arg(conflicts_with_all = ["paste", "codes", "maildir", "maildir_root", "imap"])]
    pub email_file: Option<PathBuf>,
    /// Read the mailed codes from standard input
    #[arg(long, group = "proof")]
    paste: bool,
    /// Read the mailed codes from .eml, mbox or text files, or from directories of them
    #[arg(long, group = "proof", value_name = "PATH", num_args = 1..)]
    codes: Vec<PathBuf>,
    /// Watch this Maildir for the codes
    #[arg(long, group = "proof", value_name = "DIR")]
    maildir: Option<PathBuf>,
    /// Watch the address's Maildir under this root of a mail sink
    #[arg(long, group = "proof", value_name = "DIR")]
    maildir_root: Option<PathBuf>,
    /// Watch an account on this IMAP server, read-only
    #[arg(long, group = "proof", value_name = "HOST")]
    imap: Option<String>,
    #[command(flatten)]
    imap_settings: ImapArguments,
}

/// The codes of a stream, as they arrive.
struct StreamCodes {
    receiver: mpsc::Receiver<io::Result<BTreeSet<Code>>>,
    _terminal_settings: Option<SettingsGuard>,
}

/// Passes a stream through, and reports the codes in it without waiting for its end.
struct Scanner<R, F> {
    stream: R,
    recent_text: Vec<u8>,
    report_codes: F,
}

impl ProofArguments {
    /// Returns whether the source has every code that was delivered, so that any other is missing.
    pub fn reads_whole_mailbox(&self) -> bool {
        self.maildir.is_some() || self.maildir_root.is_some() || self.imap.is_some()
    }

    /// Returns the source of codes, or `None` for the one-email proof.
    pub async fn open_source(
        &self,
        address: &Address,
        core: &Core,
    ) -> Result<Option<Box<dyn CodeSource>>, CommandError> {
        Ok(Some(if let Some(root) = &self.maildir_root {
            check_directory(root).context("invalid --maildir-root").or_bad_input()?;
            Box::new(MaildirCodes::new(get_maildir_path(root, address)))
        } else if let Some(maildir) = &self.maildir {
            check_directory(&maildir.join("new"))
                .context("--maildir is not a Maildir")
                .or_bad_input()?;
            Box::new(MaildirCodes::new(maildir.clone()))
        } else if let Some(host) = &self.imap {
            Box::new(self.imap_settings.connect(host, address, core).await?)
        } else if !self.codes.is_empty() {
            Box::new(FixedCodes(read_paths(&self.codes).or_bad_input()?))
        } else if self.email
            || self.email_file.is_some()
            || (!self.paste && is_email_proof_available(&core.get_network(), address))
        {
            return Ok(None);
        } else {
            let settings = io::stdin().is_terminal().then(enable_character_erase).transpose()?;
            if settings.is_some() {
                print_diagnostic(&format!(
                    "Each server mails a code to {}. Paste the whole thread here and press Enter.\n\
                     Ctrl-D stops; the same command continues later.",
                    address.as_str()
                ));
            }
            Box::new(StreamCodes {
                _terminal_settings: settings,
                ..StreamCodes::spawn(io::stdin())
            })
        }))
    }
}

impl StreamCodes {
    fn spawn(stream: impl Read + Send + 'static) -> Self {
        let (sender, receiver) = mpsc::channel(16);
        std::thread::spawn(move || {
            // Reading continues without a receiver: pasted text that is left unread would reach the
            // shell.
            let report_codes = |codes| drop(sender.blocking_send(Ok(codes)));
            let scanner = Scanner { stream, recent_text: Vec::new(), report_codes };
            // Codes in base64 parts appear only here, once the whole message is read.
            drop(sender.blocking_send(read_codes(BufReader::new(scanner))));
        });
        Self { receiver, _terminal_settings: None }
    }
}

#[async_trait]
impl CodeSource for StreamCodes {
    async fn read_codes(&mut self) -> Result<Option<BTreeSet<Code>>, SourceError> {
        Ok(self.receiver.recv().await.transpose()?)
    }
}

impl<R: Read, F: FnMut(BTreeSet<Code>)> Read for Scanner<R, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.stream.read(buffer)?;
        self.recent_text.drain(..self.recent_text.len().saturating_sub(PASTE_OVERLAP_SIZE));
        self.recent_text.extend(&buffer[..size]);
        (self.report_codes)(extract_codes(&String::from_utf8_lossy(&self.recent_text)));
        Ok(size)
    }
}

fn check_directory(path: &Path) -> anyhow::Result<()> {
    let metadata = fs::metadata(path).with_context(|| format!("cannot open {}", path.display()))?;
    ensure!(metadata.is_dir(), "{} is not a directory", path.display());
    Ok(())
}

fn read_paths(paths: &[PathBuf]) -> anyhow::Result<BTreeSet<Code>> {
    let mut codes = BTreeSet::new();
    for path in paths {
        let describe = |path: &Path| format!("cannot read codes from {}", path.display());
        for file in list_files(path, MAX_DIRECTORY_DEPTH).with_context(|| describe(path))? {
            codes.extend(read_codes_from_file(&file).with_context(|| describe(&file))?);
        }
    }
    ensure!(
        !codes.is_empty(),
        "the files of --codes hold no qcf code; use --paste to have the codes mailed"
    );
    Ok(codes)
}

/// Returns the files up to `depth` levels below the directory `path`, or else `path` itself.
fn list_files(path: &Path, depth: usize) -> io::Result<Vec<PathBuf>> {
    if !path.try_is_dir().unwrap_or(false) {
        return Ok(vec![path.to_owned()]);
    }
    let mut files = Vec::new();
    for entry in fs::read_dir(path)? {
        let path = entry?.path();
        // Reading an entry that cannot be examined reports the cause.
        if path.try_is_file().unwrap_or(true) || (path.try_is_dir()? && depth > 1) {
            files.extend(list_files(&path, depth - 1)?);
        }
    }
    Ok(files)
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn codes_are_found_in_a_maildir() {
        let code = Code { server_index: 3, tag: [1; 8], mac: [2; 12] };
        let maildir = tempfile::tempdir().unwrap();
        fs::create_dir(maildir.path().join("cur")).unwrap();
        fs::write(maildir.path().join("cur/1"), code.to_text()).unwrap();
        assert_eq!(read_paths(&[maildir.path().into()]).unwrap(), [code].into());
    }

    #[tokio::test]
    async fn code_that_spans_two_reads_is_reported_before_the_stream_ends() {
        let code = Code { server_index: 3, tag: [1; 8], mac: [2; 12] };
        let text = code.to_text();
        let (reader, mut writer) = io::pipe().unwrap();
        let mut source = StreamCodes::spawn(reader);
        for (part, expected) in [(&text[..20], BTreeSet::new()), (&text[20..], [code].into())] {
            writer.write_all(format!("> {part}\r\n").as_bytes()).unwrap();
            assert_eq!(source.read_codes().await.unwrap(), Some(expected));
        }
    }
}
