//! Admits only requests from the user's own browser tab, and restricts what a response may do.
//!
//! The token is in the path and not in a cookie, because a browser sends a cookie to every port of
//! 127.0.0.1, including those of other users' programs.

use std::sync::Arc;

use axum::{
    extract::{Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use subtle::ConstantTimeEq;

const RESPONSE_HEADERS: [(&str, &str); 7] = [
    (
        "content-security-policy",
        "default-src 'none'; style-src 'self'; img-src 'self'; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
    ),
    ("cache-control", "no-store"),
    ("cross-origin-opener-policy", "same-origin"),
    ("cross-origin-resource-policy", "same-origin"),
    // With no-referrer, a browser would post the page's own forms with the origin "null".
    ("referrer-policy", "same-origin"),
    ("x-content-type-options", "nosniff"),
    ("x-dns-prefetch-control", "off"),
];

pub struct Guard {
    port: u16,
    token: String,
}

impl Guard {
    pub fn new(port: u16) -> Self {
        Self { port, token: generate_token() }
    }

    pub fn get_launch_url(&self) -> String {
        format!("http://127.0.0.1:{}/{}/", self.port, self.token)
    }

    /// Returns why `request` is refused.
    fn find_violation(&self, request: &Request) -> Option<&'static str> {
        let get_header =
            |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
        // Any other name that resolves to loopback belongs to a site that rebinds its DNS.
        let Some(host) = get_header(header::HOST.as_str()).filter(|host| self.is_own_host(host))
        else {
            return Some("the Host header is not this page's address");
        };
        let is_own_origin = match get_header(header::ORIGIN.as_str()) {
            Some(origin) => origin.strip_prefix("http://") == Some(host),
            None => [Method::GET, Method::HEAD].contains(request.method()),
        };
        if !is_own_origin
            || !matches!(get_header("sec-fetch-site"), None | Some("none" | "same-origin"))
        {
            return Some("the request comes from another origin");
        }
        let token = request.uri().path().split('/').nth(1).unwrap_or_default();
        let has_token: bool = token.as_bytes().ct_eq(self.token.as_bytes()).into();
        (!has_token).then_some("the token is missing or wrong")
    }

    fn is_own_host(&self, host: &str) -> bool {
        let (name, port) = host.split_once(':').unwrap_or((host, "80"));
        matches!(name, "127.0.0.1" | "localhost") && port == self.port.to_string()
    }
}

pub async fn check_request(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match guard.find_violation(&request) {
        None => next.run(request).await,
        Some(cause) => {
            let text = format!(
                "Refused: {cause}. Paste the URL that `qcf ui` printed into the address bar.\n"
            );
            (StatusCode::FORBIDDEN, text).into_response()
        }
    };
    for (name, value) in RESPONSE_HEADERS {
        response.headers_mut().insert(name, HeaderValue::from_static(value));
    }
    response
}

/// Returns 128 random bits in hexadecimal.
pub fn generate_token() -> String {
    hex::encode(rand::random::<[u8; 16]>())
}
