//! Fetches the `/status` page of a node.

use std::time::Duration;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// Returns the page's body, or `None` if the node has not answered within `timeout`.
pub async fn status_page(http_address: &str, timeout: Duration) -> Option<String> {
    let fetch = async {
        let mut stream = TcpStream::connect(http_address).await.ok()?;
        stream.write_all(b"GET /status HTTP/1.0\r\n\r\n").await.ok()?;
        let mut response = String::new();
        stream.read_to_string(&mut response).await.ok()?;
        Some(response.split_once("\r\n\r\n")?.1.to_owned())
    };
    tokio::time::timeout(timeout, fetch).await.ok()?
}
