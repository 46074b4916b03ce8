//! One peer of the floor. A connection's first byte says which of the two measurements it is for.
//!
//! A quorum connection begins with [`QUORUM_TAG`] and the size of a batch (32 bits), and goes on
//! with batches. After each fsync the peer sends the number of batches that are durable (64 bits).
//! Both numbers are big-endian.

use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use http::{HeaderMap, HeaderValue, Response, header::CONTENT_TYPE};
use tidemark_etcd::{Status, grpc};

/// This cannot be mistaken for a gRPC connection, since HTTP/2 begins with a `P`.
pub(super) const QUORUM_TAG: u8 = b'F';
pub(super) const BATCH_BYTES_MAX: usize = 8 << 20;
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

/// Writes and syncs batches with group commit: all that arrive during one fsync share the next.
fn sync_batches(mut socket: TcpStream, file: &File) -> io::Result<()> {
    let mut greeting = [0; 5];
    socket.read_exact(&mut greeting)?;
    let [_, batch_bytes @ ..] = greeting;
    let batch_bytes = (u32::from_be_bytes(batch_bytes) as usize).clamp(1, BATCH_BYTES_MAX);
    let mut buffer = vec![0; BATCH_BYTES_MAX];
    let (mut filled, mut offset, mut durable) = (0, 0, 0_u64);
    loop {
        while filled < batch_bytes {
            match socket.read(&mut buffer[filled..])? {
                0 => return Ok(()),
                read => filled += read,
            }
        }
        let whole = filled - filled % batch_bytes;
        if offset + whole as u64 > FILE_BYTES {
            offset = 0;
        }
        file.write_all_at(&buffer[..whole], offset)?;
        file.sync_data()?;
        durable += (whole / batch_bytes) as u64;
        socket.write_all(&durable.to_be_bytes())?;
        offset += whole as u64;
        buffer.copy_within(whole..filled, 0);
        filled -= whole;
    }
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
