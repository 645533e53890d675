mod codes;
mod dkim;
mod inbound;
mod outbound;
#[path = "../support/mod.rs"]
mod support;
