//! One request and its answer. `ureq_proto` speaks HTTP, and this moves its bytes.

use std::io::{self, ErrorKind};
use std::net::{IpAddr, TcpStream};
use std::time::Instant;

use ureq_proto::http::{self, StatusCode};
use ureq_proto::server::state::{ProvideResponse, RecvBody};
use ureq_proto::server::{RecvRequestResult as Stage, Reply, SendResponseResult};

use crate::Slot;
use crate::connection::{Connection, TIMEOUT};

/// The library answers only requests that it could parse.
const BAD_REQUEST: &[u8] = b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\nConnection: close\r\n\r\n";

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

    pub fn with_headers(self, headers: &[(&str, &str)]) -> Self {
        Self { head: headers.iter().fold(self.head, |head, &(name, value)| head.header(name, value)), ..self }
    }
}

impl Request {
    pub(crate) fn read(mut connection: Connection) -> io::Result<Self> {
        let (mut reply, deadline) = (Reply::new().map_err(invalid)?, Instant::now() + TIMEOUT);
        loop {
            match reply.try_request(&connection.unparsed) {
                Ok((_, None)) => connection.read_more(Some(deadline))?,
                Ok((used, Some(head))) => {
                    connection.unparsed.drain(..used);
                    return Ok(Self {
                        head,
                        stage: reply.proceed().ok_or(ErrorKind::InvalidData)?,
                        connection,
                    });
                }
                Err(error) => return connection.write(BAD_REQUEST).and(Err(invalid(error))),
            }
        }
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
        let (reply, body) = receive_body(reply, &mut self.connection, limit)?;
        Ok((Self { stage: Stage::ProvideResponse(reply), ..self }, body))
    }

    /// Answers, and closes the connection.
    pub fn respond(self, response: Response) -> io::Result<()> {
        self.send(response.with_headers(&[("Connection", "close")])).map(drop)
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
) -> io::Result<(Reply<ProvideResponse>, Vec<u8>)> {
    let (mut body, mut piece, deadline) = (Vec::new(), [0; 2048], Instant::now() + TIMEOUT);
    while !reply.is_ended() {
        let (used, length) = reply.read(&connection.unparsed, &mut piece).map_err(invalid)?;
        connection.unparsed.drain(..used);
        body.extend_from_slice(&piece[..length]);
        if body.len() > limit {
            return Err(invalid(format!("the body has more than {limit} bytes")));
        }
        if used == 0 && !reply.is_ended() {
            connection.read_more(Some(deadline))?;
        }
    }
    Ok((reply.proceed().map_err(invalid)?, body))
}

fn invalid(error: impl Into<Box<dyn std::error::Error + Send + Sync>>) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, error)
}
