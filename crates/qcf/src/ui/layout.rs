//! The frame of every page, and the elements that pages share.

use std::fmt;

use axum::{
    http::{StatusCode, header::REFRESH},
    response::{Html, IntoResponse, Response},
};
use maud::{DOCTYPE, Markup, html};
use qcf_client::{Address, Error, InputError, ProfileError, ProfileErrorKind};

use super::{App, form::PostedForm, format::render_address};
use crate::{
    describe::{
        describe_foreign_registration, describe_key_status, describe_revoking_device,
        describe_warning,
    },
    terminal::escape_text,
};

/// The inbox lists every notice; a banner on each page needs only the latest.
const MAX_NOTICE_BANNER_COUNT: usize = 3;
const SECTIONS: [(Section, &str); 6] = [
    (Section::Inbox, "./"),
    (Section::Write, "write"),
    (Section::Sent, "sent"),
    (Section::Servers, "servers"),
    (Section::Address, "register"),
    (Section::Profile, "profile"),
];

/// The name and label of each field in which a user types.
const TYPED_FIELDS: [(&str, &str); 3] =
    [("address", "Address"), ("note", "Your note"), ("text", "Pasted mails")];

pub type PageResult = Result<Response, PageError>;

/// An entry of the navigation. Its name is the page's title, so the browser's history holds no note
/// or address.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Section {
    Inbox,
    Write,
    Sent,
    Servers,
    Address,
    Profile,
}

/// The colour of a badge or banner. Its text always says the same.
#[derive(Clone, Copy)]
pub enum Tone {
    Good,
    Neutral,
    Caution,
    Danger,
}

/// A request that no page answers.
pub struct PageError {
    status: StatusCode,
    text: String,
}

impl App {
    /// Puts `content` in the frame, below the warnings that every page shows.
    pub(super) async fn render_page(&self, section: Section, content: Markup) -> PageResult {
        let (address, notices, completeness) = self
            .use_profile(|profile| {
                let notices = profile.list_foreign_registrations()?;
                Ok((profile.get_address()?, notices, profile.get_completeness()?))
            })
            .await?;
        let device_links = html! {
            a href="register#devices" { "See your devices" } " or " a href="register#revoke" { "revoke them" } "."
        };
        let content = html! {
            script src="launch.js" data-secret=(self.launch_secret) {}
            p.banner.danger #stopped role="alert" hidden {}
            @if self.client.get_profile().is_temporary() {
                p.status { (render_badge(Tone::Caution, "Temporary")) " All of this ends with qcf ui. To read replies later, you need a codename: see Profile." }
            }
            @for notice in notices.iter().rev().take(MAX_NOTICE_BANNER_COUNT) {
                .banner.danger role="alert" {
                    (describe_foreign_registration(notice).unwrap_or_default()) " "
                    (device_links)
                }
            }
            @if notices.len() > MAX_NOTICE_BANNER_COUNT {
                .banner.danger role="alert" {
                    "In all, " (notices.len()) " unknown devices have registered this address. "
                    (device_links)
                }
            }
            @for warning in &completeness.warnings {
                .banner.caution role="alert" {
                    p { (describe_warning(warning)) }
                    (render_action(&format!("dismiss?id={}", warning.get_id()), "Dismiss"))
                }
            }
            @if let Some(warning) = describe_key_status(&completeness, "Register") {
                @if describe_revoking_device(&completeness).is_some() {
                    .banner.danger role="alert" { (warning) " " (device_links) }
                } @else if section != Section::Address {
                    (render_banner(Tone::Caution, &warning))
                }
            }
            (content)
        };
        Ok(render_frame(&SECTIONS, Some(section), address.as_ref(), content))
    }

    /// Shows a form again, below the reason why it had no effect.
    pub(super) async fn render_rejected_form(
        &self,
        section: Section,
        cause: &str,
        form: Markup,
    ) -> PageResult {
        let page =
            self.render_page(section, html! { (render_banner(Tone::Caution, cause)) (form) });
        Ok((StatusCode::UNPROCESSABLE_ENTITY, page.await?).into_response())
    }
}

impl Tone {
    pub fn get_class(self) -> &'static str {
        match self {
            Self::Good => "good",
            Self::Neutral => "neutral",
            Self::Caution => "caution",
            Self::Danger => "danger",
        }
    }
}

impl PageError {
    pub fn new(status: StatusCode, text: &str) -> Self {
        Self { status, text: text.to_owned() }
    }

    pub fn not_found(text: &str) -> Self {
        Self::new(StatusCode::NOT_FOUND, text)
    }
}

impl<E: Into<anyhow::Error>> From<E> for PageError {
    fn from(error: E) -> Self {
        let error = error.into();
        let status = match error.downcast_ref() {
            Some(Error::Input(InputError::UnknownId)) => StatusCode::NOT_FOUND,
            Some(Error::Input(_)) => StatusCode::UNPROCESSABLE_ENTITY,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let profile_error = match error.downcast_ref() {
            Some(Error::Profile(error)) => Some(error),
            _ => error.downcast_ref::<ProfileError>(),
        };
        let text = match profile_error {
            Some(ProfileError { kind: ProfileErrorKind::PassphraseChanged, .. }) => {
                "Another command has changed the profile's passphrase. Stop qcf ui and start it again.".to_owned()
            }
            Some(ProfileError { kind: ProfileErrorKind::Removed, .. }) => {
                "The profile has been wiped, moved or replaced since qcf ui started. Stop qcf ui.".to_owned()
            }
            _ => format!("The action failed: {error}."),
        };
        Self { status, text }
    }
}

impl fmt::Display for PageError {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&self.text)
    }
}

impl IntoResponse for PageError {
    fn into_response(self) -> Response {
        (self.status, render_frame(&SECTIONS, None, None, render_banner(Tone::Caution, &self.text)))
            .into_response()
    }
}

/// Returns `link` if it is that of a section.
pub fn find_section_link(link: &str) -> Option<&'static str> {
    SECTIONS.into_iter().map(|section| section.1).find(|known| *known == link)
}

/// Makes the browser check every `interval_s` whether the page has changed, and then load it again.
pub fn add_refresh_header(mut response: Response, interval_s: u64) -> Response {
    response.headers_mut().insert(REFRESH, interval_s.into());
    response
}

pub fn render_badge(tone: Tone, text: &str) -> Markup {
    html! { span.badge.(tone.get_class()) { (text) } }
}

pub fn render_banner(tone: Tone, text: &str) -> Markup {
    html! { .banner.(tone.get_class()) role="alert" { (escape_text(text)) } }
}

/// Renders a button that posts an empty form to `action`.
pub fn render_action(action: &str, text: &str) -> Markup {
    html! { form method="post" action=(action) { button.secondary { (text) } } }
}

/// Renders a button that posts to `action`, behind a step that explains the `consequence`.
pub fn render_delete_form(action: &str, consequence: &str) -> Markup {
    let form = html! { form method="post" action=(action) { button.destructive { "Delete permanently" } } };
    render_delete_box(consequence, form)
}

pub fn render_delete_box(consequence: &str, button: Markup) -> Markup {
    html! { details.card { summary { "Delete" } p.muted { (consequence) } (button) } }
}

/// Returns the typed fields of `form` to their writer, below `cause`. It needs no profile.
pub fn render_typed_text(status: StatusCode, cause: &str, form: &PostedForm) -> Response {
    let content = html! {
        (render_banner(Tone::Caution, cause))
        @for (name, label) in TYPED_FIELDS {
            @let text = form.get_text(name);
            @if !text.is_empty() {
                .card {
                    label for=(name) { (label) }
                    textarea id=(name) rows=(text.lines().count().clamp(3, 8)) dir="auto" readonly
                        autocomplete="off" spellcheck="false" { "\n" (text) }
                }
            }
        }
    };
    (status, render_frame(&SECTIONS, None, None, content)).into_response()
}

pub fn render_frame(
    sections: &[(Section, &str)],
    current: Option<Section>,
    address: Option<&Address>,
    content: Markup,
) -> Response {
    // Users' text cannot contain this, because its quotes are escaped.
    let has_editor = content.0.contains(r#"id="editor""#);
    let page = html! {
        (DOCTYPE)
        html lang="en" translate="no" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { @if let Some(section) = current { (format!("{section:?} · ")) } "qcf" }
                link rel="stylesheet" href="style.css";
                @if has_editor { noscript { link rel="stylesheet" href="noscript.css"; } }
                link rel="icon" href=(format_icon_url());
            }
            body {
                // Enter in a text field presses the first button of its form, unless that is disabled.
                @if has_editor { button form="editor" disabled hidden {} }
                header {
                    a.brand href="./" { img src="icon.svg" alt="" width="24" height="24"; span { "qcf" } }
                    nav {
                        @for &(section, link) in sections {
                            a href=(link) aria-current=[(current == Some(section)).then_some("page")] { (format!("{section:?}")) }
                        }
                    }
                    // Without JavaScript, only a button can save the note before leaving its page.
                    @if has_editor {
                        noscript { nav {
                            @for &(section, link) in sections {
                                button form="editor" name="next" value=(link) formnovalidate aria-current=[(current == Some(section)).then_some("page")] { (format!("{section:?}")) }
                            }
                        } }
                    }
                    @if let Some(address) = address { span.identity { (render_address(address)) } }
                }
                main { (content) }
            }
        }
    };
    Html(page.into_string()).into_response()
}

/// Chromium keeps a `no-store` page, with its typed text, in the back/forward cache only if it has
/// not requested an icon.
fn format_icon_url() -> String {
    format!("data:image/svg+xml,{}", include_str!("icon.svg").trim().replace('#', "%23"))
}
