//! What a service's answer says. `docs/outside-service.md` describes it from the service's end.

use std::io::{self, Read};
use std::time::{Duration, SystemTime};

use statite_protocol::{Seq, ServiceAnswer, part_digests};
use ureq::Body;
use ureq::http::Response;

use super::gate;
use super::secret::Secret;
use super::trim::UNKNOWN_LENGTH;

/// These say that the request was not handled, so it is made again and the app never sees them.
const TRY_AGAIN: [u16; 6] = [408, 425, 429, 502, 503, 504];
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
/// No app is given these. They describe the connection, or are credentials.
const WITHHELD: [&str; 7] =
    ["authorization", "connection", "keep-alive", "set-cookie", "transfer-encoding", MASKED, UNKNOWN_LENGTH];
/// Tells the app how many echoes of the secret have been overwritten.
const MASKED: &str = "statite-masked";
const READ_BYTES: usize = 128 << 10;

/// What an app may be given of an answer.
#[derive(Default)]
pub(super) struct Contents {
    pub body: Vec<u8>,
    headers: String,
    is_cut: bool,
    echoes: usize,
}

pub(super) fn postponement(response: &Response<Body>) -> Option<ServiceAnswer> {
    let status = response.status().as_u16();
    TRY_AGAIN
        .contains(&status)
        .then(|| ServiceAnswer::Postponed { status, retry_after: retry_after(response) })
}

impl Contents {
    /// Keeps at most `limit` bytes. After an error it has what came before that.
    pub fn read_body(
        &mut self,
        response: &mut Response<Body>,
        limit: usize,
        secret: Option<&Secret>,
    ) -> io::Result<()> {
        let header = |name| response.headers().get(name);
        let is_encoded = header("content-encoding").is_some_and(|it| it != "identity")
            || header("transfer-encoding").is_some_and(|it| it != "chunked");
        // An echo could not be found in a body that is compressed, although that was not asked for.
        if is_encoded && secret.is_some() {
            self.is_cut = true;
            return Ok(());
        }
        let margin = secret.map_or(0, Secret::longest_echo);
        let read = read_up_to(response, limit + margin + 1, &mut self.body);
        self.echoes += secret.map_or(0, |secret| secret.mask(&mut self.body));
        self.is_cut = read.is_err() || self.body.len() > limit;
        let checked = if read.is_err() { self.body.len().saturating_sub(margin) } else { limit };
        self.body.truncate(checked.min(limit));
        read
    }

    pub fn read_headers(&mut self, response: &Response<Body>, secret: Option<&Secret>) {
        let mut lines = Vec::new();
        for (name, value) in response.headers().iter().filter(|(name, _)| !WITHHELD.contains(&name.as_str()))
        {
            lines.extend([name.as_ref(), &b": "[..], value.as_bytes(), b"\n"].concat());
        }
        self.echoes += secret.map_or(0, |secret| secret.mask(&mut lines));
        self.headers = String::from_utf8_lossy(&lines).into();
        if self.echoes > 0 {
            self.headers += &format!("{MASKED}: {}\n", self.echoes);
        }
    }
}

fn read_up_to(response: &mut Response<Body>, most: usize, body: &mut Vec<u8>) -> io::Result<()> {
    if response.headers().contains_key(UNKNOWN_LENGTH) {
        return Err(io::Error::other("the answer's Content-Length is not one number"));
    }
    body.reserve_exact(response.body().content_length().map_or(0, |length| most.min(length as usize)));
    let mut reader = response.body_mut().as_reader().take(most as u64);
    while reader.by_ref().take(READ_BYTES as u64).read_to_end(body)? == READ_BYTES {
        gate::note_progress(READ_BYTES);
        // The next source is waiting for this attempt to end.
        if gate::is_revoked() {
            return Err(io::Error::other("the answer is no longer wanted"));
        }
    }
    Ok(())
}

pub(super) fn to_effect(number: Seq, response: &Response<Body>, contents: Contents) -> ServiceAnswer {
    let Contents { body, headers, is_cut, .. } = contents;
    let (status, retry_after) = (response.status().as_u16(), retry_after(response));
    let says_running = status >= 400 && (retry_after.is_some() || has_words_for_running(&body));
    let part_digests = part_digests(&body);
    let answer = match is_cut || !headers.is_empty() || !part_digests.is_empty() {
        true => ServiceAnswer::Detailed { number, status, body: body.into(), headers, is_cut, part_digests },
        false => ServiceAnswer::Effect { number, status, body: body.into() },
    };
    match says_running || CONFLICTS.contains(&status) {
        true => ServiceAnswer::Conflict { answer: answer.into(), status, says_running, retry_after },
        false => answer,
    }
}

fn has_words_for_running(body: &[u8]) -> bool {
    let letters = body.iter().filter(|byte| byte.is_ascii_alphabetic());
    let letters: String = letters.map(|byte| char::from(byte.to_ascii_lowercase())).collect();
    RUNNING.iter().any(|words| letters.contains(words))
}

/// A date is read by the service's own clock, if it gives that.
fn retry_after(response: &Response<Body>) -> Option<Duration> {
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
