//! The real client against real registrars, with a dealt master key and logs in memory.

mod attestation;
mod challenge;
mod email;
mod faults;
mod fixture;
mod notice;
mod polls;
mod slices;
mod slow_link;
mod slow_server;
