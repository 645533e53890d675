//! The routes. A GET changes nothing but a read mark, and a POST that succeeds redirects to a GET.

mod bulk;
mod codename;
mod devices;
mod inbox;
mod inbox_view;
mod message;
mod pagination;
mod profile;
mod queue;
mod register;
mod sending;
mod sent;
mod servers;
mod wipe;
mod write;

use std::sync::Arc;

use axum::{
    Router,
    http::{StatusCode, header::CONTENT_TYPE},
    routing::{get, post},
};
use qcf_client::Digest;
use serde::Deserialize;

pub use self::queue::SyncResult;
use super::{App, layout::PageError, query::Query, unsaved_text};

type AppState = axum::extract::State<Arc<App>>;

/// The query of a page about one message or outbox entry.
#[derive(Deserialize)]
struct IdQuery {
    id: Digest,
}

pub fn create_router() -> Router<Arc<App>> {
    let serve_asset = |media_type: &'static str, content: &'static str| {
        get(async move || ([(CONTENT_TYPE, media_type)], content))
    };
    Router::new()
        .route("/", get(inbox::show_inbox))
        .route("/search", post(inbox::start_search))
        .route("/bulk", post(bulk::apply_action))
        .route("/delete", get(bulk::show_confirmation))
        .route("/autosave", post(write::autosave_form))
        .route("/focus", get(unsaved_text::record_focus))
        .route("/noscript.css", get(unsaved_text::serve_style_sheet))
        .route("/wipe", post(wipe::wipe_profile))
        .route("/profile", get(profile::show_profile))
        .route("/passphrase", post(profile::set_passphrase))
        .route("/codename", get(codename::show_codename).post(codename::start_backups))
        .route("/restore", get(codename::show_restore_form).post(codename::restore_requests))
        .route("/fetch", post(inbox::fetch_now))
        .route("/dismiss", post(inbox::dismiss_warning))
        .route("/message", get(message::show_message))
        .route("/write", get(write::show_form).post(write::send_form))
        .route("/prepare", post(sending::prepare_send))
        .route("/sending", get(sending::show_progress))
        .route("/delete-draft", post(sending::delete_draft))
        .route("/cancelled", get(sending::show_cancellation))
        .route("/sync", post(queue::run_sync))
        .route("/collect", post(queue::collect_receipts))
        .route("/sent", get(sent::show_outbox))
        .route("/search-logs", post(sent::search_unknown_records))
        .route("/record", get(sent::show_entry))
        .route("/resend", post(sent::open_resend_draft))
        .route("/receipt", get(sent::download_receipt))
        .route("/delete-record", post(sent::delete_entry))
        .route("/servers", get(servers::show_health))
        .route("/register", get(register::show_status).post(register::start_registration))
        .route("/mark-device", post(devices::mark_device))
        .route("/codes", post(register::add_codes))
        .route("/cancel-registration", post(register::cancel_registration))
        .route("/style.css", serve_asset("text/css; charset=utf-8", include_str!("../style.css")))
        .route("/icon.svg", serve_asset("image/svg+xml", include_str!("../icon.svg")))
        .route("/editor.js", serve_asset("text/javascript", include_str!("../editor.js")))
        .route("/launch.js", serve_asset("text/javascript", include_str!("../launch.js")))
        .route("/refresh.js", serve_asset("text/javascript", include_str!("../refresh.js")))
        .route("/launch-secret", get(async |app: AppState| app.launch_secret.clone()))
        .method_not_allowed_fallback(async || {
            PageError::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "This link works only through its button, so nothing was done.",
            )
        })
}
