//! The console's server, beside callers who are not its page.

use std::io::{Read, Write};
use std::net::TcpStream;

use crate::keyboard::{Keyboard, TIMEOUT};

#[test]
fn the_console_answers_beside_idle_connections_and_refuses_other_sites() {
    let keyboard = Keyboard::new();
    let mut up = keyboard.start("statite up scenarios/dev.toml --dir fleet --console 127.0.0.1:0");
    let announcement = up.await_line("http://");
    let console = announcement.split("http://").nth(1).unwrap().trim_end_matches(['/', '.']);
    let send = |request: &str| {
        let mut stream = TcpStream::connect(console).unwrap();
        stream.set_read_timeout(Some(TIMEOUT)).unwrap();
        stream.write_all(request.as_bytes()).unwrap();
        stream
    };

    let _silent: Vec<_> = (0..100).map(|_| send("")).collect();
    let mut bodiless = send("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: 100000\r\n\r\n");
    bodiless.read_exact(&mut [0]).unwrap();
    for (request, host, status) in [
        ("GET /view?site=0", console, "200"),
        ("GET /", "rebound.example", "403"),
        ("POST /kill", console, "403"),
    ] {
        let (request, mut answer) =
            (format!("{request} HTTP/1.1\r\nHost: {host}\r\nConnection: close\r\n\r\n"), String::new());
        send(&request).read_to_string(&mut answer).unwrap();
        assert!(answer.starts_with(&format!("HTTP/1.1 {status}")), "{request}{answer}");
    }
}
