//! Reads a posted form of any size, so that its text can always go back to its writer.

use std::{collections::HashMap, convert::Infallible};

use axum::extract::{FromRequest, Request};
use futures::StreamExt;
use qcf_client::Digest;

/// The bytes of a percent-encoded form that are kept. The mails of 100 servers take half of it.
const MAX_FORM_SIZE: usize = 4 * 1024 * 1024;
pub const TRUNCATION_WARNING: &str =
    "The text was longer than the 4 MiB that a form can hold, so its end was cut off.";

pub struct PostedForm {
    fields: HashMap<String, String>,
    /// Whether the body was longer than [`MAX_FORM_SIZE`], or ended early.
    pub is_truncated: bool,
}

impl PostedForm {
    /// Returns the field `name`, or the empty string. A browser posts each line break as CRLF.
    pub fn get_text(&self, name: &str) -> String {
        self.fields.get(name).map(|text| text.replace("\r\n", "\n")).unwrap_or_default()
    }

    /// Returns the ids that follow `prefix` in a field name, as those of checked boxes do.
    pub fn list_ids(&self, prefix: &str) -> Vec<Digest> {
        self.fields.keys().filter_map(|name| name.strip_prefix(prefix)?.parse().ok()).collect()
    }

    pub fn has_field(&self, name: &str) -> bool {
        self.fields.contains_key(name)
    }
}

impl<S: Sync> FromRequest<S> for PostedForm {
    type Rejection = Infallible;

    async fn from_request(request: Request, _: &S) -> Result<Self, Infallible> {
        let (mut bytes, mut is_truncated) = (Vec::new(), false);
        let mut chunks = request.into_body().into_data_stream();
        // A browser shows no response unless its whole upload was read.
        while let Some(chunk) = chunks.next().await {
            let Ok(chunk) = chunk else {
                is_truncated = true;
                break;
            };
            let kept_size = chunk.len().min(MAX_FORM_SIZE - bytes.len());
            bytes.extend_from_slice(&chunk[..kept_size]);
            is_truncated |= kept_size < chunk.len();
        }
        Ok(Self { fields: form_urlencoded::parse(&bytes).into_owned().collect(), is_truncated })
    }
}
