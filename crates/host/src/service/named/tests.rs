use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{fs, thread};

use statite_protocol::{RequestId, Seq, SessionId};

use super::*;

const TOKEN: &str = "s3cret-of-the-site";

fn post(body: &[u8]) -> NewCall {
    NewCall {
        method: "POST".into(),
        path: "/orders".into(),
        body: body.to_vec().into(),
        ..NewCall::default()
    }
}

fn send_to(port: u16, entry: &str, call: NewCall, within: Duration) -> RequestEnd {
    let secrets = tempfile::tempdir().unwrap();
    fs::write(secrets.path().join("token"), format!("\u{feff}{TOKEN}\r\n")).unwrap();
    let service =
        toml::from_str(&format!("url = 'http://127.0.0.1:{port}/api'\napps = []\n{entry}")).unwrap();
    let (session, id, number, key) = (SessionId([1; 16]), RequestId(1), Seq(1), "key".into());
    let request = CallRequest { session, id, number, key, bundle: [0; 32], maker: None, call, within };
    let secret = read_secret_of(&service, secrets.path()).unwrap();
    let sender = thread::spawn(move || send(&service, secret.as_ref(), &request, Instant::now() + within));
    sender.join().unwrap()
}

/// The server is given the request's head. Also checks that no second connection was made.
fn exchange(
    entry: &str,
    call: NewCall,
    serve: impl FnOnce(String, BufReader<TcpStream>) + Send,
) -> RequestEnd {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let end = thread::scope(|scope| {
        scope.spawn(|| {
            let (mut stream, mut head) = (BufReader::new(listener.accept().unwrap().0), String::new());
            while stream.read_line(&mut head).unwrap() > 2 {}
            serve(head, stream)
        });
        send_to(listener.local_addr().unwrap().port(), entry, call, Duration::from_secs(60))
    });
    listener.set_nonblocking(true).unwrap();
    assert!(listener.accept().is_err(), "the request was repeated");
    end
}

fn answer_to(sent: &str) -> HttpAnswer {
    let serve = |_, mut stream: BufReader<TcpStream>| _ = stream.get_mut().write_all(sent.as_bytes());
    answered(exchange("secret = 'token'", post(b""), serve))
}

fn answered(end: RequestEnd) -> HttpAnswer {
    let RequestEnd::Answered { answer, .. } = end else { panic!("{end:?}") };
    answer
}

#[test]
fn every_method_is_sent_with_the_operators_headers_in_place_of_the_apps() {
    let bodies = [
        ("GET", ""),
        ("HEAD", ""),
        ("OPTIONS", ""),
        ("DELETE", ""),
        ("DELETE", "a"),
        ("PUT", ""),
        ("PATCH", "a"),
    ];
    for (method, body) in bodies {
        let headers = [("x_api_key", "mine"), ("x-tenant", "mine"), ("x-note", "${token}")];
        let headers = headers.map(|(name, value)| (name.into(), value.into())).into();
        let call = NewCall { method: method.into(), headers, ..post(body.as_bytes()) };
        let entry = "secret = 'token'\nheader = 'X-Api-Key'\nheaders.X-Tenant = '7'";
        let end = exchange(entry, call, |head, mut stream| {
            assert!(head.starts_with(&format!("{method} /api/orders ")) && !head.contains("mine"), "{head}");
            for line in [&format!("x-api-key: {TOKEN}"), "x-tenant: 7", "x-note: ${token}"] {
                assert!(head.contains(&format!("\r\n{line}\r\n")), "{head}");
            }
            let mut got = vec![0; body.len()];
            stream.read_exact(&mut got).unwrap();
            assert_eq!(got, body.as_bytes());
            stream.get_mut().write_all(b"HTTP/1.1 204 \r\nETag: \"7\"\r\n\r\n").unwrap();
        });
        assert_eq!(answered(end).headers, [("etag".into(), "\"7\"".into())]);
    }
}

#[test]
fn a_request_is_unsent_only_if_no_byte_of_it_has_left() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (port, briefly) = (listener.local_addr().unwrap().port(), Duration::from_secs(2));
    assert!(matches!(send_to(port, "", post(b""), Duration::ZERO), RequestEnd::Unsent(_)));
    assert!(matches!(send_to(port, "", post(b""), briefly), RequestEnd::Lost(_)));
    for method in ["GET", "POST"] {
        let call = NewCall { method: method.into(), ..post(b"") };
        assert!(matches!(exchange("", call, |_, _| ()), RequestEnd::Lost(_)));
    }
}

#[test]
fn a_path_that_some_servers_read_as_climbing_is_never_sent() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let call = NewCall { path: "/%u002e%u002e/admin".into(), ..post(b"") };
    let end = send_to(listener.local_addr().unwrap().port(), "", call, Duration::from_secs(2));
    assert!(matches!(end, RequestEnd::Invalid(_)), "{end:?}");
}

#[test]
fn a_redirect_is_an_answer_and_is_not_followed() {
    let answer = answer_to("HTTP/1.1 307 \r\nLocation: /elsewhere\r\nContent-Length: 0\r\n\r\n");
    assert!(answer.status == 307 && answer.headers.contains(&("location".into(), "/elsewhere".into())));
}

#[test]
fn a_refusal_of_a_long_body_is_heard_although_the_server_hangs_up() {
    let refuse = |_, mut stream: BufReader<TcpStream>| {
        stream.get_mut().write_all(b"HTTP/1.1 413 \r\nContent-Length: 0\r\n\r\n").unwrap()
    };
    assert_eq!(answered(exchange("", post(&vec![0; 12 << 20]), refuse)).status, 413);
}

#[test]
fn no_part_of_an_echoed_secret_reaches_the_app() {
    let (padding, long) = (" ".repeat(MAX_PAYLOAD - 8), "-".repeat(4096 - 16));
    for sent in [
        format!("HTTP/1.1 400 \r\nX-Got: {TOKEN}\r\n{TOKEN}: 1\r\nSet-Cookie: s3cret\r\n\r\n{TOKEN}"),
        format!("HTTP/1.1 400 \r\nX-Got: {long}{TOKEN}\r\nDate: {long} {TOKEN}\r\n\r\n{padding}{TOKEN}"),
        format!("HTTP/1.1 400 \r\nContent-Length: 99\r\n\r\n{}", &TOKEN[..8]),
        "HTTP/1.1 400 \r\nContent-Encoding: br\r\n\r\ns3cret".into(),
        format!("HTTP/1.1 400 \r\n{}Content-Encoding: br\r\n\r\ns3cret", "A: b\r\n".repeat(64)),
    ] {
        let answer = answer_to(&sent);
        assert!(answer.status == 400 && !format!("{answer:?}").contains("s3cret"), "{:.80}", sent);
        assert!(answer.is_cut || answer.body == "*".repeat(TOKEN.len()));
    }
}
