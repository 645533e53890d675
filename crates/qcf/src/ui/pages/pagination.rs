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

pub struct Pagination {
    /// Counts from 1.
    page: u32,
    last_page: u32,
    total_count: u32,
}

impl Pagination {
    /// Selects the nearest page that exists.
    pub fn new(query: &PageQuery, total_count: u32) -> Self {
        let last_page = total_count.div_ceil(PAGE_SIZE).max(1);
        Self { page: query.page.clamp(1, last_page), last_page, total_count }
    }

    pub fn get_offset(&self) -> u32 {
        (self.page - 1) * PAGE_SIZE
    }

    /// `query_prefix` holds the other parameters of each link, and is empty or ends in `&`.
    pub fn render(&self, query_prefix: &str) -> Markup {
        let Self { page, last_page, total_count } = *self;
        let (first, last) =
            (self.get_offset() + 1, total_count.min(page.saturating_mul(PAGE_SIZE)));
        html! {
            @if last_page > 1 {
                nav.pagination aria-label="Pages" {
                    span.muted { (format_count(first)) "–" (format_count(last)) " of " (format_count(total_count)) }
                    @if page > 1 { a href={ "?" (query_prefix) "page=1" } { "Newest" } a href={ "?" (query_prefix) "page=" (page - 1) } { "Newer" } }
                    @if page < last_page { a href={ "?" (query_prefix) "page=" (page + 1) } { "Older" } a href={ "?" (query_prefix) "page=" (last_page) } { "Oldest" } }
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
