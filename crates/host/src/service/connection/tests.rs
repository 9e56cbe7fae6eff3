use std::io::{BufRead, BufReader, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::atomic::AtomicUsize;
use std::thread;

use statite_protocol::{Seq, SessionId};
use ureq::Agent;
use ureq::tls::Certificate;
use ureq::unversioned::resolver::DefaultResolver;

use super::*;
use crate::service::budget::RequestBudget;
use crate::service::{answer, gate, http};

/// More than the sockets' buffers hold.
const BODY: usize = 12 << 20;
const AMPLE: Duration = Duration::from_secs(60);

trait Stream: Read + Write + Send {}

impl<T: Read + Write + Send> Stream for T {}

struct Server {
    /// It has been read up to the body.
    stream: BufReader<Box<dyn Stream>>,
    socket: TcpStream,
}

impl Server {
    fn say(&mut self, text: &str) {
        self.stream
            .get_mut()
            .write_all(text.as_bytes())
            .and_then(|()| self.stream.get_mut().flush())
            .unwrap();
    }

    /// Returns how many bytes came.
    fn read(&mut self, most: usize) -> usize {
        let mut body = Vec::new();
        _ = self.stream.by_ref().take(most as u64).read_to_end(&mut body);
        body.len()
    }
}

/// Returns the answer's status, and what `serve` has returned. The server keeps its connection until then.
fn upload<T: Send>(
    is_tls: bool,
    within: Duration,
    serve: impl FnOnce(&mut Server) -> T + Send,
) -> (Result<u16, Error>, T) {
    let made = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    let key = rustls::pki_types::PrivatePkcs8KeyDer::from(made.signing_key.serialize_der());
    let config = rustls::ServerConfig::builder_with_provider(http::cryptography().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config = config.with_single_cert(vec![made.cert.der().clone()], key.into()).unwrap();
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("{}://{}", if is_tls { "https" } else { "http" }, listener.local_addr().unwrap());
    thread::scope(|scope| {
        let server = scope.spawn(move || {
            let socket = listener.accept().unwrap().0;
            let (plain, tls) =
                (socket.try_clone().unwrap(), rustls::ServerConnection::new(config.into()).unwrap());
            let stream: Box<dyn Stream> =
                if is_tls { Box::new(rustls::StreamOwned::new(tls, plain)) } else { Box::new(plain) };
            let mut server = Server { stream: BufReader::new(stream), socket };
            while server.stream.read_line(&mut String::new()).unwrap() > 2 {}
            (serve(&mut server), server)
        });
        let roots = || [Certificate::from_der(made.cert.der()).to_owned()].into();
        let settings =
            http::settings(roots, &address).timeout_connect(Some(AMPLE)).timeout_global(Some(within));
        let agent =
            Agent::with_parts(settings.build(), gate::single_use_connector(), DefaultResolver::default());
        let status = agent.put(&address).send(&vec![0; BODY][..]).map(|mut it| {
            _ = answer::read_body(&mut it, &mut Vec::new());
            it.status().as_u16()
        });
        (status, server.join().unwrap().0)
    })
}

/// O2721.
#[test]
fn an_early_refusal_is_heard_although_the_server_neither_reads_on_nor_hangs_up() {
    for is_tls in [false, true] {
        let (status, ()) = upload(is_tls, AMPLE, |server| {
            server.read(1 << 20);
            server.say("HTTP/1.1 413 \r\nContent-Length: 0\r\n\r\n");
        });
        assert_eq!(status.unwrap(), 413);
    }
}

#[test]
fn neither_an_early_success_nor_an_interim_answer_cuts_the_body_short() {
    let echo = format!("HTTP/1.1 201 \r\nContent-Length: {BODY}\r\n\r\n{}", " ".repeat(BODY));
    for (is_tls, early, closes_its_side, late) in [false, true].into_iter().flat_map(|is_tls| {
        [
            (is_tls, "HTTP/1.1 201 \r\nContent-Length: 0\r\n\r\n", false, ""),
            (is_tls, "HTTP/1.1 201 \r\nContent-Length: 0\r\n\r\n", true, ""),
            (is_tls, "HTTP/1.1 100 \r\n\r\n", false, "HTTP/1.1 201 \r\nContent-Length: 0\r\n\r\n"),
            (is_tls, &*echo, false, ""),
        ]
    }) {
        let (status, got) = upload(is_tls, AMPLE, |server| {
            server.say(early);
            closes_its_side.then(|| server.socket.shutdown(Shutdown::Write));
            thread::sleep(10 * BRIEFLY);
            let got = server.read(BODY);
            server.say(late);
            got
        });
        assert_eq!((status.unwrap(), got), (201, BODY), "{early:.20} {is_tls} {closes_its_side}");
    }
}

/// T2725.
#[test]
fn a_body_that_is_taken_too_slowly_ends_at_the_deadline_and_the_rest_is_never_sent() {
    let (status, got) = upload(false, Duration::from_secs(3), |server| {
        let mut got = 0;
        while let piece @ 1.. = server.read(4096) {
            got += piece;
            thread::sleep(2 * BRIEFLY);
        }
        got
    });
    assert!(matches!(status, Err(Error::Timeout(_))), "{status:?}");
    assert!(got < 2 << 20, "{got}");
}

/// H2720.
#[test]
fn progress_is_reported_while_the_server_reads_and_a_later_call_ends_the_upload() {
    let (budget, call) = (RequestBudget::new(1024), |number| ((SessionId([1; 16]), None), Some(Seq(number))));
    let (permit, reports) = (budget.permit(call(1)).unwrap(), Arc::new(AtomicUsize::new(0)));
    let counted = reports.clone();
    watch(&permit, move || _ = counted.fetch_add(1, Relaxed));
    let (status, ()) = upload(false, AMPLE, |server| {
        while reports.load(Relaxed) < 2 {
            assert_eq!(server.read(4096), 4096);
            thread::sleep(BRIEFLY);
        }
        budget.permit(call(2));
    });
    assert!(status.unwrap_err().to_string().contains("has been answered"));
}

/// O3442.
#[test]
fn a_success_that_is_sent_as_the_body_is_read_is_heard_out() {
    const PIECE: usize = 1 << 16;
    let piece = " ".repeat(PIECE);
    for is_tls in [false, true] {
        for (framing, piece, end) in [
            (format!("Content-Length: {BODY}"), piece.clone(), ""),
            ("Transfer-Encoding: chunked".into(), format!("{PIECE:x}\r\n{piece}\r\n"), "0\r\n\r\n"),
        ] {
            let (status, ()) = upload(is_tls, AMPLE, |server| {
                server.say(&format!("HTTP/1.1 200 \r\n{framing}\r\n\r\n"));
                for _ in 0..BODY / PIECE {
                    assert_eq!(server.read(PIECE), PIECE);
                    server.say(&piece);
                }
                server.say(end);
            });
            assert_eq!(status.unwrap(), 200);
        }
    }
}

/// T3440.
#[test]
fn the_body_is_sent_for_as_long_as_a_refusal_has_not_ended() {
    for is_tls in [false, true] {
        let (status, got) = upload(is_tls, AMPLE, |server| {
            server.say("HTTP/1.1 413 \r\nContent-Length: 2\r\n\r\n");
            thread::sleep(10 * BRIEFLY);
            let got = server.read(BODY);
            server.say("no");
            got
        });
        assert_eq!((status.unwrap(), got), (413, BODY));
    }
}

#[test]
fn a_refusal_that_never_ends_is_heard_although_the_server_reads_nothing() {
    let (status, ()) = upload(false, Duration::from_secs(3), |server| {
        server.say("HTTP/1.1 413 \r\nContent-Length: 2\r\n\r\n")
    });
    assert_eq!(status.unwrap(), 413);
}

/// O3441.
#[test]
fn an_accepted_upload_that_pauses_is_neither_silent_nor_ended_by_a_later_call() {
    let (budget, call) = (RequestBudget::new(1024), |number| ((SessionId([1; 16]), None), Some(Seq(number))));
    let (permit, (report, reports)) = (budget.permit(call(1)).unwrap(), crossbeam_channel::unbounded());
    watch(&permit, move || _ = report.send(()));
    let (status, got) = upload(false, AMPLE, |server| {
        server.say("HTTP/1.1 200 \r\nContent-Length: 0\r\n\r\n");
        reports.recv_timeout(AMPLE).unwrap();
        budget.permit(call(2));
        (0..3).for_each(|_| reports.recv_timeout(AMPLE).unwrap());
        server.read(BODY)
    });
    assert_eq!((status.unwrap(), got), (200, BODY));
}
