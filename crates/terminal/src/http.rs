//! Just enough HTTP to hand out the headset page and to upgrade to a WebSocket.

use std::io::{self, Read, Write};
use std::net::TcpStream;
use std::time::{Duration, Instant};

use statite_protocol::MAX_PAYLOAD;
use tungstenite::WebSocket;
use tungstenite::handshake::derive_accept_key;
use tungstenite::protocol::{Role, WebSocketConfig};

const SOCKET_PATH: &str = "/v1/session";
const MAX_HEAD: usize = 16 << 10;
const PATIENCE: Duration = Duration::from_secs(5);
/// A headset that leaves this much unread is cut off. It loses nothing, since it has not confirmed it.
const MAX_UNREAD: usize = 32 << 20;

macro_rules! page_files {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../headset/public/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = &page_files![
    "index.html",
    "style.css",
    "client.js",
    "maintenance.js",
    "page.js",
    "painter.js",
    "panel.js",
    "scene.js",
    "visor.js"
];

/// Answers one request, and returns the WebSocket if that is what it asked for.
pub(crate) fn answer(mut stream: TcpStream) -> io::Result<Option<WebSocket<TcpStream>>> {
    stream.set_nodelay(true)?;
    stream.set_write_timeout(Some(PATIENCE))?;
    let mut head = read_head(&mut stream)?;
    let mut headers = [httparse::EMPTY_HEADER; 64];
    let mut request = httparse::Request::new(&mut headers);
    let Ok(httparse::Status::Complete(length)) = request.parse(&head) else {
        respond(stream, "400 Bad Request", "text/plain", "That is not an HTTP request.\n")?;
        return Ok(None);
    };
    let path = request.path.and_then(|target| target.split('?').next()).unwrap_or_default();
    let key = request.headers.iter().find(|header| header.name.eq_ignore_ascii_case("sec-websocket-key"));
    match (request.method, path, key) {
        (Some("GET"), SOCKET_PATH, Some(key)) => {
            let accept = derive_accept_key(key.value);
            let upgrade = "HTTP/1.1 101 Switching Protocols\r\nConnection: Upgrade\r\nUpgrade: websocket";
            stream.write_all(format!("{upgrade}\r\nSec-WebSocket-Accept: {accept}\r\n\r\n").as_bytes())?;
            stream.set_nonblocking(true)?;
            // Room for an input that is too large, so that the headset can be told so.
            let limit = Some(2 * MAX_PAYLOAD);
            let config = WebSocketConfig::default()
                .max_message_size(limit)
                .max_frame_size(limit)
                .max_write_buffer_size(MAX_UNREAD);
            let early = head.split_off(length);
            return Ok(Some(WebSocket::from_partially_read(stream, early, Role::Server, Some(config))));
        }
        (Some("GET"), SOCKET_PATH, None) => {
            respond(stream, "426 Upgrade Required", "text/plain", "Open this address as a WebSocket.\n")
        }
        (Some("GET"), path, _) => match file(path) {
            Some((kind, body)) => respond(stream, "200 OK", kind, body),
            None => respond(stream, "404 Not Found", "text/plain", "The headset page is at /.\n"),
        },
        _ => respond(stream, "405 Method Not Allowed", "text/plain", "Only GET is served.\n"),
    }
    .map(|()| None)
}

pub(crate) fn turn_away(stream: TcpStream) {
    // An empty socket buffer takes this without blocking, and a failure needs no remedy.
    let _ = respond(stream, "503 Service Unavailable", "text/plain", "The terminal is full.\n");
}

fn file(path: &str) -> Option<(&'static str, &'static str)> {
    let wanted = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
    let (name, body) = FILES.iter().find(|(name, _)| *name == wanted)?;
    let kind = match name.rsplit('.').next() {
        Some("html") => "text/html",
        Some("css") => "text/css",
        _ => "text/javascript",
    };
    Some((kind, body))
}

fn read_head(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let (mut head, mut piece, deadline) = (Vec::new(), [0; 2048], Instant::now() + PATIENCE);
    while !head.windows(4).any(|window| window == b"\r\n\r\n") {
        // A timeout of zero is an error, which is what a request that trickles past the deadline deserves.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut piece)? {
            0 => return Err(io::ErrorKind::UnexpectedEof.into()),
            _ if head.len() > MAX_HEAD => return Err(io::ErrorKind::InvalidData.into()),
            count => head.extend_from_slice(&piece[..count]),
        }
    }
    Ok(head)
}

fn respond(mut stream: TcpStream, status: &str, kind: &str, body: &str) -> io::Result<()> {
    let head = format!(
        "HTTP/1.1 {status}\r\nContent-Type: {kind}; charset=utf-8\r\nContent-Length: {}\r\n\
         Content-Security-Policy: default-src 'self'; img-src data:\r\nCache-Control: no-cache\r\n\
         Connection: close\r\n\r\n",
        body.len()
    );
    stream.write_all((head + body).as_bytes())
}
