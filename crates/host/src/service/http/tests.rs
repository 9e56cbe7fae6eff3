use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::thread;
use std::time::{Instant, SystemTime};

use crossbeam_channel::Receiver;
use statite_protocol::{MAX_PAYLOAD, RequestId, Time};
use ureq::config::Config;
use ureq::unversioned::resolver::ResolvedSocketAddrs;
use ureq::unversioned::transport::NextTimeout;

use super::*;
use crate::clock::Clock;
use crate::service::requests::Requests;

const SESSION: SessionId = SessionId([0xab; 16]);

impl From<Instant> for LeaseEnd {
    fn from(end: Instant) -> Self {
        Self::at(Time::at(end.saturating_duration_since(Instant::now())), Clock::start(SystemTime::now()))
    }
}

/// Accepts one connection and gives these answers in turn. Each request comes back in lower case.
fn service_answering(answers: &[(&str, &str)]) -> (ServiceClient, Receiver<String>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}/orders", listener.local_addr().unwrap());
    let whole = |(head, body): &(&str, &str)| {
        format!("HTTP/1.1 {head}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
    };
    let answers: Vec<_> = answers.iter().map(whole).collect();
    let (seen, requests) = crossbeam_channel::unbounded();
    thread::spawn(move || {
        let mut stream = BufReader::new(listener.accept().unwrap().0);
        for answer in answers {
            let mut request = String::new();
            while stream.read_line(&mut request).unwrap() > 2 {}
            request.make_ascii_lowercase();
            let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
            stream.by_ref().take(length.unwrap_or(0)).read_to_string(&mut request).unwrap();
            let _ = seen.send(request);
            let _ = stream.get_mut().write_all(answer.as_bytes());
        }
    });
    (ServiceClient::new(SESSION, &address), requests)
}

fn effect(path: &str) -> Call {
    Call::Effect { number: Seq(7), suffix: None, effect: Effect { path: path.into(), body: "bolt".into() } }
}

fn call(service: &ServiceClient, call: &Call) -> Result<ServiceAnswer, Unanswered> {
    service.call(Term(3), call, Instant::now() + Duration::from_secs(60))
}

fn status(answer: Result<ServiceAnswer, Unanswered>) -> u16 {
    let Ok(ServiceAnswer::Effect { status, .. } | ServiceAnswer::Substitute { status, .. }) = answer else {
        panic!("{answer:?}")
    };
    status
}

#[test]
fn effects_carry_their_key_and_term_over_one_connection() {
    let (service, requests) = service_answering(&[("201 Created", "one"), ("500 Oops", "two")]);
    let answer = call(&service, &effect("/parts?n=1")).unwrap();
    assert_eq!(answer, ServiceAnswer::Effect { number: Seq(7), status: 201, body: "one".into() });
    let request = requests.recv().unwrap();
    assert!(request.starts_with("post /orders/parts?n=1 ") && request.ends_with("bolt"), "{request}");
    for header in [&format!("idempotency-key: {SESSION}/7"), "statite-effect: 7", "statite-term: 3"] {
        assert!(request.contains(header), "{request}");
    }
    assert_eq!(status(call(&service, &effect("/parts"))), 500);
}

#[test]
fn a_rejection_for_an_old_term_or_for_now_is_not_an_answer() {
    let stale = "409 Conflict\r\nStatite-Stale-Term: 9";
    let (service, _) = service_answering(&[(stale, ""), ("503 Busy", ""), ("409 Conflict", "")]);
    assert!(matches!(call(&service, &effect("/")), Err(Unanswered::Stale)));
    assert!(matches!(call(&service, &effect("/")), Ok(ServiceAnswer::Postponed { status: 503, .. })));
    let Ok(ServiceAnswer::Conflict { answer, says_running: false, .. }) = call(&service, &effect("/")) else {
        panic!("a plain 409 is for the protocol to judge")
    };
    assert_eq!(status(Ok(*answer)), 409);
}

#[test]
fn an_inherited_effect_never_goes_beyond_the_term_that_the_service_has_seen() {
    let (stated, vague) =
        (("409 Conflict\r\nStatite-Stale-Term: 9", ""), ("409 Conflict\r\nStatite-Stale-Term: yes", ""));
    let position = ("200 OK", r#"{"effects": 0, "digest": "0", "term": 40}"#);
    let (service, requests) =
        service_answering(&[stated, vague, position, vague, ("404 None", ""), ("200 OK", "")]);
    let service =
        service.restored_from(&[Ancestor { session: SessionId([1; 16]), effects: Seq(7), term: Term(5) }]);
    (0..3).for_each(|_| assert!(matches!(call(&service, &effect("/")), Err(Unanswered::Stale))));
    assert_eq!(status(call(&service, &effect("/"))), 200);
    let term =
        |request: String| request.lines().find_map(|line| line.strip_prefix("statite-term: ")?.parse().ok());
    assert_eq!(requests.try_iter().filter_map(term).collect::<Vec<u64>>(), [5, 9, 9, 40, 40, 41]);
}

#[test]
fn nothing_leaves_after_the_lease_but_the_connection_is_kept() {
    let (service, requests) = service_answering(&[("200 OK", ""), ("200 OK", "")]);
    assert!(service.call(Term(3), &effect("/late"), Instant::now()).is_err());
    assert_eq!(status(call(&service, &effect("/timely"))), 200);
    assert!(requests.recv().unwrap().contains("/timely"));
    assert!(service.call(Term(3), &effect("/late"), Instant::now()).is_err());
    assert!(!requests.recv().unwrap().contains("/late"));
}

#[test]
fn a_lease_runs_out_while_the_machine_is_suspended() {
    let (service, _requests) = service_answering(&[("200 OK", "")]);
    let (clock, length) = (Clock::start(SystemTime::now()), Duration::from_secs(2));
    let lease = LeaseEnd::at(clock.now() + length / 2, clock.after_suspension(length));
    assert!(service.call(Term(3), &effect("/late"), lease).is_err());
}

#[derive(Debug)]
struct SlowResolver(Duration);

impl Resolver for SlowResolver {
    fn resolve(
        &self,
        uri: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        thread::sleep(self.0);
        DefaultResolver::default().resolve(uri, config, timeout)
    }
}

#[test]
fn a_name_that_takes_longer_than_a_lease_to_look_up_blocks_no_effect() {
    let (lease, address) = (Duration::from_millis(350), service_answering(&[("200 OK", "")]).0.address);
    let service = ServiceClient::with(system_roots, SlowResolver(2 * lease), SESSION, &address);
    assert!((0..10).any(|_| service.call(Term(3), &effect("/"), Instant::now() + lease).is_ok()));
}

#[test]
fn an_app_reaches_only_the_granted_service() {
    let (service, requests) = service_answering(&[("307 Moved\r\nLocation: /elsewhere", ""), ("200 OK", "")]);
    for path in [
        "/../admin",
        "/%u002e%U002E/admin",
        "/%2E%2e/admin",
        "/a/..%2f..",
        "@evil.example/",
        "-private",
        "/a b",
        "/a\r\nX: y",
    ] {
        assert_eq!(status(call(&service, &effect(path))), 403, "{path}");
    }
    assert_eq!(status(call(&service, &effect("/parts"))), 307);
    assert_eq!(requests.try_iter().count(), 1);
}

#[test]
fn an_answer_is_whole_or_marked_as_cut() {
    let (fits, too_long) = ("x".repeat(MAX_PAYLOAD), "x".repeat(MAX_PAYLOAD + 1));
    let (service, _) = service_answering(&[("200 OK", &fits), ("200 OK", &too_long)]);
    let answer = call(&service, &effect("/")).unwrap();
    assert_eq!(answer, ServiceAnswer::Effect { number: Seq(7), status: 200, body: fits.into() });
    let answer = call(&service, &effect("/")).unwrap();
    assert_eq!(answer, ServiceAnswer::Cut { number: Seq(7), status: 200, body: too_long.into() });
}

#[test]
fn a_malformed_position_or_a_failure_does_not_mean_that_the_service_keeps_none() {
    let stated = r#"{"effects": 5, "digest": "00000000000000ff", "term": 2}"#;
    let answers =
        [("200 OK", stated), ("200 OK", r#"{"effects": 5}"#), ("500 Oops", ""), ("404 Not Found", "")];
    let (service, _) = service_answering(&answers);
    let position = ServicePosition { effects: Seq(5), digest: Digest(0xff), term: Term(2) };
    assert_eq!(call(&service, &Call::Position).unwrap(), ServiceAnswer::Position(Some(position)));
    assert!(call(&service, &Call::Position).is_err());
    assert!(call(&service, &Call::Position).is_err());
    assert_eq!(call(&service, &Call::Position).unwrap(), ServiceAnswer::Position(None));
}

#[test]
fn over_https_only_a_trusted_service_is_called() {
    let [ours, theirs] = [(); 2].map(|()| rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap());
    let key = rustls::pki_types::PrivatePkcs8KeyDer::from(ours.signing_key.serialize_der());
    let config = rustls::ServerConfig::builder_with_provider(cryptography().into());
    let config = config.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let config =
        std::sync::Arc::new(config.with_single_cert(vec![ours.cert.der().clone()], key.into()).unwrap());
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("https://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for socket in listener.incoming().flatten() {
            let mut stream =
                rustls::StreamOwned::new(rustls::ServerConnection::new(config.clone()).unwrap(), socket);
            let _ = stream.write_all(b"HTTP/1.1 204 No Content\r\n\r\n");
            let _ = stream.read_to_end(&mut Vec::new());
        }
    });

    let trusting = |der: &[u8]| {
        let roots = || [Certificate::from_der(der).to_owned()].into();
        ServiceClient::with(roots, DefaultResolver::default(), SESSION, &address)
    };
    assert!(call(&trusting(theirs.cert.der()), &effect("/")).is_err());
    assert_eq!(status(call(&trusting(ours.cert.der()), &effect("/"))), 204);
}

#[test]
fn an_answer_is_taken_however_many_headers_and_chunk_extensions_it_has() {
    let many: String = (0..500).map(|number| format!("\r\nH{number}: v")).collect();
    let long = format!("\r\nH: {}", "v".repeat(300_000));
    let heads = [many, long].map(|headers| format!("200 OK{headers}"));
    let chunk = format!("6;signature={}\r\n5;a\r\n!\r\n", "a".repeat(80));
    let chunks = format!("{chunk}{chunk}0;signature={}\r\n\r\n", "a".repeat(80));
    let chunked = "103 Early Hints\r\nLink: </a>\r\n\r\nHTTP/1.1 200 OK\r\nTransfer-Encoding: chunked";
    let (service, _) = service_answering(&[(&heads[0], "one"), (&heads[1], "two"), (chunked, &chunks)]);
    for body in ["one", "two", "5;a\r\n!5;a\r\n!"] {
        let answer = call(&service, &effect("/")).unwrap();
        assert_eq!(answer, ServiceAnswer::Effect { number: Seq(7), status: 200, body: body.into() });
    }
}

#[test]
fn an_answer_is_taken_if_a_proxy_has_repeated_that_it_is_chunked() {
    let heads = ["chunked\r\nTransfer-Encoding: chunked", "chunked, chunked"]
        .map(|it| format!("200 OK\r\nTransfer-Encoding: {it}"));
    for head in heads {
        let (service, _) = service_answering(&[(&head, "2\r\nok\r\n0\r\n\r\n")]);
        let answer = call(&service, &effect("/")).unwrap_or_else(|why| panic!("{head}: {why}"));
        assert_eq!(answer, ServiceAnswer::Effect { number: Seq(7), status: 200, body: "ok".into() });
    }
}

#[test]
fn an_answer_is_taken_in_forms_that_are_old_but_legal() {
    let chunked = "200 OK\r\nTransfer-Encoding:\r\n\tchunked";
    let padded = format!("{}2\r\nok\r\n0\r\nH: {}\r\n\r\n", "0".repeat(30), "v".repeat(300_000));
    let answers = [
        ("200 OK\r\nH: one;\r\n two", "ok"),
        ("200 OK\r\nH : v", "ok"),
        ("200 OK\r\nTransfer-Encoding: identity", "ok"),
        (chunked, &padded),
    ];
    let (service, _) = service_answering(&answers);
    for (head, _) in answers {
        let answer = call(&service, &effect("/")).unwrap_or_else(|why| panic!("{head}: {why}"));
        assert_eq!(answer, ServiceAnswer::Effect { number: Seq(7), status: 200, body: "ok".into() });
    }
}

#[test]
fn a_gateways_answer_to_an_unknown_path_means_that_there_is_no_position() {
    let refusals =
        ["400 No", "401 No", "403 No", "302 Found\r\nLocation: /login", "204 Empty"].map(|it| (it, ""));
    for answer in refusals.into_iter().chain(["<html>", r#"{"ok": true}"#, ""].map(|it| ("200 OK", it))) {
        let (service, _) = service_answering(&[answer]);
        assert_eq!(call(&service, &Call::Position).unwrap(), ServiceAnswer::Position(None), "{answer:?}");
    }
}

/// Gives each connection the answer for its number, and closes it.
fn service_sending(answer: impl Fn(usize) -> &'static str + Copy + Send + 'static) -> ServiceClient {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    thread::spawn(move || {
        for (number, mut stream) in listener.incoming().flatten().enumerate() {
            thread::spawn(move || {
                let mut request = BufReader::new(&stream);
                while request.read_line(&mut String::new()).unwrap() > 2 {}
                request.read_exact(&mut [0; 4]).unwrap();
                stream.write_all(answer(number).as_bytes())
            });
        }
    });
    ServiceClient::new(SESSION, &address)
}

#[test]
fn a_malformed_answer_is_taken_if_its_meaning_is_plain() {
    for sent in [
        "HTTP/1.1 200 OK\r\nno colon\r\nContent-Length: 2\r\n\r\nok",
        "HTTP/1.0 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n",
        "http/1.1  200  O\x01K\r\nContent-Length: +2\r\n\r\nok",
        "\u{feff}HTTP/2 200\r\nContent-Length: 2, 2\r\nConnection: \0\r\n\r\nok",
        "HTTP/1.1 200 OK\nContent-Length: x\nTransfer-Encoding: chunked\n\n 2\nok\n0\n\n",
    ] {
        let answer = call(&service_sending(move |_| sent), &effect("/")).expect(sent);
        assert_eq!(answer, ServiceAnswer::Effect { number: Seq(7), status: 200, body: "ok".into() });
    }
}

#[test]
fn an_answer_whose_body_does_not_come_whole_is_reported_as_broken() {
    for (sent, body) in [
        ("HTTP/1.1 201 Made\r\nContent-Length: 9\r\n\r\nok", "ok"),
        ("HTTP/1.1 201 Made\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nok", ""),
        ("HTTP/1.1 201 Made\r\nContent-Length: -1\r\n\r\nok", ""),
        ("HTTP/1.1 201 Made\r\nTransfer-Encoding: chunked\r\n\r\nnot chunks\r\n", ""),
        ("HTTP/1.1 201 Made\r\nTransfer-Encoding: br, chunked\r\n\r\n2\r\nok\r\n0\r\n\r\n", ""),
    ] {
        let service = service_sending(move |_| sent);
        let start = ServiceAnswer::Cut { number: Seq(7), status: 201, body: body.into() };
        assert_eq!(call(&service, &effect("/")).expect(sent), ServiceAnswer::Broken(start.into()));
    }
}

#[test]
fn retry_after_is_read_as_seconds_or_as_a_date() {
    let dated = "Sun, 06 Nov 1994 08:50:37 GMT\r\nDate: Sun, 06 Nov 1994 08:49:37 GMT";
    for (value, seconds) in [("60", Some(60)), (dated, Some(60)), ("soon", None), ("-1", None)] {
        let (service, _) = service_answering(&[(&format!("429 Slow down\r\nRetry-After: {value}"), "")]);
        let expected =
            ServiceAnswer::Postponed { status: 429, retry_after: seconds.map(Duration::from_secs) };
        assert_eq!(call(&service, &effect("/")).unwrap(), expected);
    }
}

#[test]
fn services_say_in_several_ways_that_a_request_is_still_running() {
    for sent in [
        ("409 Conflict\r\nRetry-After: 1", ""),
        ("409 Conflict", r#"{"title": "A request is outstanding for this Idempotency-Key"}"#),
        ("422 No", r#"{"code": "REQUEST_IN_PROGRESS"}"#),
    ] {
        let answer = call(&service_answering(&[sent]).0, &effect("/"));
        assert!(matches!(answer, Ok(ServiceAnswer::Conflict { says_running: true, .. })), "{answer:?}");
    }
}

#[test]
fn a_slow_request_is_heard_out_whatever_its_repeat_is_told() {
    static REPEATED: std::sync::Barrier = std::sync::Barrier::new(2);
    let service = std::sync::Arc::new(service_sending(|number| {
        REPEATED.wait();
        thread::sleep(Duration::from_millis([300, 0][number]));
        ["HTTP/1.0 201 Made\r\n\r\n", "HTTP/1.0 500 Duplicate key\r\n\r\n"][number]
    }));
    let (report, reports) = crossbeam_channel::unbounded();
    let requests = Requests::new(Term(3), effect("/"), move |answer| report.send(answer).unwrap());
    for id in [1, 2] {
        let service = service.clone();
        let request = move || call(&service, &effect("/")).unwrap();
        requests.attempt(RequestId(id), Duration::from_secs(5), request).unwrap();
    }
    let answer = |status| ServiceAnswer::Effect { number: Seq(7), status, body: "".into() };
    let late = ServiceAnswer::Late(RequestId(1), answer(201).into());
    assert_eq!(
        Vec::from_iter(reports.iter().take(3)),
        [ServiceAnswer::Awaited(RequestId(1)), answer(500), late]
    );
}
