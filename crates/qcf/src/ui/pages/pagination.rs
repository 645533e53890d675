//! Pages of a long list, newest first.

use maud::{Markup, html};
use serde::Deserialize;

use crate::ui::format::format_count;

pub const PAGE_SIZE: u32 = 50;

#[derive(Deserialize)]
pub struct PageQuery {
    #[serde(default)]
    pub page: u32,
}

#[derive(Clone, Copy)]
pub struct Pagination {
    offset: u32,
    total_count: u32,
}

impl Pagination {
    /// Selects the nearest page that exists. Pages count from 1.
    pub fn new(query: &PageQuery, total_count: u32) -> Self {
        let last_page = total_count.div_ceil(PAGE_SIZE).max(1);
        Self::from_offset((query.page.clamp(1, last_page) - 1) * PAGE_SIZE, total_count)
    }

    pub fn from_offset(offset: u32, total_count: u32) -> Self {
        Self { offset, total_count }
    }

    pub fn get_offset(&self) -> u32 {
        self.offset
    }

    pub fn get_end_offset(&self) -> u32 {
        self.total_count.min(self.offset.saturating_add(PAGE_SIZE))
    }

    /// `query_prefix` holds the other parameters of each link, and is empty or ends in `&`.
    pub fn render(&self, query_prefix: &str) -> Markup {
        let index = self.offset / PAGE_SIZE;
        let [newer, older] = [index, index + 2].map(|page| format!("{query_prefix}page={page}"));
        self.render_with_queries(query_prefix, &newer, &older)
    }

    /// Like [`Self::render`], with the whole queries of the two neighbouring pages.
    pub fn render_with_queries(
        &self,
        prefix: &str,
        newer_query: &str,
        older_query: &str,
    ) -> Markup {
        let (Self { offset, total_count }, end) = (*self, self.get_end_offset());
        html! {
            @if offset > 0 || end < total_count {
                nav.pagination aria-label="Pages" {
                    span.muted { (format_count(offset + 1)) "–" (format_count(end)) " of " (format_count(total_count)) }
                    @if offset > 0 { a href={ "?" (prefix) "page=1" } { "Newest" } a href={ "?" (newer_query) } { "Newer" } }
                    @if end < total_count { a href={ "?" (older_query) } { "Older" } a href={ "?" (prefix) "page=" (total_count.div_ceil(PAGE_SIZE)) } { "Oldest" } }
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn page_number_is_clamped_to_the_list() {
        let get_offset =
            |page, total_count| Pagination::new(&PageQuery { page }, total_count).get_offset();
        assert_eq!([get_offset(0, 0), get_offset(2, 50), get_offset(2, 51)], [0, 0, 50]);
        assert_eq!(get_offset(u32::MAX, 100_000), 99_950);
        let links = Pagination::new(&PageQuery { page: 2 }, 51).render("").into_string();
        assert!(
            links.contains("51–51 of 51") && links.contains("Newer") && !links.contains("Older")
        );
    }
}
