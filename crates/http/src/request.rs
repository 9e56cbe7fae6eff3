//! Reading a request's head, and answering it. Bodies are never read.

use std::io::{self, ErrorKind, Read, Write};
use std::net::{IpAddr, TcpStream};
use std::time::{Duration, Instant};

use crate::Slot;

const MAX_HEAD: usize = 16 << 10;
const MAX_HEADERS: usize = 64;
/// For the whole head, however it trickles in, and for each write.
const TIMEOUT: Duration = Duration::from_secs(5);

pub struct Request {
    pub method: String,
    pub path: String,
    /// What follows the `?`, or nothing.
    pub query: String,
    headers: Vec<(String, String)>,
    connection: Upgraded,
}

/// A connection that has left HTTP behind.
pub struct Upgraded {
    pub stream: TcpStream,
    /// What arrived behind the request's head.
    pub early: Vec<u8>,
    pub slot: Slot,
}

impl Request {
    pub(crate) fn read(mut stream: TcpStream, slot: Slot) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        stream.set_write_timeout(Some(TIMEOUT))?;
        let head = read_head(&mut stream)?;
        let mut headers = [httparse::EMPTY_HEADER; MAX_HEADERS];
        let mut parsed = httparse::Request::new(&mut headers);
        let Ok(httparse::Status::Complete(length)) = parsed.parse(&head) else {
            stream
                .write_all(b"HTTP/1.1 400 Bad Request\r\nContent-Length: 0\r\nConnection: close\r\n\r\n")?;
            return Err(ErrorKind::InvalidData.into());
        };
        let target = parsed.path.unwrap_or_default();
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let header = |it: &httparse::Header| (it.name.into(), String::from_utf8_lossy(it.value).into());
        Ok(Self {
            method: parsed.method.unwrap_or_default().into(),
            path: path.into(),
            query: query.into(),
            headers: parsed.headers.iter().map(header).collect(),
            connection: Upgraded { stream, early: head[length..].into(), slot },
        })
    }

    pub fn header(&self, name: &str) -> Option<&str> {
        self.headers.iter().find(|(it, _)| it.eq_ignore_ascii_case(name)).map(|(_, value)| value.as_str())
    }

    /// Answers with a `status` such as `200 OK` and a body of this media type, and closes the connection.
    pub fn respond(
        mut self,
        status: &str,
        kind: &str,
        headers: &[(&str, &str)],
        body: &str,
    ) -> io::Result<()> {
        let (kind, length) = (format!("{kind}; charset=utf-8"), body.len().to_string());
        let usual = [("Content-Type", &*kind), ("Content-Length", &*length), ("Connection", "close")];
        self.connection.stream.write_all((head(status, &[&usual, headers].concat()) + body).as_bytes())
    }

    pub fn upgrade(mut self, protocol: &str, headers: &[(&str, &str)]) -> io::Result<Upgraded> {
        let headers = [&[("Connection", "Upgrade"), ("Upgrade", protocol)], headers].concat();
        self.connection.stream.write_all(head("101 Switching Protocols", &headers).as_bytes())?;
        Ok(self.connection)
    }
}

/// Whether a `Host` header is one that DNS has no say in. Any other may be a stranger's site that
/// has pointed its name at this server, which a browser then takes for that site.
pub fn is_address_or_localhost(host: &str) -> bool {
    let name = host.rsplit_once(':').filter(|(_, port)| !port.ends_with(']')).map_or(host, |(name, _)| name);
    name == "localhost" || name.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
}

fn head(status: &str, headers: &[(&str, &str)]) -> String {
    let lines: String = headers.iter().map(|(name, value)| format!("{name}: {value}\r\n")).collect();
    format!("HTTP/1.1 {status}\r\n{lines}\r\n")
}

fn read_head(stream: &mut TcpStream) -> io::Result<Vec<u8>> {
    let (mut head, mut piece, deadline) = (Vec::new(), [0; 2048], Instant::now() + TIMEOUT);
    // Someone at a keyboard may end lines without a carriage return.
    while !head.windows(3).any(|end| end == b"\n\r\n" || end.ends_with(b"\n\n")) {
        // A timeout of zero is an error, which is right for a request that is past its deadline.
        stream.set_read_timeout(Some(deadline.saturating_duration_since(Instant::now())))?;
        match stream.read(&mut piece)? {
            0 => return Err(ErrorKind::UnexpectedEof.into()),
            _ if head.len() > MAX_HEAD => return Err(ErrorKind::InvalidData.into()),
            count => head.extend_from_slice(&piece[..count]),
        }
    }
    Ok(head)
}
