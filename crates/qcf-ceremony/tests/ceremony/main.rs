//! Ceremonies over loopback sockets, with one thread and one key directory for each member.

mod consent;
mod documents;
mod fixture;
mod founding;
mod key_files;
mod reshare;
mod usability;
