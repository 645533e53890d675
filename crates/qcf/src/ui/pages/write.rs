//! The form for a new request.

use axum::Form;
use maud::{Markup, html};
use qcf_client::{Address, InputError, Note};
use qcf_protocol::constants::MAX_NOTE_SIZE;
use serde::Deserialize;

use super::{AppState, sent::redirect_to_entry};
use crate::ui::{
    format::render_address,
    guard::generate_token,
    layout::{PageError, PageResult, Section},
};

/// The fields of a request or a reply, as typed.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Draft {
    /// Differs each time that a form is shown.
    pub form_id: String,
    pub note: String,
    address: String,
    is_named: bool,
}

impl Draft {
    /// A browser posts each line break as CRLF.
    pub fn parse_note(&self) -> Result<Note, InputError> {
        Note::new(self.note.replace("\r\n", "\n"))
    }
}

pub async fn show_form(app: AppState) -> PageResult {
    app.render_page(Section::Write, render_form(&app, &Draft::default()).await?).await
}

pub async fn send_request(app: AppState, Form(mut draft): Form<Draft>) -> PageResult {
    match submit_draft(&app, &mut draft).await {
        Ok(id) => Ok(redirect_to_entry(&id)),
        Err(cause) => {
            app.render_rejected_form(Section::Write, &cause, render_form(&app, &draft).await?).await
        }
    }
}

pub fn render_note_field(label: &str, draft: &Draft) -> Markup {
    html! {
        input type="hidden" name="form_id" value=(generate_token());
        label for="note" { (label) }
        // A browser drops the first line break of a text area. Some spell checkers upload the text.
        textarea #note name="note" rows="5" dir="auto" spellcheck="false" { "\n" (draft.note) }
        p.hint { "At most " (MAX_NOTE_SIZE) " bytes: about 40 words of English." }
    }
}

async fn submit_draft(app: &AppState, draft: &mut Draft) -> Result<qcf_client::Digest, String> {
    let address = Address::parse(&draft.address)
        .map_err(|error| format!("The address is not valid: {error}."))?;
    if address.as_str() != draft.address.trim() {
        draft.address = address.as_str().to_owned();
        return Err("Nothing was sent yet. The address below is now in the form that the network uses; check it and send again.".to_owned());
    }
    let (client, note, is_named) = (app.client.clone(), draft.parse_note(), draft.is_named);
    let send = async move {
        if is_named {
            client.send_named(&address, &note?).await
        } else {
            client.send(&address, &note?).await
        }
    };
    app.submissions
        .send_once(&[&draft.form_id, &draft.address, &draft.note, &is_named.to_string()], send)
        .await
}

async fn render_form(app: &AppState, draft: &Draft) -> Result<Markup, PageError> {
    let own_address = app.use_profile(|profile| Ok(profile.get_address()?)).await?;
    Ok(html! {
        .heading { h1 { "Write" } }
        p.status { "The servers cannot read the note, and see only a mailbox that the recipient shares with others. You learn that the recipient uses qcf only if they reply." }
        form.card method="post" autocomplete="off" {
            label for="address" { "To" }
            input #address type="text" inputmode="email" name="address" value=(draft.address) required
                spellcheck="false" autocapitalize="none" placeholder="name@example.org";
            (render_note_field("Note", draft))
            @if let Some(address) = &own_address {
                label.choice {
                    input type="checkbox" name="is_named" value="true" checked[draft.is_named];
                    span {
                        "Prove that this is from " (render_address(address))
                        small { "Your address and the note then share about 95 bytes. Without this, the request is anonymous." }
                    }
                }
            }
            button { "Send" }
        }
    })
}
