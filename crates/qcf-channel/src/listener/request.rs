//! One request at a listener, from its head to its response.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use http::{Method, Request, StatusCode, request::Parts};
use qcf_io::panics::catch_future_panic;
use tokio::time::timeout;

use super::{
    Listener, Responder,
    handshake::Dialer,
    responder::{Sink, Style},
    website::read_session,
};
use crate::{
    ChannelError, HttpResponse, REQUEST_TIMEOUT, Reservation,
    body::{IncomingBody, read_body},
    budget::Account,
    https::ROUTE_HEADER,
};

/// The reservation of a request apart from its bodies: its task, stream state and cipher contexts.
const REQUEST_OVERHEAD_BYTES: usize = 16 << 10;

enum Action {
    Answer(Result<HttpResponse, StatusCode>),
    /// Follows the request's body. An earlier answer resets the stream, which curl takes for an error.
    AnswerVisitor(HttpResponse),
    /// Holds the path, with any query.
    CallService(String),
}

impl Listener {
    pub(super) fn start_request(
        self: &Arc<Self>,
        request: Request<IncomingBody>,
        sink: Sink,
        dialer: Dialer,
        account: &Arc<Account>,
        stall_timeout: Duration,
    ) {
        let (head, body) = request.into_parts();
        let style = match dialer {
            Dialer::Pinned | Dialer::Outdated => Style::Gateway,
            Dialer::Web { .. } if read_session(&head).is_some() => Style::Relay,
            Dialer::Web { .. } => Style::Page { is_head_request: head.method == Method::HEAD },
        };
        let (responder, mut reservation) =
            (Responder::new(sink, style), account.create_reservation());
        let action = match reservation.reserve_bytes(REQUEST_OVERHEAD_BYTES) {
            Ok(()) => self.select_action(&head, dialer),
            Err(_) => Action::Answer(Err(StatusCode::TOO_MANY_REQUESTS)),
        };
        match action {
            Action::Answer(answer) => {
                let answer = answer.unwrap_or_else(HttpResponse::from_status);
                responder.finish_response(answer, reservation);
            }
            Action::AnswerVisitor(answer) => {
                let limit_bytes = self.limits.max_request_bytes;
                tokio::spawn(async move {
                    let _ =
                        read_body(body, limit_bytes, Some(&mut reservation), Some(stall_timeout))
                            .await;
                    responder.finish_response(answer, reservation);
                });
            }
            Action::CallService(path) => {
                let serve =
                    self.clone().serve_request(path, body, responder, reservation, stall_timeout);
                tokio::spawn(catch_future_panic(serve));
            }
        }
    }

    fn select_action(&self, head: &Parts, dialer: Dialer) -> Action {
        let call_service = |path: Option<&str>| match path {
            Some(path) => Action::CallService(path.into()),
            None => Action::Answer(Err(StatusCode::BAD_REQUEST)),
        };
        let (website, certificate, has_early_greeting) = match (dialer, &self.website) {
            (Dialer::Web { certificate, has_early_greeting }, Some(website)) => {
                (website, certificate, has_early_greeting)
            }
            (Dialer::Outdated, _) => return Action::Answer(Err(StatusCode::UPGRADE_REQUIRED)),
            _ if head.method != Method::POST => {
                return Action::Answer(Err(StatusCode::METHOD_NOT_ALLOWED));
            }
            _ => return call_service(head.uri.path_and_query().map(|path| path.as_str())),
        };
        let Some(session) = read_session(head) else {
            return Action::AnswerVisitor(website.answer_visitor(&head.method));
        };
        if let Some(route) = head.headers.get(ROUTE_HEADER) {
            return call_service(route.to_str().ok());
        }
        let content = if has_early_greeting { Bytes::new() } else { self.service.get_greeting() };
        let greeting = website.sign_greeting(certificate, &session, &content);
        Action::Answer(
            greeting.map(HttpResponse::from_body).or(Err(StatusCode::INTERNAL_SERVER_ERROR)),
        )
    }

    async fn serve_request(
        self: Arc<Self>,
        path: String,
        body: IncomingBody,
        responder: Responder,
        mut reservation: Reservation,
        stall_timeout: Duration,
    ) {
        let answer = {
            let mut answering =
                pin!(self.answer_request(&path, body, &mut reservation, &responder, stall_timeout));
            tokio::select! {
                biased;
                () = responder.wait_for_cancellation() => {
                    let path = path.split_once('?').map_or(&*path, |(path, _query)| path);
                    let delay = self.service.sample_cancellation_delay(path);
                    if !delay.is_zero() {
                        let _ = timeout(delay, answering).await;
                    }
                    return;
                }
                answer = &mut answering => answer.unwrap_or_else(HttpResponse::from_status),
            }
        };
        responder.finish_response(answer, reservation);
    }

    async fn answer_request(
        &self,
        path: &str,
        body: IncomingBody,
        reservation: &mut Reservation,
        responder: &Responder,
        stall_timeout: Duration,
    ) -> Result<HttpResponse, StatusCode> {
        let limit_bytes = self.limits.max_request_bytes;
        let reading = read_body(body, limit_bytes, Some(reservation), Some(stall_timeout));
        let body = reading.await.map_err(|error| match error {
            ChannelError::TimedOut => StatusCode::REQUEST_TIMEOUT,
            ChannelError::TooLarge { .. } => StatusCode::PAYLOAD_TOO_LARGE,
            ChannelError::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            _ => StatusCode::BAD_REQUEST,
        })?;
        let answer = self.service.answer_request(path, body, reservation, responder);
        timeout(REQUEST_TIMEOUT, answer).await.map_err(|_| StatusCode::BAD_GATEWAY)?
    }
}
