//! HTTP/1 at a relay, for a web server in front of it and for visitors.
//!
//! A web server spreads one client's requests over many connections. They share one account of the
//! memory budget by their session id, so the relay needs no client's address and trusts no header.

use std::{
    collections::HashMap,
    convert::Infallible,
    io,
    pin::Pin,
    sync::{Arc, Weak},
    task::{Context, Poll},
};

use http::{Request, Response};
use hyper::{
    body::{Body, Frame, Incoming, SizeHint},
    server::conn::http1,
    service::service_fn,
};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use qcf_crypto::Digest;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    sync::{mpsc, oneshot, watch},
};

use super::{Listener, handshake::Dialer, responder::Sink, website::read_session};
use crate::{
    ChannelError, MAX_ROUND_TRIP,
    body::IncomingBody,
    budget::{Account, Budget, QueuedBody},
    https::SessionId,
};

/// Limits a request's head, and what waits in the connection outside the memory budget.
const MAX_BUFFER_BYTES: usize = 32 << 10;

/// The accounts of the sessions that have a request in progress.
#[derive(Default)]
pub struct SessionAccounts(Mutex<HashMap<SessionId, Weak<Account>>>);

/// The response's end of a [`Sink::Http1`].
pub struct ResponseBody {
    pub bodies: mpsc::UnboundedReceiver<QueuedBody>,
    /// `None` for a stream.
    pub length: Option<u64>,
}

impl Listener {
    pub(super) async fn serve_http1(
        self: &Arc<Self>,
        stream: impl AsyncRead + AsyncWrite + Unpin,
    ) -> Result<(), ChannelError> {
        // The handshake with the client is the web server's, so its link counts as the slowest.
        let stall_timeout = self.get_stall_timeout(MAX_ROUND_TRIP);
        let (account_sender, mut accounts) = watch::channel(Account::new(self.budget.clone()));
        let answer_request = |request: Request<Incoming>| {
            let (head, body) = request.into_parts();
            let account = match read_session(&head) {
                Some(session) => self.sessions.get_account(session, &self.budget),
                None => Account::new(self.budget.clone()),
            };
            let (sender, response) = oneshot::channel();
            let dialer = Dialer::Web { certificate: Digest([0; _]), has_early_greeting: false };
            let request = Request::from_parts(head, IncomingBody::Http1(body));
            self.start_request(
                request,
                Sink::create_http1(sender),
                dialer,
                &account,
                stall_timeout,
            );
            account_sender.send_replace(account);
            response
        };
        let mut connection = std::pin::pin!(
            http1::Builder::new()
                .timer(TokioTimer::new())
                .header_read_timeout(self.get_idle_timeout())
                .max_buf_size(MAX_BUFFER_BYTES)
                .title_case_headers(true)
                .serve_connection(TokioIo::new(stream), service_fn(answer_request))
        );
        loop {
            let account = accounts.borrow_and_update().clone();
            tokio::select! {
                result = &mut connection => return Ok(result.map_err(io::Error::other)?),
                _ = accounts.changed() => {}
                () = self.wait_until_stalled(&account, stall_timeout) => return Err(ChannelError::TimedOut),
                never = self.idle.mark_idle(self.get_first_idle_delay(), &account) => match never {},
            }
        }
    }
}

impl SessionAccounts {
    fn get_account(&self, session: SessionId, budget: &Arc<Budget>) -> Arc<Account> {
        let mut accounts = self.0.lock();
        accounts.get(&session).and_then(Weak::upgrade).unwrap_or_else(|| {
            if accounts.len() == accounts.capacity() {
                accounts.retain(|_, account| account.strong_count() > 0);
                let live_count = accounts.len();
                accounts.reserve(live_count);
            }
            let account = Account::new(budget.clone());
            accounts.insert(session, Arc::downgrade(&account));
            account
        })
    }
}

impl Body for ResponseBody {
    type Data = QueuedBody;
    type Error = Infallible;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<QueuedBody>, Infallible>>> {
        self.bodies.poll_recv(context).map(|body| body.map(|body| Ok(Frame::data(body))))
    }

    fn size_hint(&self) -> SizeHint {
        self.length.map(SizeHint::with_exact).unwrap_or_default()
    }
}

pub type ResponseSender = oneshot::Sender<Response<ResponseBody>>;
