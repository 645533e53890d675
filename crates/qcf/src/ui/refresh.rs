//! Reloads a page that has a `Refresh` header only once its content has changed. A reload drops a
//! click that is under way, the keyboard's focus, and each opened box.
//!
//! `refresh.js` polls the page. Without JavaScript, the page has an image whose response waits for
//! the change: a browser starts the timer of a refresh only when all images have loaded.

use std::{
    hash::{BuildHasher, RandomState},
    sync::Arc,
    time::Duration,
};

use axum::{
    body::{Body, to_bytes},
    extract::{Query, Request, State},
    http::{
        StatusCode,
        header::{ACCEPT, CONTENT_LENGTH, REFRESH},
    },
    middleware::Next,
    response::{IntoResponse, Response},
};
use maud::{Markup, html};
use serde::Deserialize;
use tokio::{sync::Semaphore, time::sleep};

use super::App;

/// Marks a page that still updates itself.
const VERSION_HEADER: &str = "qcf-page-version";
const PROGRESS_START_TAG: &str = r#"<span id="progress">"#;
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// A browser opens six connections to a host. Further pages reload at their interval.
const MAX_WAITING_PAGE_COUNT: usize = 4;

pub struct PageUpdates {
    hasher: RandomState,
    waiting_pages: Semaphore,
}

/// Marks a page that only a browser refreshes. Any other client takes `Refresh` to mean that a call is running.
#[derive(Clone)]
pub struct IdlePage;

#[derive(Deserialize)]
struct WaitQuery {
    shown_version: u64,
}

impl Default for PageUpdates {
    fn default() -> Self {
        Self { hasher: RandomState::new(), waiting_pages: Semaphore::new(MAX_WAITING_PAGE_COUNT) }
    }
}

impl PageUpdates {
    /// Returns `response` with the elements that update it, and its version if it has any.
    async fn replace_header(&self, mut response: Response, link: &str) -> (Response, Option<u64>) {
        let Some(interval_s) = response.headers_mut().remove(REFRESH) else {
            return (response, None);
        };
        let (mut parts, body) = response.into_parts();
        let bytes = to_bytes(body, usize::MAX).await.unwrap_or_default();
        let page = String::from_utf8_lossy(&bytes);
        let (before, progress) = page.split_once(PROGRESS_START_TAG).unwrap_or((&page, ""));
        let version = self.hasher.hash_one((before, progress.split_once("</span>").map(|it| it.1)));
        let interval_s = interval_s.to_str().unwrap_or_default();
        let separator = if link.contains('?') { '&' } else { '?' };
        let elements = html! {
            script src="refresh.js" data-interval-s=(interval_s) data-version=(version) {}
            noscript {
                meta http-equiv="refresh" content=(interval_s);
                img src={ "./" (link) (separator) "shown_version=" (version) } alt="" hidden;
            }
        };
        parts.headers.remove(CONTENT_LENGTH);
        parts.headers.insert(VERSION_HEADER, version.into());
        let page = page.replacen("</body>", &(elements.0 + "</body>"), 1);
        (Response::from_parts(parts, page.into()), Some(version))
    }
}

pub async fn update_on_change(app: State<Arc<App>>, request: Request, next: Next) -> Response {
    let (updates, uri) = (&app.page_updates, request.uri().to_string());
    let link = uri.splitn(3, '/').nth(2).unwrap_or_default();
    let Ok(Query(WaitQuery { shown_version })) = Query::try_from_uri(request.uri()) else {
        let accepted_types = request.headers().get(ACCEPT).and_then(|it| it.to_str().ok());
        let is_browser = accepted_types.is_some_and(|types| types.contains("text/html"));
        let mut response = next.run(request).await;
        if !is_browser && response.extensions().get::<IdlePage>().is_some() {
            response.headers_mut().remove(REFRESH);
        }
        return if is_browser { updates.replace_header(response, link).await.0 } else { response };
    };
    let (permit, (parts, _)) = (updates.waiting_pages.try_acquire(), request.into_parts());
    while permit.is_ok() && parts.method.is_safe() {
        let response = next.clone().run(Request::from_parts(parts.clone(), Body::empty())).await;
        if updates.replace_header(response, link).await.1 != Some(shown_version) {
            break;
        }
        sleep(POLL_INTERVAL).await;
    }
    StatusCode::NO_CONTENT.into_response()
}

/// Renders the one part of a page that changes without a reload. `content` has no `span`.
pub fn render_progress(content: Markup) -> Markup {
    html! { span #progress { (content) } }
}
