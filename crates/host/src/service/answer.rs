//! What a service's answer says. `docs/outside-service.md` describes it from the service's end.

use std::io::{self, Read};
use std::time::{Duration, SystemTime};

use flate2::read::MultiGzDecoder;
use statite_protocol::{MAX_PAYLOAD, Seq, ServiceAnswer, is_gateway_error};
use ureq::Body;
use ureq::http::Response;

use super::trim::{CODING, UNKNOWN_LENGTH};

/// With these a service may mean that the key's first request is still running, whatever else it says.
const CONFLICTS: [u16; 2] = [409, 423];
/// How services put that in words, with only the letters kept.
const RUNNING: [&str; 9] = [
    "inprogress",
    "inflight",
    "outstanding",
    "beingprocessed",
    "stillprocessing",
    "alreadyprocessing",
    "stillrunning",
    "concurrentrequest",
    "keyinuse",
];

pub(super) fn postponement(response: &Response<Body>) -> Option<ServiceAnswer> {
    let status = response.status().as_u16();
    is_no_answer(status).then(|| ServiceAnswer::Postponed { status, retry_after: retry_after(response) })
}

/// These are not the service's word on the request, so it is made again and the app never sees them.
///
/// Those from 509 on are what gateways say in place of 502 to 504: a host's quota (509), a network's login page (511), a
/// content delivery network's trouble with its origin (520 to 530), and a proxy's timeouts (598 and 599).
fn is_no_answer(status: u16) -> bool {
    matches!(status, 408 | 425 | 429) || is_gateway_error(status)
}

/// Reads at most one byte more than an app can be given. After an error, `body` has what came before it.
pub(super) fn read_body(response: &mut Response<Body>, body: &mut Vec<u8>) -> io::Result<()> {
    if response.headers().contains_key(UNKNOWN_LENGTH) {
        return Err(io::Error::other("the answer's Content-Length is not one number"));
    }
    let codings: Vec<_> = response.headers().get_all(CODING).iter().cloned().collect();
    let sent = response.body_mut().as_reader();
    let decoded: Box<dyn Read> = match &codings[..] {
        [] => Box::new(sent),
        [coding] if coding == "gzip" || coding == "x-gzip" => Box::new(MultiGzDecoder::new(sent)),
        _ => return Err(io::Error::other("the answer's Transfer-Encoding is unknown")),
    };
    decoded.take(MAX_PAYLOAD as u64 + 1).read_to_end(body).map(drop)
}

pub(super) fn read_effect(number: Seq, is_direct: bool, response: &mut Response<Body>) -> ServiceAnswer {
    let mut body = Vec::new();
    let error = read_body(response, &mut body).err();
    let (status, retry_after) = (response.status().as_u16(), retry_after(response));
    let is_unfinished = error.as_ref().is_some_and(|error| is_unfinished_success(response, error));
    let says_running =
        is_unfinished || (status >= 400 && (retry_after.is_some() || has_words_for_running(&body)));
    let answer = match error.is_some() || body.len() > MAX_PAYLOAD {
        true => ServiceAnswer::Cut { number, status, body: body.into() },
        false => ServiceAnswer::Effect { number, status, body: body.into() },
    };
    let answer = match says_running || CONFLICTS.contains(&status) {
        true => {
            ServiceAnswer::Conflict { answer: answer.into(), status, says_running, is_direct, retry_after }
        }
        false => answer,
    };
    if error.is_some() { ServiceAnswer::Broken(answer.into()) } else { answer }
}

/// A service that sends chunks may do so while it works, so only the last one shows that it has finished.
fn is_unfinished_success(response: &Response<Body>, error: &io::Error) -> bool {
    use io::ErrorKind::{ConnectionAborted, ConnectionReset, UnexpectedEof};

    // The gate wraps a connection's errors.
    let error = error.get_ref().and_then(|cause| cause.downcast_ref()).unwrap_or(error);
    response.status().is_success()
        && response.headers().contains_key("transfer-encoding")
        && matches!(error.kind(), UnexpectedEof | ConnectionReset | ConnectionAborted)
}

/// A phrase counts only if it begins a word, as it does in `in-flight` and `RequestInFlight`, and not in `cabin flight`.
fn has_words_for_running(body: &[u8]) -> bool {
    let begins_word = |&at: &usize| {
        let before = at.checked_sub(1).map_or(b' ', |before| body[before]);
        // An escape such as JSON's `\n` ends in a letter.
        let is_after_escape = at >= 2 && body[at - 2] == b'\\';
        !before.is_ascii_alphabetic()
            || (body[at].is_ascii_uppercase() && before.is_ascii_lowercase())
            || is_after_escape
    };
    let letters = (0..body.len()).filter(|&at| body[at].is_ascii_alphabetic());
    let (letters, starts): (Vec<u8>, Vec<bool>) =
        letters.map(|at| (body[at].to_ascii_lowercase(), begins_word(&at))).unzip();
    let mut rests = (0..letters.len()).filter(|&at| starts[at]).map(|at| &letters[at..]);
    rests.any(|rest| RUNNING.iter().any(|words| rest.starts_with(words.as_bytes())))
}

/// A date is read by the service's own clock, if it gives that.
pub(super) fn retry_after(response: &Response<Body>) -> Option<Duration> {
    let header = |name| response.headers().get(name)?.to_str().ok();
    let date = |name| httpdate::parse_http_date(header(name)?).ok();
    match header("retry-after")?.parse() {
        Ok(seconds) => Duration::try_from_secs_f64(seconds).ok(),
        Err(_) => {
            let now = date("date").unwrap_or_else(SystemTime::now);
            Some(date("retry-after")?.duration_since(now).unwrap_or_default())
        }
    }
}
