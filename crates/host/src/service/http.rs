//! The HTTP side of an effect. `docs/outside-service.md` describes it from the service's end.

use std::collections::HashMap;
use std::io::{self, Read};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;

use bytes::{Buf, Bytes};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use statite_membrane::is_service_url;
use statite_protocol::{
    Ancestor, Call, Digest, Effect, EffectKey, LONGEST_REQUEST, MAX_PAYLOAD, Method, REJECTED_FROM, Seq,
    ServiceAnswer, ServicePosition, SessionId, Term,
};
use ureq::http::request::Builder;
use ureq::http::{Request, Response, StatusCode, Uri};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::unversioned::resolver::{DefaultResolver, Resolver};
use ureq::{Agent, AsSendBody, Body, SendBody, Timeout};

use super::answer::{self, Contents};
use super::gate::{self, Permit};
use super::resolver::RememberingResolver;
use super::secret::Secret;

const CONNECT_TIME: Duration = Duration::from_secs(2);
/// Each attempt that runs out of time to connect doubles it for the next, up to this. Then it begins again, since a
/// service that has been out of reach is found sooner by short attempts.
const LONGEST_CONNECT_TIME: Duration = Duration::from_secs(32);
/// When this many answers to one effect have broken off, the next would too, so the app is given what there is.
const MOST_BROKEN_ANSWERS: u32 = 4;

/// Why a call has no answer that may be logged.
#[derive(Debug, thiserror::Error)]
pub(super) enum Unanswered {
    #[error(transparent)]
    Http(#[from] ureq::Error),
    #[error("the service answered {0}")]
    Status(StatusCode),
    #[error("the service has not answered yet")]
    Silent,
    #[error("the app has given the call up")]
    GivenUp,
    #[error("the service has seen a later term")]
    Stale,
    #[error("the service's position is malformed: {0}")]
    Position(String),
}

impl Unanswered {
    fn is_about_tls(&self) -> bool {
        let Self::Http(ureq::Error::Io(error)) = self else { return false };
        error.get_ref().is_some_and(|cause| cause.is::<rustls::Error>())
    }
}

/// The session whose calls these are, and those from which it has inherited effects.
pub(super) struct Sender {
    pub session: SessionId,
    ancestors: Vec<Ancestor>,
    /// The term under which each ancestor's effects are sent.
    inherited_terms: Mutex<HashMap<SessionId, Term>>,
}

impl Sender {
    pub fn new(session: SessionId, ancestors: &[Ancestor]) -> Arc<Self> {
        let inherited_terms = Mutex::new(ancestors.iter().map(|it| (it.session, it.term)).collect());
        Self { session, ancestors: ancestors.to_vec(), inherited_terms }.into()
    }

    /// The ancestor has reached this term.
    pub fn note_term(&self, ancestor: SessionId, term: Term) {
        self.inherited_terms.lock().entry(ancestor).and_modify(|known| *known = term.max(*known));
    }
}

/// One session's connection to one service.
pub(super) struct ServiceClient {
    sender: Arc<Sender>,
    quotes_key: bool,
    secret: Option<Secret>,
    /// The last attempt had no answer. If the service hung up on a long body, it may answer one that is only announced.
    has_failed: AtomicBool,
    address: String,
    agent: Mutex<Agent>,
    /// The last effect whose answer broke off, and how often.
    broken: Mutex<(Seq, u32)>,
    /// For the next attempt.
    connect_time: Mutex<Duration>,
}

impl ServiceClient {
    pub fn new(sender: Arc<Sender>, address: &str) -> Self {
        Self::with(system_roots, DefaultResolver::default(), sender, address)
    }

    fn with(
        roots: impl FnOnce() -> RootCerts,
        resolver: impl Resolver,
        sender: Arc<Sender>,
        address: &str,
    ) -> Self {
        let agent = Mutex::new(agent(roots, resolver, address));
        Self {
            sender,
            quotes_key: false,
            secret: None,
            has_failed: false.into(),
            address: address.to_owned(),
            agent,
            broken: Mutex::default(),
            connect_time: CONNECT_TIME.into(),
        }
    }

    pub fn named(self, quotes_key: bool, secret: Option<Secret>) -> Self {
        Self { quotes_key, secret, ..self }
    }

    pub fn call(
        &self,
        term: Term,
        call: &Call,
        permit: impl Into<Permit>,
    ) -> Result<ServiceAnswer, Unanswered> {
        gate::open(permit.into());
        let outcome = match call {
            Call::Effect { number, effect } => self.effect(term, *number, effect),
            Call::Position => self.position(self.sender.session, term),
        };
        self.has_failed.store(outcome.is_err() && gate::awaits_answer(), Ordering::Relaxed);
        // The service's authority may have been unreadable, or not yet installed.
        if outcome.as_ref().is_err_and(Unanswered::is_about_tls) {
            *self.agent.lock() = agent(system_roots, DefaultResolver::default(), &self.address);
        }
        let mut connect_time = self.connect_time.lock();
        let has_run_out = matches!(outcome, Err(Unanswered::Http(ureq::Error::Timeout(Timeout::Connect))));
        *connect_time = if has_run_out && *connect_time < LONGEST_CONNECT_TIME {
            2 * *connect_time
        } else {
            CONNECT_TIME
        };
        outcome
    }

    pub fn connect_time(&self) -> Duration {
        *self.connect_time.lock()
    }

    fn send(&self, request: Builder, body: impl AsSendBody) -> Result<Response<Body>, ureq::Error> {
        let (agent, mut request) = (self.agent.lock().clone(), request.body(body)?);
        if let Some((name, value)) = self.secret.as_ref().map(|it| it.header.clone()) {
            request.headers_mut().insert(name, value);
        }
        // A request with settings of its own cannot resume an earlier TLS session.
        match self.connect_time() {
            CONNECT_TIME => agent.run(request),
            longer => agent.run(agent.configure_request(request).timeout_connect(Some(longer)).build()),
        }
    }

    fn send_effect(&self, mut request: Builder, effect: &Effect) -> Result<Response<Body>, ureq::Error> {
        for (name, value) in &effect.headers {
            request = request.header(name, value);
        }
        let length: usize = effect.pieces().map(Bytes::len).sum();
        if length == 0 && !matches!(effect.method, Method::Post | Method::Put | Method::Patch) {
            return self.send(request, ());
        }
        if !effect.headers.iter().any(|(name, _)| name == "content-type") {
            request = request.header("Content-Type", "application/octet-stream");
        }
        let announces = !effect.rest.is_empty() && self.has_failed.load(Ordering::Relaxed);
        if announces {
            request = request.header("Expect", "100-continue");
        }
        let mut body = Pieces { current: effect.body.clone(), later: effect.rest.iter() };
        match self.send(request.header("Content-Length", length), SendBody::from_reader(&mut body))? {
            response if announces && response.status() == StatusCode::EXPECTATION_FAILED => {
                gate::note_answer();
                Err(ureq::Error::StatusCode(response.status().as_u16()))
            }
            response => Ok(response),
        }
    }

    fn effect(&self, term: Term, number: Seq, effect: &Effect) -> Result<ServiceAnswer, Unanswered> {
        // An effect that can never succeed is answered with an error. Otherwise it would block every later effect.
        let refusal = |why: &'static str| ServiceAnswer::Substitute {
            number,
            status: StatusCode::FORBIDDEN.as_u16(),
            body: why.into(),
        };
        if !is_service_url(&self.address) {
            return Ok(refusal("the service's address is not a valid URL"));
        }
        let Some(target) = self.target(&effect.path) else {
            return Ok(refusal("the path leads outside the granted service"));
        };
        let Sender { session: own, ancestors, inherited_terms } = &*self.sender;
        let EffectKey { session, number: key } = EffectKey::of(number, *own, ancestors);
        let term = inherited_terms.lock().get(&session).copied().unwrap_or(term);
        let quote = if self.quotes_key { "\"" } else { "" };
        let request = (Request::builder().method(effect.method.name()).uri(target))
            .header("Idempotency-Key", format!("{quote}{session}/{key}{quote}"))
            .header("Statite-Session", session.to_string())
            .header("Statite-Effect", key.0)
            .header("Statite-Term", term.0);
        let mut response = self.send_effect(request, effect)?;
        gate::note_answer();
        if response.status() == StatusCode::CONFLICT && response.headers().contains_key("Statite-Stale-Term")
        {
            if session != *own {
                self.follow_ancestor(session, term, &response);
            }
            return Err(Unanswered::Stale);
        }
        if let Some(postponed) = answer::postponement(&response) {
            return Ok(postponed);
        }
        let status = response.status().as_u16();
        // Only an operator can put this right, and another host's request with the same key may have been accepted.
        if status == StatusCode::UNAUTHORIZED && self.secret.is_some() {
            return Ok(ServiceAnswer::Postponed { status, retry_after: None });
        }
        let limit = effect.answer_limit.map_or(MAX_PAYLOAD, |limit| limit as usize);
        let limit = if status >= REJECTED_FROM { limit.min(MAX_PAYLOAD) } else { limit };
        let mut contents = Contents::default();
        if let Err(error) = contents.read_body(&mut response, limit, self.secret.as_ref())
            && (gate::is_revoked() || self.count_broken(number) < MOST_BROKEN_ANSWERS)
        {
            return Err(ureq::Error::from(error).into());
        }
        if effect.answer_limit.is_some() {
            contents.read_headers(&response, self.secret.as_ref());
        }
        Ok(answer::to_effect(number, &response, contents))
    }

    fn count_broken(&self, number: Seq) -> u32 {
        let mut broken = self.broken.lock();
        *broken = (number, if broken.0 == number { broken.1 + 1 } else { 1 });
        broken.1
    }

    /// An ancestor's term has risen past `rejected`. The next attempt must not go beyond the term that the service has
    /// seen, or the service would reject the ancestor, which may still owe effects and may be resumed.
    fn follow_ancestor(&self, ancestor: SessionId, rejected: Term, rejection: &Response<Body>) {
        let stated = rejection.headers().get("Statite-Stale-Term");
        let stated = stated.and_then(|value| value.to_str().ok()?.parse().ok()).map(Term);
        let is_later = |seen: &Term| *seen > rejected;
        let asked = || match self.position(ancestor, rejected) {
            Ok(ServiceAnswer::Position(Some(position))) => Some(position.term).filter(is_later),
            _ => None,
        };
        let next = stated.filter(is_later).or_else(asked).unwrap_or(rejected.next());
        self.sender.note_term(ancestor, next);
    }

    fn position(&self, session: SessionId, term: Term) -> Result<ServiceAnswer, Unanswered> {
        #[derive(Deserialize)]
        struct Stated {
            effects: Seq,
            digest: String,
            term: Term,
        }

        if !is_service_url(&self.address) {
            return Ok(ServiceAnswer::Position(None));
        }
        let request = Request::get(format!("{}/.statite/position", self.address));
        let request = request.header("Statite-Session", session.to_string()).header("Statite-Term", term.0);
        let mut response = self.send(request, ())?;
        if let Some(postponed) = answer::postponement(&response) {
            return Ok(postponed);
        }
        match response.status() {
            StatusCode::OK => {}
            status if status.is_server_error() && status != StatusCode::NOT_IMPLEMENTED => {
                return Err(Unanswered::Status(status));
            }
            _ if response.headers().contains_key("Statite-Stale-Term") => return Err(Unanswered::Stale),
            // Gateways refuse or redirect a path that they do not know, in many ways.
            _ => return Ok(ServiceAnswer::Position(None)),
        }
        let mut contents = Contents::default();
        contents.read_body(&mut response, MAX_PAYLOAD, self.secret.as_ref()).map_err(ureq::Error::from)?;
        // Others answer every path with the same page or object.
        let stated: Value = serde_json::from_slice(&contents.body).unwrap_or_default();
        if stated.get("effects").or(stated.get("digest")).is_none() {
            return Ok(ServiceAnswer::Position(None));
        }
        let Stated { effects, digest, term } =
            serde_json::from_value(stated).map_err(|error| Unanswered::Position(error.to_string()))?;
        let digest = u64::from_str_radix(&digest, 16).map_err(|_| Unanswered::Position(digest))?;
        Ok(ServiceAnswer::Position(Some(ServicePosition { effects, digest: Digest(digest), term })))
    }

    /// The address of `path`, unless a server could read it as lying outside the service.
    fn target(&self, path: &str) -> Option<Uri> {
        let route = path.split('?').next()?.to_ascii_lowercase();
        let route = route.replace("%2e", ".").replace("%2f", "/").replace("%5c", "\\");
        let climbs = route.split(['/', '\\', ';']).any(|segment| segment == "..");
        (path.starts_with('/') && !climbs).then(|| format!("{}{path}", self.address).parse().ok())?
    }
}

struct Pieces<'a> {
    current: Bytes,
    later: std::slice::Iter<'a, Bytes>,
}

impl Read for Pieces<'_> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.current.is_empty() {
            self.current = self.later.next().cloned().unwrap_or_default();
        }
        (&mut self.current).reader().read(into)
    }
}

fn agent(roots: impl FnOnce() -> RootCerts, resolver: impl Resolver, address: &str) -> Agent {
    let mut config = Agent::config_builder()
        .http_status_as_error(false)
        // A redirect or a proxy would take the request, and its secret, somewhere that is not granted.
        .max_redirects(0)
        .proxy(None)
        .user_agent(concat!("statite/", env!("CARGO_PKG_VERSION")))
        // Without this a service may compress its answer, and the app sees no header that would say so.
        .accept_encoding("identity")
        .timeout_connect(Some(CONNECT_TIME))
        .timeout_global(Some(LONGEST_REQUEST));
    if address.starts_with("https:") {
        let tls = TlsConfig::builder().unversioned_rustls_crypto_provider(cryptography().into());
        config = config.tls_config(tls.root_certs(roots()).build());
    }
    Agent::with_parts(config.build(), gate::connector(), RememberingResolver::new(resolver))
}

#[allow(deprecated, reason = "the post-quantum provider is a second, much larger C library")]
fn cryptography() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// The machine's trusted authorities, or those that `SSL_CERT_FILE` names.
fn system_roots() -> RootCerts {
    static HAS_WARNED: Once = Once::new();
    let found = rustls_native_certs::load_native_certs();
    if let Some(error) = found.errors.first() {
        HAS_WARNED.call_once(|| tracing::warn!(%error, "cannot read trusted certificates"));
    }
    found.certs.iter().map(|der| Certificate::from_der(der).to_owned()).into()
}

#[cfg(test)]
mod tests;
