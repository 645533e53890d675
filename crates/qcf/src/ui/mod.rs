//! The local page of `qcf ui`: HTML that needs no JavaScript, served on loopback.
//!
//! Every path is `/TOKEN/NAME`, so links are relative and only the guard and the launch URL know
//! the token.

mod drafts;
mod form;
mod format;
mod guard;
mod layout;
mod message_lists;
mod pages;
mod polling;
mod query;
mod refresh;
mod registration;
mod searches;
mod unsaved_text;

use std::{
    io,
    net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use axum::{Router, http::Uri, middleware, response::Redirect, routing::get};
use futures::future::try_join_all;
use qcf_client::{Client, Error, Profile};
use rustix::io::Errno;
use tokio::{net::TcpListener, sync::Notify, time::sleep};

use self::{
    drafts::Drafts, guard::Guard, layout::PageError, message_lists::MessageLists, polling::Polling,
    refresh::PageUpdates, registration::Registration, searches::Searches,
    unsaved_text::EditedPages,
};

/// After a wipe, the browser gets this long to load the last page and its style sheet.
const SHUTDOWN_DELAY: Duration = Duration::from_secs(2);

/// Bound listeners whose URL is known, and which do not serve yet.
pub struct Ui {
    listeners: Vec<TcpListener>,
    guard: Guard,
    has_random_address: bool,
}

/// What the pages share.
struct App {
    client: Client,
    polling: Polling,
    registration: Registration,
    drafts: Drafts,
    sync_result: parking_lot::Mutex<Option<pages::SyncResult>>,
    searches: Searches,
    message_lists: MessageLists,
    edited_pages: EditedPages,
    page_updates: PageUpdates,
    /// Lets a page's script tell this launch from a later listener on its address.
    launch_secret: String,
    wipe_signal: Notify,
    /// Held while the codename's missing backups are being sent. Holds why the last attempt failed.
    backup_lock: Arc<tokio::sync::Mutex<Option<String>>>,
}

impl Ui {
    /// Binds to a random address of 127.0.0.0/8, so that no earlier page has had this origin: a
    /// service worker that another local user installed there would read the token. A random port
    /// alone is too little, since one page can install workers on thousands of them.
    ///
    /// With a `fixed_port`, also binds to it on `localhost`, where tunnels connect. A system that has
    /// only 127.0.0.1, as macOS does, gets those listeners alone, and its new origin from a random name.
    pub async fn bind(fixed_port: Option<u16>) -> anyhow::Result<Self> {
        let random_address = Ipv4Addr::from_bits(rand::random_range(0x7f01_0000..0x7fff_ffff));
        let mut port = fixed_port.unwrap_or(0);
        let mut listeners = Vec::from_iter(bind_if_assigned(random_address.into(), port).await?);
        let has_random_address = !listeners.is_empty();
        if fixed_port.is_some() || !has_random_address {
            // A browser resolves a name under `.localhost` to either, so nobody else may have one.
            for address in [Ipv4Addr::LOCALHOST.into(), Ipv6Addr::LOCALHOST.into()] {
                if let Some(listener) = listeners.first() {
                    port = listener.local_addr()?.port();
                }
                listeners.extend(bind_if_assigned(address, port).await?);
            }
        }
        let address = listeners.first().context("the loopback interface is down")?.local_addr()?;
        Ok(Self { listeners, guard: Guard::new(address), has_random_address })
    }

    /// Returns a URL with a new origin that browsers resolve to `localhost`, if the port is fixed and
    /// the launch URL is another.
    pub fn get_tunnel_url(&self) -> Option<String> {
        (self.has_random_address && self.listeners.len() > 1).then(|| self.guard.get_named_url())
    }

    /// Returns the URL with the token, which gives full access to the profile.
    pub fn get_launch_url(&self) -> String {
        if self.has_random_address {
            self.guard.get_address_url()
        } else {
            self.guard.get_named_url()
        }
    }

    /// Serves the pages, and fetches each mailbox about every `mean_interval`, until the future is
    /// dropped or the user has wiped the profile.
    pub async fn serve(self, client: Client, mean_interval: Duration) -> io::Result<()> {
        let app = Arc::new(App {
            // Nobody may be looking at the page, so `qcf fetch` must still list its messages.
            client: client.without_message_reports(),
            polling: Polling::new(mean_interval),
            registration: Registration::default(),
            drafts: Drafts::default(),
            sync_result: Default::default(),
            searches: Searches::default(),
            edited_pages: EditedPages::default(),
            message_lists: MessageLists::default(),
            page_updates: PageUpdates::default(),
            launch_secret: guard::generate_token(),
            wipe_signal: Notify::new(),
            backup_lock: Arc::default(),
        });
        let router = Router::new()
            .route("/{token}", get(async |uri: Uri| Redirect::to(&format!("{}/", uri.path()))))
            .nest("/{token}/", pages::create_router())
            .fallback(async || PageError::not_found("There is no such page."))
            .with_state(app.clone())
            .layer(middleware::from_fn_with_state(app.clone(), refresh::update_on_change))
            .layer(middleware::from_fn_with_state(app.clone(), unsaved_text::intercept_reload))
            .layer(middleware::from_fn_with_state(Arc::new(self.guard), guard::check_request));
        let serve_listener = |listener| axum::serve(listener, router.clone()).into_future();
        let poll_until_wiped = async {
            tokio::select! {
                never = app.polling.run(&app.client) => match never {},
                () = app.wipe_signal.notified() => sleep(SHUTDOWN_DELAY).await,
            }
        };
        tokio::select! {
            result = try_join_all(self.listeners.into_iter().map(serve_listener)) => result.map(drop),
            () = poll_until_wiped => Ok(()),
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
        Ok(qcf_client::blocking::run_blocking(move || task(&profile)).await?)
    }
}

/// Returns `None` if no interface has `address`.
async fn bind_if_assigned(address: IpAddr, port: u16) -> anyhow::Result<Option<TcpListener>> {
    let address = SocketAddr::new(address, port);
    let is_unassigned = |error: &io::Error| {
        matches!(Errno::from_io_error(error), Some(Errno::ADDRNOTAVAIL | Errno::AFNOSUPPORT))
    };
    match TcpListener::bind(address).await {
        Err(ref error) if is_unassigned(error) => Ok(None),
        result => result.map(Some).with_context(|| format!("cannot listen on {address}")),
    }
}
