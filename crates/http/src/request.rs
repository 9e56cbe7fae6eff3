//! One request and its answer. `ureq_proto` speaks HTTP, and this moves its bytes.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, TcpStream};
use std::time::Instant;

use ureq_proto::Error;
use ureq_proto::http::{self, StatusCode};
use ureq_proto::server::state::{ProvideResponse, RecvBody};
use ureq_proto::server::{RecvRequestResult as Stage, Reply, SendResponseResult};

use crate::connection::{Connection, TIMEOUT};
use crate::{Protection, Slot};

pub struct Request {
    head: http::Request<()>,
    stage: Stage,
    connection: Connection,
}

pub struct Response {
    head: http::response::Builder,
    body: String,
}

/// A connection that has been upgraded to another protocol.
pub struct Upgraded {
    pub stream: TcpStream,
    /// What arrived behind the request's head.
    pub early: Vec<u8>,
    pub slot: Slot,
}

impl Response {
    /// `kind` is the body's media type.
    pub fn new(status: StatusCode, kind: &str, body: impl Into<String>) -> Self {
        let (head, body) = (http::Response::builder().status(status), body.into());
        let head = head.header("Content-Type", format!("{kind}; charset=utf-8"));
        Self { head: head.header("Content-Length", body.len()), body }
    }

    pub fn text(status: StatusCode, body: impl Into<String>) -> Self {
        Self::new(status, "text/plain", body)
    }

    /// `allowed` is a list such as `GET, HEAD`.
    pub fn method_not_allowed(allowed: &str) -> Self {
        Self::text(StatusCode::METHOD_NOT_ALLOWED, format!("This address takes only {allowed}.\n"))
            .with_headers(&[("Allow", allowed)])
    }

    pub fn with_headers(self, headers: &[(&str, &str)]) -> Self {
        Self { head: headers.iter().fold(self.head, |head, &(name, value)| head.header(name, value)), ..self }
    }
}

impl Request {
    pub(crate) fn read(mut connection: Connection) -> io::Result<Self> {
        let (mut reply, deadline) = (Reply::new().map_err(invalid)?, Instant::now() + TIMEOUT);
        loop {
            match reply.try_request(&connection.unparsed) {
                Ok((_, None)) if connection.is_full() => {
                    return Err(refuse(connection, StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE));
                }
                Ok((_, None)) => connection.read_more(Some(deadline))?,
                Ok((used, Some(head))) => {
                    connection.unparsed.drain(..used);
                    return Ok(Self {
                        head,
                        stage: reply.proceed().ok_or(ErrorKind::InvalidData)?,
                        connection,
                    });
                }
                Err(error) => return Err(refuse(connection, status_for(error))),
            }
        }
    }

    pub fn head(&self) -> &http::Request<()> {
        &self.head
    }

    pub fn method(&self) -> &str {
        self.head.method().as_str()
    }

    pub fn path(&self) -> &str {
        self.head.uri().path()
    }

    /// What follows the `?`, or nothing.
    pub fn query(&self) -> &str {
        self.head.uri().query().unwrap_or_default()
    }

    /// A value that is not ASCII is replaced and not dropped, since a missing `Origin` is trusted.
    pub fn header(&self, name: &str) -> Option<&str> {
        Some(self.head.headers().get(name)?.to_str().unwrap_or("\u{fffd}"))
    }

    /// See [`Slot::protect`].
    pub fn protect(&self) -> Protection<'_> {
        self.connection.slot.protect()
    }

    /// Reads a body of at most `limit` bytes. A request can be answered without this.
    pub fn read_body(mut self, limit: usize) -> io::Result<(Self, Vec<u8>)> {
        let reply = match self.stage {
            Stage::ProvideResponse(_) => return Ok((self, Vec::new())),
            Stage::RecvBody(reply) => reply,
            Stage::Send100(reply) => {
                let mut line = [0; 64];
                let (length, reply) = reply.accept(&mut line).map_err(invalid)?;
                self.connection.write(&line[..length]).map(|()| reply)?
            }
        };
        match receive_body(reply, &mut self.connection, limit) {
            Ok((reply, body)) => Ok((Self { stage: Stage::ProvideResponse(reply), ..self }, body)),
            Err(status) => Err(refuse(self.connection, status)),
        }
    }

    /// Answers, and closes the connection.
    pub fn respond(self, response: Response) -> io::Result<()> {
        let is_body_unread = !matches!(self.stage, Stage::ProvideResponse(_));
        let (connection, _) = self.send(response.with_headers(&[("Connection", "close")]))?;
        if is_body_unread {
            connection.drain();
        }
        Ok(())
    }

    /// Answers, and waits for the connection's next request for as long as the server has room for it.
    pub fn respond_and_read_next(self, response: Response) -> io::Result<Option<Self>> {
        let (mut connection, must_close) = self.send(response)?;
        if must_close || (connection.unparsed.is_empty() && connection.read_more(None).is_err()) {
            return Ok(None);
        }
        Self::read(connection).map(Some)
    }

    /// Never answers, and returns when the caller hangs up.
    pub fn ignore(mut self) {
        while self.connection.read_more(None).is_ok() {}
    }

    pub fn upgrade(self, protocol: &str, headers: &[(&str, &str)]) -> io::Result<Upgraded> {
        let head = http::Response::builder().status(StatusCode::SWITCHING_PROTOCOLS);
        let response = Response { head, body: String::new() }.with_headers(headers);
        let response = response.with_headers(&[("Connection", "Upgrade"), ("Upgrade", protocol)]);
        let (Connection { stream, unparsed, slot }, _) = self.send(response)?;
        Ok(Upgraded { stream: stream.try_clone()?, early: unparsed, slot })
    }

    /// Also returns whether the connection must be closed.
    fn send(self, Response { head, body }: Response) -> io::Result<(Connection, bool)> {
        let (reply, is_body_unread) = match self.stage {
            Stage::ProvideResponse(reply) => (reply, false),
            Stage::RecvBody(reply) => (reply.abandon(), true),
            Stage::Send100(reply) => (reply.reject(), true),
        };
        let mut reply = reply.provide(head.body(()).map_err(invalid)?).map_err(invalid)?;
        let (mut bytes, mut piece) = (Vec::new(), [0; 2048]);
        while !reply.is_finished() {
            let length = reply.write(&mut piece).map_err(invalid)?;
            bytes.extend_from_slice(&piece[..length]);
        }
        let reply = match reply.proceed() {
            SendResponseResult::Cleanup(reply) => reply,
            SendResponseResult::SendBody(mut reply) => {
                bytes.extend_from_slice(body.as_bytes());
                reply.consume_direct_write(body.len()).map_err(invalid)?;
                reply.is_finished().then(|| reply.proceed()).ok_or(ErrorKind::InvalidData)?
            }
        };
        self.connection.write(&bytes)?;
        Ok((self.connection, is_body_unread || reply.must_close_connection()))
    }
}

/// Whether a `Host` header is an IP address or `localhost`. Any other name may be a DNS rebinding attack, in
/// which a foreign site points its name at this server.
pub fn is_address_or_localhost(host: &str) -> bool {
    let name = host.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).map_or(host, |(name, _)| name);
    name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

fn receive_body(
    mut reply: Reply<RecvBody>,
    connection: &mut Connection,
    limit: usize,
) -> Result<(Reply<ProvideResponse>, Vec<u8>), StatusCode> {
    let (mut body, mut piece, deadline) = (Vec::new(), [0; 2048], Instant::now() + TIMEOUT);
    while !reply.is_ended() {
        let (used, length) = reply.read(&connection.unparsed, &mut piece).map_err(status_for)?;
        connection.unparsed.drain(..used);
        body.extend_from_slice(&piece[..length]);
        if body.len() > limit {
            return Err(StatusCode::PAYLOAD_TOO_LARGE);
        }
        if used == 0 && !reply.is_ended() {
            connection.read_more(Some(deadline)).or(Err(StatusCode::BAD_REQUEST))?;
        }
    }
    Ok((reply.proceed().map_err(status_for)?, body))
}

fn status_for(error: Error) -> StatusCode {
    match error {
        Error::HttpParseTooManyHeaders => StatusCode::REQUEST_HEADER_FIELDS_TOO_LARGE,
        Error::UnsupportedTransferCoding => StatusCode::NOT_IMPLEMENTED,
        _ => StatusCode::BAD_REQUEST,
    }
}

/// The library answers only requests that it could parse.
fn refuse(connection: Connection, status: StatusCode) -> io::Error {
    let answer = format!("HTTP/1.1 {status}\r\nContent-Length: 0\r\nConnection: close\r\n\r\n");
    if connection.write(answer.as_bytes()).is_ok() {
        connection.drain();
    }
    invalid(status.to_string())
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
