//! As much of HTTP/1.1 as the sink needs: one thread for each connection, and bodies of known length.

use std::fmt::{Display, Write as _};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::str::FromStr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use bytes::Bytes;
use statite_protocol::MAX_PAYLOAD;

const MAX_HEAD: u64 = 16 << 10;
const MAX_CONNECTIONS: usize = 8192;

pub(super) struct Request {
    pub path: String,
    headers: Vec<(String, String)>,
    pub body: Bytes,
}

pub(super) struct Response {
    status: u16,
    headers: String,
    body: String,
}

pub(super) struct Server {
    pub address: SocketAddr,
    closed: Arc<AtomicBool>,
}

impl Request {
    pub fn header<T: FromStr>(&self, name: &str) -> Option<T> {
        self.headers.iter().find(|(key, _)| key.eq_ignore_ascii_case(name))?.1.trim().parse().ok()
    }

    /// `None` at the end of the connection, or for anything malformed.
    fn read(input: &mut impl BufRead) -> Option<Self> {
        let (mut head, mut limited) = (Vec::new(), input.take(MAX_HEAD));
        while !head.ends_with(b"\r\n\r\n") {
            limited.read_until(b'\n', &mut head).ok().filter(|&read| read > 0)?;
        }
        let mut headers = [httparse::EMPTY_HEADER; 32];
        let mut parsed = httparse::Request::new(&mut headers);
        parsed.parse(&head).ok()?;
        let text =
            |header: &httparse::Header| (header.name.into(), String::from_utf8_lossy(header.value).into());
        let (path, headers) = (parsed.path?.to_owned(), parsed.headers.iter().map(text).collect());
        let request = Self { path, headers, body: Bytes::new() };

        let length = request.header("content-length").unwrap_or(0);
        let mut body = (length <= MAX_PAYLOAD).then(|| vec![0; length])?;
        input.read_exact(&mut body).ok()?;
        Some(Self { body: body.into(), ..request })
    }
}

impl Response {
    pub fn new(status: u16, body: impl Into<String>) -> Self {
        Self { status, headers: String::new(), body: body.into() }
    }

    pub fn with_header(mut self, name: &str, value: impl Display) -> Self {
        let _ = write!(self.headers, "{name}: {value}\r\n");
        self
    }
}

impl Server {
    pub fn start<F>(listener: TcpListener, handler: F) -> io::Result<Self>
    where
        F: Fn(&Request) -> Option<Response> + Send + Sync + 'static,
    {
        let server = Self { address: listener.local_addr()?, closed: Arc::default() };
        let (closed, handler) = (server.closed.clone(), Arc::new(handler));
        thread::Builder::new().name("sink".into()).spawn(move || {
            for connection in listener.incoming().take_while(|_| !closed.load(Relaxed)).flatten() {
                if Arc::strong_count(&handler) <= MAX_CONNECTIONS {
                    let handler = handler.clone();
                    // A connection that is dropped is a failed call, which the host repeats.
                    let _ = thread::Builder::new().spawn(move || converse(&connection, &*handler));
                }
            }
        })?;
        Ok(server)
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.closed.store(true, Relaxed);
        // This wakes the listener.
        let _ = TcpStream::connect(self.address);
    }
}

fn converse(mut connection: &TcpStream, handler: &impl Fn(&Request) -> Option<Response>) -> io::Result<()> {
    connection.set_nodelay(true)?;
    let mut input = BufReader::new(connection);
    while let Some(request) = Request::read(&mut input) {
        let Some(Response { status, headers, body }) = handler(&request) else {
            return io::copy(&mut input, &mut io::sink()).map(drop);
        };
        let text = format!("HTTP/1.1 {status} \r\n{headers}Content-Length: {}\r\n\r\n{body}", body.len());
        connection.write_all(text.as_bytes())?;
    }
    Ok(())
}
