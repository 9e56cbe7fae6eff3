//! What a caller gets back for the bytes that it sends.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;

use statite_http::{Request, Response, Server, StatusCode};

/// Answers each request on a connection with its origin and its body.
fn echo(request: Request) -> io::Result<()> {
    let mut next = Some(request);
    while let Some(request) = next {
        let (request, body) = request.read_body(8)?;
        let text = format!("<{}|{}>", request.header("origin").unwrap_or("none"), body.escape_ascii());
        next = request.respond_and_read_next(Response::text(StatusCode::OK, text))?;
    }
    Ok(())
}

fn exchange(sent: &[u8]) -> String {
    let server = Server::new(TcpListener::bind("127.0.0.1:0").unwrap(), 4).unwrap();
    let (mut stream, stopper) = (TcpStream::connect(server.address()).unwrap(), server.stopper());
    thread::spawn(move || server.serve(echo));
    stream.write_all(sent).unwrap();
    let _ = stream.shutdown(Shutdown::Write);
    let answer = io::read_to_string(stream).unwrap_or_default();
    stopper.stop();
    answer
}

#[test]
fn one_connection_carries_bodies_of_either_framing_until_the_caller_closes_it() {
    let answer = exchange(
        b"POST / HTTP/1.1\r\nContent-Length: 3\r\nExpect: 100-continue\r\n\r\none\
          POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1\r\nt\r\n2\r\nwo\r\n0\r\n\r\n\
          HEAD / HTTP/1.1\r\n\r\n\
          GET / HTTP/1.1\r\nConnection: close\r\n\r\n\
          GET /unheard HTTP/1.1\r\n\r\n",
    );
    let bodies: Vec<_> = answer.split(['<', '>']).skip(1).step_by(2).collect();
    assert_eq!(bodies, ["none|one", "none|two", "none|"]);
    assert!(answer.starts_with("HTTP/1.1 100") && answer.matches("200 OK").count() == 4, "{answer}");
}

#[test]
fn an_origin_that_is_not_text_is_not_taken_for_a_missing_one() {
    assert!(exchange(b"GET / HTTP/1.1\r\nOrigin: \xff\r\n\r\n").ends_with("<\u{fffd}|>"));
}

#[test]
fn what_is_malformed_or_too_long_is_not_served() {
    assert!(exchange(b"\x16\x03\x01 hello\r\n\r\n").starts_with("HTTP/1.1 400"));
    assert!(exchange(b"POST / HTTP/1.1\r\nContent-Length: x\r\n\r\n").starts_with("HTTP/1.1 400"));
    assert!(exchange(b"POST / HTTP/1.1\r\nContent-Length: 9\r\n\r\n123456789").starts_with("HTTP/1.1 413"));
    for value in ["x".repeat(20_000), "x".repeat(8 << 20), "x\r\nX: x".repeat(500)] {
        let answer = exchange(format!("GET / HTTP/1.1\r\nX: {value}\r\n\r\n").as_bytes());
        assert!(answer.starts_with("HTTP/1.1 431") && answer.ends_with("\r\n\r\n"), "{answer}");
    }
}

#[test]
fn requests_whose_handlers_are_stuck_hold_a_bounded_number_of_descriptors() {
    use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
    const LIMIT: usize = 4;
    static HANDLING: AtomicUsize = AtomicUsize::new(0);
    static GATE: std::sync::RwLock<()> = std::sync::RwLock::new(());
    let closed_gate = GATE.write().unwrap();
    let server = Server::new(TcpListener::bind("127.0.0.1:0").unwrap(), LIMIT).unwrap();
    let address = server.address();
    std::thread::spawn(|| {
        server.serve(|request| {
            HANDLING.fetch_add(1, SeqCst);
            drop(GATE.read());
            request.respond(Response::text(StatusCode::OK, "ok"))
        })
    });
    let ask = || {
        let mut stream = TcpStream::connect(address).unwrap();
        stream.write_all(b"GET / HTTP/1.1\r\n\r\n").unwrap();
        stream
    };

    let mut streams = Vec::new();
    while streams.len() < 2 * LIMIT {
        streams.push(ask());
        while HANDLING.load(SeqCst) < streams.len() {
            std::thread::yield_now();
        }
    }
    let mut last = ask();
    last.set_read_timeout(Some(std::time::Duration::from_millis(500))).unwrap();
    assert!(last.read(&mut [0]).is_err());
    assert_eq!(HANDLING.load(SeqCst), 2 * LIMIT);
    drop(closed_gate);
    last.set_read_timeout(None).unwrap();
    assert!(std::io::read_to_string(last).unwrap().ends_with("ok"));
}
