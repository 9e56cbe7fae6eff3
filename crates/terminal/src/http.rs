//! The terminal's addresses: the headset page, and the upgrade to a WebSocket.

use std::io;

use statite_http::{Request, Response, StatusCode, Upgraded};
use statite_protocol::MAX_PAYLOAD;
use tungstenite::WebSocket;
use tungstenite::handshake::derive_accept_key;
use tungstenite::protocol::{Role, WebSocketConfig};

use crate::{Shared, bridge, origin};

const SOCKET_PATH: &str = "/v1/session";
const HEADERS: &[(&str, &str)] =
    &[("Content-Security-Policy", "default-src 'self'; img-src data:"), ("Cache-Control", "no-cache")];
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

pub(crate) fn answer(request: Request, shared: &Shared) -> io::Result<()> {
    let (page, host) = (request.header("origin"), request.header("host"));
    let (status, problem) = match (request.method(), request.path(), request.header("sec-websocket-key")) {
        ("GET", SOCKET_PATH, Some(key)) if origin::is_allowed(page, host, &shared.settings.origins) => {
            let accept = derive_accept_key(key.as_bytes());
            return serve_socket(request.upgrade("websocket", &[("Sec-WebSocket-Accept", &accept)])?, shared);
        }
        ("GET", SOCKET_PATH, Some(_)) => {
            // A browser does not show a page why its WebSocket failed.
            tracing::info!(origin = page, "refused a page; if it is yours, name it with --allow-origin");
            (
                StatusCode::FORBIDDEN,
                "Pages of this origin may not connect. See `statite terminal --allow-origin`.\n",
            )
        }
        ("GET", SOCKET_PATH, None) => (StatusCode::UPGRADE_REQUIRED, "Open this address as a WebSocket.\n"),
        ("GET", path, _) => match file(path) {
            Some((kind, body)) => {
                return request.respond(Response::new(StatusCode::OK, kind, body).with_headers(HEADERS));
            }
            None => (StatusCode::NOT_FOUND, "The headset page is at /.\n"),
        },
        _ => (StatusCode::METHOD_NOT_ALLOWED, "Only GET is served.\n"),
    };
    request.respond(Response::text(status, problem).with_headers(HEADERS))
}

fn serve_socket(Upgraded { stream, early, slot }: Upgraded, shared: &Shared) -> io::Result<()> {
    stream.set_nonblocking(true)?;
    // Room for an input that is too large, so that the headset can be told so.
    let limit = Some(2 * MAX_PAYLOAD);
    let config = WebSocketConfig::default()
        .max_message_size(limit)
        .max_frame_size(limit)
        .max_write_buffer_size(MAX_UNREAD);
    bridge::serve(WebSocket::from_partially_read(stream, early, Role::Server, Some(config)), &slot, shared);
    Ok(())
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
