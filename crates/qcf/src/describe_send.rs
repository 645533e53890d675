//! What the command line and the local page say about a send.

use qcf_client::{Address, Client, Draft, Recipient};

pub const CODENAME_ADVICE: &str = "With these words and the recipient's address, anyone can read \
    your anonymous requests and their replies, and write as you. Use them within 30 days of a request.";
pub const ADOPTED_CODENAME_TEXT: &str = "These words are now this profile's codename. Whoever knows \
    them can read every anonymous request that you send from here, to any address, and its replies.";
pub const UNADOPTED_CODENAME_TEXT: &str = "These words are not this profile's codename, so they will \
    not restore what you send from here, follow-ups included.";
pub const NAMED_REQUEST_WARNING: &str =
    "A named request is signed: its recipient can prove to anyone that your address sent the note.";
pub const PROOF_EMAIL_WARNING: &str = "The servers that receive it see its headers, in which many \
    mail programs include your IP address.";

/// Returns what the user should confirm before `draft` is sent.
pub fn describe_doubts(client: &Client, draft: &Draft, allows_empty_note: bool) -> Option<String> {
    let mut sentences = Vec::new();
    if let Recipient::Address { address, .. } = &draft.recipient
        && let Ok(address) = Address::parse(address)
    {
        sentences.extend(client.find_address_hint(&address).map(|hint| hint.to_string()));
    }
    if draft.note.trim().is_empty() && !allows_empty_note {
        sentences.push("The note is empty.".to_owned());
    }
    (!sentences.is_empty()).then(|| sentences.join(" "))
}
