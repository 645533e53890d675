//! The exchange's HTTP server. It has no authentication, so it belongs on a private network.

use std::io::ErrorKind;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::Router;
use axum::body::Body;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::serve::ListenerExt;
use futures::TryStreamExt;
use qcf_protocol::Address;
use tokio::io::AsyncReadExt;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio_util::io::{ReaderStream, StreamReader};

/// How long a read waits before it answers 404, and the client asks again.
pub(super) const WAIT_TIMEOUT: Duration = Duration::from_secs(10);
const MAIL_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_FILE_SIZE: u64 = 16 << 30;

struct Store {
    directory: PathBuf,
    maildir_root: PathBuf,
    changes: watch::Sender<()>,
}

/// Serves the files in `directory`, and the mail under `maildir_root`, until it is dropped.
pub async fn serve_exchange(
    listener: TcpListener,
    directory: PathBuf,
    maildir_root: PathBuf,
) -> Result<()> {
    let store = Arc::new(Store { directory, maildir_root, changes: watch::Sender::new(()) });
    let router = Router::new()
        .route("/files/{name}", get(read_file).head(check_file).put(write_file))
        .route("/mail", post(take_mail))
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
    fn get_path(&self, name: &str) -> Result<PathBuf> {
        let is_valid = name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'-');
        ensure!(is_valid, "a file name may hold only letters, digits and hyphens");
        Ok(self.directory.join(name))
    }
}

async fn check_file(
    State(store): State<Arc<Store>>,
    Path(name): Path<String>,
) -> Result<StatusCode, Failure> {
    Ok(if store.get_path(&name)?.exists() { StatusCode::OK } else { StatusCode::NOT_FOUND })
}

async fn read_file(
    State(store): State<Arc<Store>>,
    Path(name): Path<String>,
) -> Result<Response, Failure> {
    let path = store.get_path(&name)?;
    let mut changes = store.changes.subscribe();
    if tokio::time::timeout(WAIT_TIMEOUT, changes.wait_for(|()| path.exists())).await.is_err() {
        return Ok(StatusCode::NOT_FOUND.into_response());
    }
    Ok(Body::from_stream(ReaderStream::new(tokio::fs::File::open(path).await?)).into_response())
}

/// The first complete upload of a name wins, so that repeating an upload is safe.
async fn write_file(
    State(store): State<Arc<Store>>,
    Path(name): Path<String>,
    body: Body,
) -> Result<(), Failure> {
    let path = store.get_path(&name)?;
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

/// Waits for mail to the address in the body, removes it from its Maildir and returns it.
async fn take_mail(State(store): State<Arc<Store>>, address: String) -> Result<Response, Failure> {
    let maildir = qcf_mail::read::get_maildir_path(&store.maildir_root, &Address::parse(&address)?);
    let deadline = tokio::time::Instant::now() + WAIT_TIMEOUT;
    while tokio::time::Instant::now() < deadline {
        let directory = maildir.join("new");
        let messages = tokio::task::spawn_blocking(move || take_files(&directory)).await?;
        if !messages.is_empty() {
            return Ok(qcf_protocol::codec::encode(&messages).into_response());
        }
        tokio::time::sleep(MAIL_POLL_INTERVAL).await;
    }
    Ok(StatusCode::NOT_FOUND.into_response())
}

fn take_files(directory: &std::path::Path) -> Vec<Vec<u8>> {
    let take_file = |entry: std::fs::DirEntry| {
        let content = std::fs::read(entry.path()).ok()?;
        std::fs::remove_file(entry.path()).ok().map(|()| content)
    };
    std::fs::read_dir(directory).into_iter().flatten().flatten().filter_map(take_file).collect()
}
