//! The part of the inbox that the user is looking at. Links and forms carry it, so that she returns
//! there.

use std::collections::HashSet;

use axum::response::{IntoResponse, Redirect, Response};
use qcf_client::{Digest, InboxFilter};
use serde::Deserialize;

use super::pagination::{PAGE_SIZE, PageQuery, Pagination};
use crate::ui::{App, layout::PageError};

#[derive(Clone, Copy, Default, Deserialize)]
#[serde(default)]
pub struct InboxView {
    pub show: Category,
    pub search: Option<u32>,
    /// Applies only without a `list`.
    pub page: u32,
    /// The id of a list that the user has seen. The page starts at its message `offset`, or with
    /// `is_newer` ends before that, so that paging skips nothing although the inbox has changed.
    pub list: Option<u64>,
    pub offset: u32,
    pub is_newer: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
pub enum Category {
    #[default]
    All,
    Unread,
    Unanswered,
}

impl InboxView {
    pub fn get_filter(self, app: &App) -> Result<InboxFilter, PageError> {
        let search_text = self.search.map_or(Some(String::new()), |id| app.searches.get_text(id));
        Ok(InboxFilter {
            search_text: search_text.ok_or_else(|| {
                PageError::not_found("This search is too old. Open the inbox and search again.")
            })?,
            is_read: (self.show == Category::Unread).then_some(false),
            is_unanswered: self.show == Category::Unanswered,
            newest_id: None,
        })
    }

    pub fn to_first_page(self) -> Self {
        Self { show: self.show, search: self.search, ..Self::default() }
    }

    /// Returns the view of the page that starts at `offset` of the list `list_id`.
    pub fn with_offset(self, list_id: u64, offset: u32) -> Self {
        Self { list: (offset > 0).then_some(list_id), offset, ..self.to_first_page() }
    }

    /// Returns the page of `ids`, which the filter selects now.
    pub fn find_page(self, app: &App, ids: &[Digest]) -> Pagination {
        let total_count = ids.len() as u32;
        let Some(list) = self.list.and_then(|list_id| app.message_lists.get_list(list_id)) else {
            return Pagination::new(&PageQuery { page: self.page }, total_count);
        };
        let older_ids = HashSet::<_>::from_iter(list.iter().skip(self.offset as usize));
        let index = ids.iter().position(|id| older_ids.contains(id));
        let offset = match index.map_or(total_count, |index| index as u32) {
            end if self.is_newer || end == total_count => end.saturating_sub(PAGE_SIZE),
            start => start,
        };
        Pagination::from_offset(offset, total_count)
    }

    /// Returns every parameter but the page, each followed by `&`.
    pub fn format_query_prefix(self) -> String {
        let search = self.search.map(|id| format!("search={id}&")).unwrap_or_default();
        format!("show={:?}&{search}", self.show)
    }

    pub fn format_query(self) -> String {
        let (prefix, Self { offset, is_newer, .. }) = (self.format_query_prefix(), self);
        match self.list {
            Some(list_id) => format!("{prefix}list={list_id}&offset={offset}&is_newer={is_newer}"),
            None => format!("{prefix}page={}", self.page.max(1)),
        }
    }

    pub fn redirect_to_inbox(self) -> Response {
        Redirect::to(&format!("./?{}", self.format_query())).into_response()
    }
}
