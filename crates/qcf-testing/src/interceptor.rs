//! Lets a test drop, record or alter the messages between one client and the servers.

use std::{future::pending, sync::Arc};

use async_trait::async_trait;
use futures::{StreamExt, TryStreamExt};
use qcf_client::transport::{
    OperationContext, Transport, TransportError, TransportResponse, TransportStream,
};
use qcf_protocol::{Descriptor, EpochRange, ReadChunk, ReadRequest, Request, Response};

/// `server` is an index of the client's latest roster. The defaults change nothing.
pub trait Interceptor: Send + Sync + 'static {
    /// Also sees each read. If it returns false, the request is lost and its call stays silent.
    fn forward_request(&self, _server: usize, _request: &Request) -> bool {
        true
    }

    /// If it returns `None`, the response is lost.
    fn alter_response(&self, _server: usize, response: Response) -> Option<Response> {
        Some(response)
    }

    fn alter_chunk(&self, _server: usize, chunk: ReadChunk) -> ReadChunk {
        chunk
    }
}

pub(crate) struct InterceptedTransport<T> {
    pub inner: T,
    pub interceptor: Arc<dyn Interceptor>,
}

/// Changes nothing.
impl Interceptor for () {}

#[async_trait]
impl<T: Transport> Transport for InterceptedTransport<T> {
    async fn connect(&self, context: &OperationContext) -> Result<(), TransportError> {
        self.inner.connect(context).await
    }

    async fn call(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        let index = self.forward_request(server, request, context).await;
        let answer = self.inner.call(server, request, context).await?;
        match self.interceptor.alter_response(index, answer.response) {
            Some(response) => Ok(TransportResponse { response, ..answer }),
            None => pending().await,
        }
    }

    async fn open_stream(
        &self,
        server: &Descriptor,
        request: &ReadRequest,
        context: &OperationContext,
    ) -> Result<TransportStream, TransportError> {
        let index = self.forward_request(server, &Request::Read(request.clone()), context).await;
        let (stream, interceptor) =
            (self.inner.open_stream(server, request, context).await?, self.interceptor.clone());
        let alter_chunk = move |(chunk, size)| (interceptor.alter_chunk(index, chunk), size);
        Ok(TransportStream { chunks: stream.chunks.map_ok(alter_chunk).boxed(), ..stream })
    }

    async fn fetch_transitions(
        &self,
        epochs: EpochRange,
        context: &OperationContext,
    ) -> Result<TransportResponse, TransportError> {
        self.inner.fetch_transitions(epochs, context).await
    }
}

impl<T> InterceptedTransport<T> {
    /// Returns the index of `server`, unless `request` is lost.
    async fn forward_request(
        &self,
        server: &Descriptor,
        request: &Request,
        context: &OperationContext,
    ) -> usize {
        let network = context.get_network();
        let mut members = network.get_config().roster.members.iter();
        let index = members
            .position(|it| it.descriptor.identity_key == server.identity_key)
            .unwrap_or(usize::MAX);
        match self.interceptor.forward_request(index, request) {
            true => index,
            false => pending().await,
        }
    }
}
