//! The exchange's HTTP server. It has no authentication, so it belongs on a private network.

use std::{convert::Infallible, io::ErrorKind, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Result, ensure};
use axum::{
    Router,
    body::Body,
    extract::{Path, State},
    http::StatusCode,
    response::{IntoResponse, Response},
    routing::{get, post},
    serve::ListenerExt,
};
use futures::{StreamExt, TryStreamExt};
use qcf_mail::code::Code;
use qcf_protocol::Address;
use tokio::{io::AsyncReadExt, net::TcpListener, sync::watch};
use tokio_util::io::{ReaderStream, StreamReader};

use super::Session;
use crate::replay::mail::MailSink;

/// How long a read waits before it answers 404, and the client asks again.
pub(super) const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_FILE_SIZE: u64 = 16 << 30;

/// A session id and a file name.
type FileId = (u64, String);

struct Store {
    session: Session,
    directory: PathBuf,
    mail_sink: Arc<MailSink>,
    changes: watch::Sender<()>,
}

/// Serves the files in `directory`, and the codes in `mail_sink`, until it is dropped.
pub async fn serve_exchange(
    listener: TcpListener,
    session: Session,
    directory: PathBuf,
    mail_sink: Arc<MailSink>,
) -> Result<()> {
    let store = Arc::new(Store { session, directory, mail_sink, changes: watch::Sender::new(()) });
    let router = Router::new()
        .route("/files/{session_id}/{name}", get(read_file).head(check_file).put(write_file))
        .route("/session", get(read_session))
        .route("/codes", post(stream_codes))
        .with_state(store);
    let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
    Ok(axum::serve(listener, router).await?)
}

struct Failure(anyhow::Error);

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        (StatusCode::BAD_REQUEST, format!("{:#}", self.0)).into_response()
    }
}

impl Store {
    fn get_path(&self, (session_id, name): &FileId) -> Result<PathBuf> {
        ensure!(*session_id == self.session.id, "the run that this host joined has ended");
        let is_valid = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        ensure!(is_valid, "a file name may hold only letters, digits and hyphens");
        Ok(self.directory.join(name))
    }
}

async fn read_session(State(store): State<Arc<Store>>) -> Result<Vec<u8>, Failure> {
    Ok(serde_json::to_vec(&store.session)?)
}

async fn check_file(
    State(store): State<Arc<Store>>,
    Path(file_id): Path<FileId>,
) -> Result<StatusCode, Failure> {
    Ok(if store.get_path(&file_id)?.try_exists()? { StatusCode::OK } else { StatusCode::NOT_FOUND })
}

async fn read_file(
    State(store): State<Arc<Store>>,
    Path(file_id): Path<FileId>,
) -> Result<Response, Failure> {
    let path = store.get_path(&file_id)?;
    let mut changes = store.changes.subscribe();
    if tokio::time::timeout(WAIT_TIMEOUT, changes.wait_for(|()| path.try_exists().unwrap_or(true)))
        .await
        .is_err()
    {
        return Ok(StatusCode::NOT_FOUND.into_response());
    }
    Ok(Body::from_stream(ReaderStream::new(tokio::fs::File::open(path).await?)).into_response())
}

/// The first complete upload of a name wins, so that repeating an upload is safe.
async fn write_file(
    State(store): State<Arc<Store>>,
    Path(file_id): Path<FileId>,
    body: Body,
) -> Result<(), Failure> {
    let path = store.get_path(&file_id)?;
    let (file, temporary_path) = tempfile::NamedTempFile::new_in(&store.directory)?.into_parts();
    let reader = StreamReader::new(body.into_data_stream().map_err(std::io::Error::other));
    let mut file = tokio::fs::File::from_std(file);
    if tokio::io::copy_buf(&mut reader.take(MAX_FILE_SIZE), &mut file).await? == MAX_FILE_SIZE {
        return Err(anyhow::anyhow!("the upload exceeds {MAX_FILE_SIZE} bytes").into());
    }
    match temporary_path.persist_noclobber(path) {
        Err(error) if error.error.kind() != ErrorKind::AlreadyExists => return Err(error.into()),
        _ => store.changes.send_replace(()),
    }
    Ok(())
}

/// Streams the codes mailed to the address in the body, one a line, until the client disconnects.
async fn stream_codes(State(store): State<Arc<Store>>, address: String) -> Result<Body, Failure> {
    let format_lines = |codes: Vec<Code>| {
        Ok::<String, Infallible>(codes.iter().map(|code| code.to_text() + "\n").collect())
    };
    Ok(Body::from_stream(store.mail_sink.subscribe(Address::parse(&address)?).map(format_lines)))
}
