mod base64_codes;
mod codes;
mod dkim;
mod imap;
mod inbound;
mod outbound;
mod spf;
#[path = "../support/mod.rs"]
mod support;
