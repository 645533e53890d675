//! The local page of `qcf ui`: HTML without JavaScript, served on loopback.
//!
//! Every path is `/TOKEN/NAME`, so links are relative and only the guard and the launch URL know
//! the token.

mod drafts;
mod form;
mod format;
mod guard;
mod layout;
mod pages;
mod polling;
mod registration;

use std::{io, net::Ipv4Addr, ops::Range, path::Path, sync::Arc, time::Duration};

use axum::{Router, middleware};
use qcf_client::{Client, Error, Profile};
use qcf_crypto::hash::hash_parts;
use tokio::net::TcpListener;

use self::{
    drafts::Drafts, guard::Guard, layout::PageError, polling::Polling, registration::Registration,
};

/// The ports that a profile gets by default. Linux gives none of them to outgoing connections.
const PROFILE_PORTS: Range<u16> = 61_000..65_000;

/// A bound listener whose URL is known, and which does not serve yet.
pub struct Ui {
    listener: TcpListener,
    guard: Guard,
}

/// What the pages share.
struct App {
    client: Client,
    polling: Polling,
    registration: Registration,
    drafts: Drafts,
}

impl Ui {
    /// Binds to `port` on 127.0.0.1; 0 selects a free one.
    pub async fn bind(port: u16) -> io::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port)).await?;
        let guard = Guard::new(listener.local_addr()?.port());
        Ok(Self { listener, guard })
    }

    /// Binds to the same port at each launch for `profile_directory`, so that a form that was left
    /// open still gets a response. Binds to a free port if that one is in use.
    pub async fn bind_for_profile(profile_directory: &Path) -> io::Result<Self> {
        let digest =
            hash_parts(&[profile_directory.canonicalize()?.as_os_str().as_encoded_bytes()]);
        let offset = u16::from_le_bytes([digest.0[0], digest.0[1]]) % PROFILE_PORTS.len() as u16;
        match Self::bind(PROFILE_PORTS.start + offset).await {
            Err(error) if error.kind() == io::ErrorKind::AddrInUse => Self::bind(0).await,
            result => result,
        }
    }

    /// Returns the URL with the token, which gives full access to the profile.
    pub fn get_launch_url(&self) -> String {
        self.guard.get_launch_url()
    }

    /// Serves the pages, and fetches each mailbox about every `mean_interval`, until the future is
    /// dropped.
    pub async fn serve(self, client: Client, mean_interval: Duration) -> io::Result<()> {
        let app = Arc::new(App {
            // Nobody may be looking at the page, so `qcf fetch` must still list its messages.
            client: client.without_message_reports(),
            polling: Polling::new(mean_interval),
            registration: Registration::default(),
            drafts: Drafts::default(),
        });
        let router = Router::new()
            .nest("/{token}/", pages::create_router())
            .fallback(async || PageError::not_found("There is no such page."))
            .with_state(app.clone())
            .layer(middleware::from_fn_with_state(Arc::new(self.guard), guard::check_request));
        tokio::select! {
            result = axum::serve(self.listener, router) => result,
            never = app.polling.run(&app.client) => match never {},
        }
    }
}

impl App {
    /// Runs `task`, which waits for the disk, off the async threads.
    async fn use_profile<T: Send + 'static>(
        &self,
        task: impl FnOnce(&Profile) -> Result<T, Error> + Send + 'static,
    ) -> Result<T, PageError> {
        let profile = self.client.get_profile().clone();
        Ok(tokio::task::spawn_blocking(move || task(&profile)).await??)
    }
}
