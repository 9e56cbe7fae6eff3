//! An outside service that honours the key, and keeps what it applied.

use std::collections::HashMap;
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;

use bytes::Bytes;
use parking_lot::Mutex;
use statite_protocol::Digest;

pub struct Sink {
    pub address: String,
    pub applied: Arc<Mutex<Vec<Bytes>>>,
}

impl Sink {
    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let sink =
            Self { address: format!("http://{}", listener.local_addr().unwrap()), applied: Arc::default() };
        let applied = sink.applied.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let applied = applied.clone();
                thread::spawn(move || serve(stream, &applied));
            }
        });
        sink
    }
}

/// Answers each effect with its number. One that comes out of order is not applied, and so is missed later.
fn serve(stream: TcpStream, applied: &Mutex<Vec<Bytes>>) -> io::Result<()> {
    let mut stream = BufReader::new(stream);
    while !stream.fill_buf()?.is_empty() {
        let head = stream.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
        let number =
            |line: String| line.split_once(": ").and_then(|(k, v)| Some((k.to_lowercase(), v.parse().ok()?)));
        let headers: HashMap<String, usize> = head.filter_map(number).collect();
        let mut body = vec![0; headers.get("content-length").copied().unwrap_or(0)];
        stream.read_exact(&mut body)?;

        let mut applied = applied.lock();
        let answer = match headers.get("statite-effect") {
            Some(&effect) => {
                if effect == applied.len() + 1 {
                    applied.push(body.into());
                }
                effect.to_string()
            }
            None => {
                let digest = applied.iter().fold(Digest::default(), |digest, body| digest.chain(body));
                format!(r#"{{"effects": {}, "digest": "{digest}", "term": 0}}"#, applied.len())
            }
        };
        let response = format!("HTTP/1.1 200 OK\r\nContent-Length: {}\r\n\r\n{answer}", answer.len());
        stream.get_mut().write_all(response.as_bytes())?;
    }
    Ok(())
}
