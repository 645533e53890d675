//! Reads a query string, and answers a bad one with a page.

use axum::{
    extract::FromRequestParts,
    http::{StatusCode, request::Parts},
};
use serde::de::DeserializeOwned;

use super::layout::PageError;

pub struct Query<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequestParts<S> for Query<T> {
    type Rejection = PageError;

    async fn from_request_parts(parts: &mut Parts, _: &S) -> Result<Self, PageError> {
        let query = axum::extract::Query::try_from_uri(&parts.uri).map(|query| Self(query.0));
        query.map_err(|_| {
            PageError::new(StatusCode::BAD_REQUEST, "This link is incomplete or not valid.")
        })
    }
}
