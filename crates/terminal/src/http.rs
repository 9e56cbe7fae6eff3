//! The terminal's addresses: the headset page, and the upgrade to a WebSocket.

use std::io;
use std::sync::Arc;

use data_encoding::BASE64;
use statite_http::{Request, Response, StatusCode, Upgraded};
use statite_protocol::MAX_PAYLOAD;
use tungstenite::WebSocket;
use tungstenite::error::ProtocolError;
use tungstenite::handshake::derive_accept_key;
use tungstenite::handshake::server::create_response;
use tungstenite::protocol::{Role, WebSocketConfig};

use crate::metered::MeteredStream;
use crate::{Shared, opening, origin, page};

const SOCKET_PATH: &str = "/v1/session";
/// A headset that leaves this much unread is cut off. It loses nothing, since it has not confirmed it.
const MAX_UNREAD: usize = 32 << 20;
/// The buffer is filled with zeros before each read, so the default of 128 KiB would be most of the work.
const READ_BYTES: usize = 16 << 10;

pub(crate) fn answer(request: Request, shared: &Arc<Shared>) -> io::Result<()> {
    let other_stations = &shared.settings.other_stations;
    let response = match (request.method(), request.path()) {
        ("GET", SOCKET_PATH) => match accept_key(&request, shared) {
            Ok(key) => {
                return serve_socket(
                    request.upgrade("websocket", &[("Sec-WebSocket-Accept", &key)])?,
                    shared,
                );
            }
            Err(refusal) => *refusal,
        },
        ("HEAD", SOCKET_PATH) => upgrade_required(),
        ("GET" | "HEAD", path) => page::file(path, other_stations)
            .unwrap_or_else(|| Response::text(StatusCode::NOT_FOUND, "The headset page is at /.\n")),
        _ => Response::method_not_allowed("GET, HEAD"),
    };
    let policy = page::policy(other_stations);
    request.respond(
        response.with_headers(&[("Content-Security-Policy", &policy), ("Cache-Control", "no-cache")]),
    )
}

/// The value of `Sec-WebSocket-Accept`, or the answer that refuses the handshake.
fn accept_key(request: &Request, shared: &Shared) -> Result<String, Box<Response>> {
    use ProtocolError::{MissingSecWebSocketKey, WrongHttpVersion};

    let bad_request = |problem: String| Response::text(StatusCode::BAD_REQUEST, problem + "\n");
    create_response(request.head()).map_err(|error| match error {
        tungstenite::Error::Protocol(WrongHttpVersion | MissingSecWebSocketKey) => {
            bad_request(error.to_string())
        }
        _ => upgrade_required(),
    })?;
    let key = request.header("sec-websocket-key").unwrap_or_default().as_bytes();
    if !BASE64.decode(key).is_ok_and(|nonce| nonce.len() == 16) {
        return Err(bad_request("Sec-WebSocket-Key must be 16 bytes in base64.".into()).into());
    }
    let page = request.header("origin");
    let listed = [&shared.settings.origins[..], &shared.settings.other_stations].concat();
    if !origin::is_allowed(page, request.header("host"), request.is_encrypted(), &listed) {
        // A browser does not show a page why its WebSocket failed.
        tracing::info!(origin = page, "refused a page; if it is yours, name it with --allow-origin");
        let problem = "Pages of this origin may not connect. See `statite terminal --allow-origin`.\n";
        return Err(Response::text(StatusCode::FORBIDDEN, problem).into());
    }
    Ok(derive_accept_key(key))
}

fn upgrade_required() -> Response {
    let headers = [("Connection", "Upgrade"), ("Upgrade", "websocket"), ("Sec-WebSocket-Version", "13")];
    Response::text(StatusCode::UPGRADE_REQUIRED, "Open this address as a WebSocket, of version 13.\n")
        .with_headers(&headers)
}

fn serve_socket(Upgraded { stream, early, slot }: Upgraded, shared: &Arc<Shared>) -> io::Result<()> {
    stream.socket.set_nonblocking(true)?;
    // Room for an input that is too large, so that the headset can be told so.
    let limit = Some(2 * MAX_PAYLOAD);
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BYTES)
        .max_message_size(limit)
        .max_frame_size(limit)
        .max_write_buffer_size(MAX_UNREAD);
    let stream = stream.try_map(|socket| Ok(MeteredStream::new(socket)))?;
    opening::admit(WebSocket::from_partially_read(stream, early, Role::Server, Some(config)), slot, shared);
    Ok(())
}
