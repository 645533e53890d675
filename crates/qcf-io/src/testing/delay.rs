//! A TCP connection with a long round trip.

use std::{io, time::Duration};

use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpStream,
        tcp::{OwnedReadHalf, OwnedWriteHalf},
    },
    sync::mpsc,
    time::{Instant, sleep_until},
};

/// Copies both ways, each with `one_way_delay`, until both sides have closed.
pub async fn forward_with_delay(
    near: TcpStream,
    far: TcpStream,
    one_way_delay: Duration,
) -> io::Result<()> {
    forward_with_variable_delay(near, far, move || one_way_delay).await
}

/// Like [`forward_with_delay`], with the delay that `get_delay` returns as each chunk arrives.
pub async fn forward_with_variable_delay(
    near: TcpStream,
    far: TcpStream,
    get_delay: impl Fn() -> Duration + Clone + Send + Sync + 'static,
) -> io::Result<()> {
    near.set_nodelay(true).and(far.set_nodelay(true))?;
    let ((near_reader, near_writer), (far_reader, far_writer)) =
        (near.into_split(), far.into_split());
    let (upstream, downstream) = tokio::join!(
        copy_with_delay(near_reader, far_writer, get_delay.clone()),
        copy_with_delay(far_reader, near_writer, get_delay),
    );
    upstream.and(downstream)
}

async fn copy_with_delay(
    mut reader: OwnedReadHalf,
    mut writer: OwnedWriteHalf,
    get_delay: impl Fn() -> Duration + Send + Sync + 'static,
) -> io::Result<()> {
    let (sender, mut chunks) = mpsc::channel(1 << 14);
    tokio::spawn(async move {
        let mut buffer = vec![0; 1 << 18];
        while let Ok(byte_count @ 1..) = reader.read(&mut buffer).await {
            let _ =
                sender.send((Instant::now() + get_delay(), buffer[..byte_count].to_vec())).await;
        }
    });
    while let Some((due, chunk)) = chunks.recv().await {
        sleep_until(due).await;
        writer.write_all(&chunk).await?;
    }
    Ok(())
}
