mod codes;
mod dkim;
mod imap;
mod inbound;
mod outbound;
#[path = "../support/mod.rs"]
mod support;
