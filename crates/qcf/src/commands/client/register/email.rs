//! Shows the prefilled message of the one-email proof.

use std::{
    fs,
    io::{self, IsTerminal},
    path::Path,
    time::SystemTime,
};

use qcf_client::{Address, register::ProofEmail};
use qcf_io::files::PathKind;
use qrcode::{EcLevel, QrCode, render::unicode::Dense1x2};

use crate::{
    commands::output_file::{check_output_file, has_prefix},
    describe_send::PROOF_EMAIL_WARNING,
    outcome::{print_diagnostic, print_warning},
};

/// Prints the message as text, as a link and, on a terminal, as a QR code. Also writes it to
/// `file`.
pub fn show_email(email: &ProofEmail, sender: &Address, file: Option<&Path>) {
    let link = email.build_mailto_link();
    let recipients: Vec<_> = email.recipients.iter().map(Address::as_str).collect();
    print_diagnostic(&format!(
        "Send this email from {}, unchanged and as a new message. {PROOF_EMAIL_WARNING}\n\nTo: {}\nSubject: {}\n\n{}\nThis link opens it:\n{link}\n",
        sender.as_str(),
        recipients.join(", "),
        email.text.get_subject(),
        email.text.get_body(),
    ));
    if let Some(qr_code) = io::stderr().is_terminal().then(|| render_qr_code(&link)).flatten() {
        print_diagnostic(&format!("Or scan it with your phone:\n{qr_code}"));
    }
    if let Some(path) = file
        && let Err(error) = write_email(
            path,
            &email.text.build_message(sender, &email.recipients, SystemTime::now()),
        )
    {
        print_warning(format!("cannot write {}: {error}", path.display()));
    }
}

fn write_email(path: &Path, message: &[u8]) -> anyhow::Result<()> {
    // A pipe or a terminal loses nothing.
    if path.try_is_file()? {
        check_output_file(path, "email", |path| has_prefix(path, b"From: "))?;
    }
    Ok(fs::write(path, message)?)
}

/// Draws the light modules, as suits a dark terminal. Returns `None` if `text` exceeds a QR code.
fn render_qr_code(text: &str) -> Option<String> {
    let code = QrCode::with_error_correction_level(text, EcLevel::L).ok()?;
    Some(code.render().dark_color(Dense1x2::Light).light_color(Dense1x2::Dark).build())
}

#[cfg(test)]
mod tests {
    use qcf_mail::proof::ProofText;

    use super::*;

    #[test]
    fn qr_code_for_four_intakes_fits_80_columns() {
        let recipients = (0..4)
            .map(|index| Address::parse(&format!("register@server-{index}.example")).unwrap());
        let email =
            ProofEmail { recipients: recipients.collect(), text: ProofText { digest: [7; 32] } };
        let qr_code = render_qr_code(&email.build_mailto_link()).unwrap();
        assert!(qr_code.lines().all(|line| line.chars().count() <= 80));
    }

    #[test]
    fn email_replaces_an_earlier_email_and_no_other_file() {
        let file = tempfile::NamedTempFile::new().unwrap();
        write_email(file.path(), b"From: first").unwrap();
        write_email(file.path(), b"From: second").unwrap();
        assert_eq!(fs::read(&file).unwrap(), b"From: second");
        fs::write(&file, "passphrase").unwrap();
        assert!(write_email(file.path(), b"From: third").is_err());
        assert_eq!(fs::read(&file).unwrap(), b"passphrase");
    }
}
