//! Admits only requests from the user's own browser tab, and restricts what a response may do.
//!
//! The token is in the path and not in a cookie, because a browser sends a cookie to every port of
//! a host, including those of other users' programs.

use std::{net::SocketAddr, sync::Arc};

use axum::{
    extract::{FromRequest, Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::Next,
    response::{IntoResponse, Response},
};
use subtle::ConstantTimeEq;

use super::{form::PostedForm, layout::render_typed_text};

/// The files that hold nothing of the profile. The response to an outdated form needs them.
const ASSET_NAMES: [&str; 2] = ["style.css", "icon.svg"];
const RESPONSE_HEADERS: [(&str, &str); 7] = [
    (
        "content-security-policy",
        "default-src 'none'; script-src 'self'; connect-src 'self'; style-src 'self'; img-src 'self' data:; form-action 'self'; base-uri 'none'; frame-ancestors 'none'",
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
    address: SocketAddr,
    /// A random name under `.localhost`, which browsers resolve to loopback themselves.
    tunnel_host_name: String,
    token: String,
}

enum Violation {
    Host,
    Origin,
    Token,
}

impl Guard {
    pub fn new(address: SocketAddr) -> Self {
        Self {
            address,
            tunnel_host_name: format!("{}.localhost", generate_token()),
            token: generate_token(),
        }
    }

    pub fn get_address_url(&self) -> String {
        format!("http://{}/{}/", self.address, self.token)
    }

    pub fn get_named_url(&self) -> String {
        format!("http://{}:{}/{}/", self.tunnel_host_name, self.address.port(), self.token)
    }

    /// Returns why `request` is refused.
    fn find_violation(&self, request: &Request) -> Option<Violation> {
        let get_header =
            |name| request.headers().get(name).map(|value| value.to_str().unwrap_or_default());
        // Any other name that resolves to loopback belongs to a site that rebinds its DNS.
        let Some(host) = get_header(header::HOST.as_str()).filter(|host| self.is_own_host(host))
        else {
            return Some(Violation::Host);
        };
        let is_own_origin = match get_header(header::ORIGIN.as_str()) {
            Some(origin) => origin.strip_prefix("http://") == Some(host),
            None => [Method::GET, Method::HEAD].contains(request.method()),
        };
        if !is_own_origin
            || !matches!(get_header("sec-fetch-site"), None | Some("none" | "same-origin"))
        {
            return Some(Violation::Origin);
        }
        let mut segments = request.uri().path().splitn(3, '/').skip(1);
        let (token, name) = (segments.next().unwrap_or_default(), segments.next());
        let has_token: bool = token.as_bytes().ct_eq(self.token.as_bytes()).into();
        let is_asset = name.is_some_and(|name| ASSET_NAMES.contains(&name));
        (!has_token && !is_asset).then_some(Violation::Token)
    }

    fn is_own_host(&self, host: &str) -> bool {
        let (name, port) = host.split_once(':').unwrap_or((host, "80"));
        let own_names =
            [&self.address.ip().to_string(), &self.tunnel_host_name, "127.0.0.1", "localhost"];
        own_names.contains(&name) && port == self.address.port().to_string()
    }
}

pub async fn check_request(
    State(guard): State<Arc<Guard>>,
    request: Request,
    next: Next,
) -> Response {
    let mut response = match guard.find_violation(&request) {
        None => next.run(request).await,
        Some(Violation::Token) if request.method() == Method::POST => {
            let Ok(form) = PostedForm::from_request(request, &()).await;
            let cause = "This form is from before `qcf ui` was last started, so nothing was done. Copy your text, open the URL that `qcf ui` printed, and look under Sent before you send it.";
            render_typed_text(StatusCode::FORBIDDEN, cause, &form)
        }
        Some(violation) => {
            let cause = match violation {
                Violation::Host => "the Host header is not this page's address",
                Violation::Origin => "the request comes from another origin",
                Violation::Token => "the token is missing or wrong",
            };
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
