//! One peer of the floor. A connection's first byte says which of the two measurements it is for.
//!
//! A quorum connection begins with [`QUORUM_TAG`], and goes on with the bytes to store. After each
//! fsync the peer sends the number of bytes that are durable, in 64 bits, big-endian.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Response, header::CONTENT_TYPE};
use tidemark_etcd::{Status, grpc};

/// This cannot be mistaken for a gRPC connection, since HTTP/2 begins with a `P`.
pub(super) const QUORUM_TAG: u8 = b'Q';
const BATCH_BYTES_MAX: usize = 8 << 20;
const FILE_BYTES: u64 = 64 << 20;
const FILL_BYTES: usize = 64 << 10;

/// Makes a nameless file with every block written, so that an fsync has no metadata to change.
pub(super) fn prewritten_file(dir: &Path) -> io::Result<File> {
    let mut file = tempfile::tempfile_in(dir)?;
    let mut noise = vec![0; FILL_BYTES];
    fastrand::fill(&mut noise);
    (0..FILE_BYTES).step_by(FILL_BYTES).try_for_each(|_| file.write_all(&noise))?;
    // Sync the whole file system. What an earlier run left to write would make the floor look
    // higher.
    rustix::fs::syncfs(&file)?;
    Ok(file)
}

pub(super) fn serve(listener: &TcpListener, file: &File) -> io::Result<()> {
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_io().build()?;
    std::thread::scope(|scope| {
        loop {
            let socket = listener.accept()?.0;
            socket.set_nodelay(true)?;
            let runtime = &runtime;
            // A connection that fails just ends: the measuring side reports it.
            scope.spawn(move || -> io::Result<()> {
                let mut first = [0];
                socket.peek(&mut first)?;
                if first == [QUORUM_TAG] {
                    return sync_batches(socket, file);
                }
                runtime.spawn(answer_calls(socket));
                Ok(())
            });
        }
    })
}

/// Writes and syncs with group commit: all bytes that arrive during one fsync share the next.
fn sync_batches(mut socket: TcpStream, file: &File) -> io::Result<()> {
    socket.read_exact(&mut [QUORUM_TAG])?;
    let mut buffer = vec![0; BATCH_BYTES_MAX];
    let (mut offset, mut durable) = (0, 0_u64);
    while let len @ 1.. = socket.read(&mut buffer)? {
        if offset + len as u64 > FILE_BYTES {
            offset = 0;
        }
        file.write_all_at(&buffer[..len], offset)?;
        file.sync_data()?;
        offset += len as u64;
        durable += len as u64;
        socket.write_all(&durable.to_be_bytes())?;
    }
    Ok(())
}

async fn answer_calls(socket: TcpStream) -> anyhow::Result<()> {
    socket.set_nonblocking(true)?;
    let mut connection = h2::server::handshake(tokio::net::TcpStream::from_std(socket)?).await?;
    while let Some((request, respond)) = connection.accept().await.transpose()? {
        tokio::spawn(answer_call(request.into_body(), respond));
    }
    Ok(())
}

async fn answer_call(
    mut request: h2::RecvStream,
    mut respond: h2::server::SendResponse<Bytes>,
) -> Result<(), h2::Error> {
    while let Some(chunk) = request.data().await {
        request.flow_control().release_capacity(chunk?.len())?;
    }
    let mut head = Response::new(());
    head.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(grpc::CONTENT_TYPE));
    let mut body = respond.send_response(head, false)?;
    body.send_data(grpc::encode(&()), false)?;
    let mut trailers = HeaderMap::new();
    Status::OK.write_to(&mut trailers);
    body.send_trailers(trailers)
}
