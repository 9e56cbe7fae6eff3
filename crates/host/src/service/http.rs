//! The HTTP side of an effect. `docs/outside-service.md` describes it from the service's end.

use std::collections::HashMap;
use std::num::NonZeroU64;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::Value;
use statite_cluster::{Services, is_direct};
use statite_membrane::has_valid_origin;
use statite_protocol::{
    Ancestor, Call, Digest, Effect, EffectKey, LONGEST_REQUEST, Seq, ServiceAnswer, ServicePosition,
    SessionId, Term, inherited_effects,
};
use ureq::config::ConfigBuilder;
use ureq::http::{Response, StatusCode, Uri};
use ureq::tls::{Certificate, RootCerts, TlsConfig};
use ureq::typestate::AgentScope;
use ureq::unversioned::resolver::{DefaultResolver, Resolver};
use ureq::{Agent, Body, RequestBuilder, Timeout};

use super::answer;
use super::gate::{self, LeaseEnd};
use super::position_paths;
use super::resolver::RememberingResolver;

const CONNECT_TIME: Duration = Duration::from_secs(2);
/// Each attempt that runs out of time to connect doubles it for the next, up to this. Then it begins again, since a
/// service that has been out of reach is found sooner by short attempts.
const LONGEST_CONNECT_TIME: Duration = Duration::from_secs(32);

/// Why a call has no answer that may be logged.
#[derive(Debug, thiserror::Error)]
pub(super) enum Unanswered {
    #[error("{}", explain(.0))]
    Http(#[from] ureq::Error),
    #[error("the service answered {0}")]
    Status(StatusCode),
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

/// One session's connection to the service that its manifest grants.
pub(super) struct ServiceClient {
    session: SessionId,
    ancestors: Vec<Ancestor>,
    /// The term under which each ancestor's effects are sent.
    inherited_terms: Mutex<HashMap<SessionId, Term>>,
    address: String,
    agent: Mutex<Agent>,
    /// For the next attempt.
    connect_time: Mutex<Duration>,
    /// See [`ServiceAnswer::Conflict`].
    is_direct: AtomicBool,
}

impl ServiceClient {
    pub fn new(session: SessionId, address: &str) -> Self {
        Self::with(system_roots, DefaultResolver::default(), session, address)
    }

    fn with(
        roots: impl FnOnce() -> RootCerts,
        resolver: impl Resolver,
        session: SessionId,
        address: &str,
    ) -> Self {
        let agent = Mutex::new(agent(roots, resolver, address));
        let (ancestors, inherited_terms) = Default::default();
        Self {
            session,
            ancestors,
            inherited_terms,
            address: address.to_owned(),
            agent,
            connect_time: CONNECT_TIME.into(),
            is_direct: false.into(),
        }
    }

    pub fn restored_from(self, ancestors: &[Ancestor]) -> Self {
        let inherited_terms = Mutex::new(ancestors.iter().map(|it| (it.session, it.term)).collect());
        Self { ancestors: ancestors.to_vec(), inherited_terms, ..self }
    }

    pub fn call(
        &self,
        term: Term,
        call: &Call,
        not_after: impl Into<LeaseEnd>,
    ) -> Result<ServiceAnswer, Unanswered> {
        gate::open_until(not_after.into());
        let outcome = match call {
            Call::Effect { number, suffix, effect } => self.post(term, *number, *suffix, effect),
            Call::Position => self.position(self.session, term, position_paths::PLAIN),
            Call::RepeatedPosition(first) => self.position(self.session, *first, position_paths::PLAIN),
            Call::UncachedPosition => self.position(self.session, term, &position_paths::with_query()),
            Call::RespelledPosition => self.position(self.session, term, &position_paths::respelled()),
            Call::NamedPosition => {
                self.position(self.session, term, &position_paths::named(self.session, term))
            }
        };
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

    pub fn configure(&self, services: &Services) {
        self.is_direct.store(is_direct(services, &self.address), Relaxed);
    }

    pub fn connect_time(&self) -> Duration {
        *self.connect_time.lock()
    }

    fn with_timeouts<B>(&self, request: RequestBuilder<B>) -> RequestBuilder<B> {
        let connect_time = self.connect_time();
        // A request with settings of its own cannot resume an earlier TLS session.
        if connect_time == CONNECT_TIME {
            return request;
        }
        request.config().timeout_connect(Some(connect_time)).build()
    }

    fn post(
        &self,
        term: Term,
        number: Seq,
        suffix: Option<NonZeroU64>,
        effect: &Effect,
    ) -> Result<ServiceAnswer, Unanswered> {
        // An effect that can never succeed is answered with an error. Otherwise it would block every later effect.
        let refusal = |why: &'static str| ServiceAnswer::Substitute {
            number,
            status: StatusCode::FORBIDDEN.as_u16(),
            body: why.into(),
        };
        if !has_valid_origin(&self.address) {
            return Ok(refusal("the service's address is not a valid URL"));
        }
        let Some(target) = self.target(&effect.path) else {
            return Ok(refusal("the path leads outside the granted service"));
        };
        let EffectKey { session, number: key } = EffectKey::of(number, self.session, &self.ancestors);
        let term = self.inherited_terms.lock().get(&session).copied().unwrap_or(term);
        let request = self.with_timeouts(self.agent.lock().post(target));
        let suffix = suffix.map(|suffix| format!("/{suffix}")).unwrap_or_default();
        let mut response = request
            .header("Idempotency-Key", format!("{session}/{key}{suffix}"))
            .header("Statite-Session", session.to_string())
            .header("Statite-Effect", key.0)
            .header("Statite-Term", term.0)
            .content_type("application/octet-stream")
            .send(&effect.body[..])?;
        gate::note_answer();
        if response.status() == StatusCode::CONFLICT && response.headers().contains_key("Statite-Stale-Term")
        {
            if session != self.session {
                self.follow_ancestor(session, term, &response);
            }
            return Err(Unanswered::Stale);
        }
        if let Some(postponed) = answer::postponement(&response) {
            return Ok(postponed);
        }
        Ok(answer::read_effect(number, self.is_direct.load(Relaxed), &mut response))
    }

    /// An ancestor's term has risen past `rejected`. The next attempt must not go beyond the term that the service has
    /// seen, or the service would reject the ancestor, which may still owe effects and may be resumed.
    fn follow_ancestor(&self, ancestor: SessionId, rejected: Term, rejection: &Response<Body>) {
        let stated = rejection.headers().get("Statite-Stale-Term");
        let stated = stated.and_then(|value| value.to_str().ok()?.parse().ok()).map(Term);
        let is_later = |seen: &Term| *seen > rejected;
        let asked = || match self.position(ancestor, rejected, position_paths::PLAIN) {
            Ok(ServiceAnswer::Position(Some(position))) => Some(position.term).filter(is_later),
            _ => None,
        };
        let next = stated.filter(is_later).or_else(asked).unwrap_or(rejected.next());
        self.note_term(ancestor, next);
    }

    /// The ancestor has reached this term.
    pub fn note_term(&self, ancestor: SessionId, term: Term) {
        self.inherited_terms.lock().entry(ancestor).and_modify(|known| *known = term.max(*known));
    }

    fn position(&self, session: SessionId, term: Term, path: &str) -> Result<ServiceAnswer, Unanswered> {
        if !has_valid_origin(&self.address) {
            return Ok(ServiceAnswer::Position(None));
        }
        let request = self.with_timeouts(self.agent.lock().get(format!("{}{path}", self.address)));
        // A cache's answer may be old or another session's, and would not raise the term.
        let request = request.header("Cache-Control", "no-cache, no-store").header("Pragma", "no-cache");
        let mut response =
            request.header("Statite-Session", session.to_string()).header("Statite-Term", term.0).call()?;
        #[derive(Deserialize)]
        struct Stated {
            effects: Seq,
            digest: String,
            term: Term,
        }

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
        let mut body = Vec::new();
        answer::read_body(&mut response, &mut body).map_err(ureq::Error::from)?;
        // Others answer every path with the same page or object.
        let stated: Value = serde_json::from_slice(&body).unwrap_or_default();
        if stated.get("effects").or(stated.get("digest")).is_none() {
            return Ok(ServiceAnswer::Position(None));
        }
        let Stated { effects, digest, term } =
            serde_json::from_value(stated).map_err(|error| Unanswered::Position(error.to_string()))?;
        let digest = u64::from_str_radix(&digest, 16).map_err(|_| Unanswered::Position(digest))?;
        // The service counts this session's own effects, and the ledger counts all of the app's.
        let effects = Seq(effects.0.saturating_add(inherited_effects(&self.ancestors).0));
        Ok(ServiceAnswer::Position(Some(ServicePosition { effects, digest: Digest(digest), term })))
    }

    /// The address of `path`, unless a server could read it as lying outside the service.
    fn target(&self, path: &str) -> Option<Uri> {
        let route = path.split('?').next()?.to_ascii_lowercase();
        let route = route.replace("%2e", ".").replace("%2f", "/").replace("%5c", "\\");
        let climbs = route.split(['/', '\\', ';']).any(|segment| segment == "..") || has_wide_escape(path);
        (path.starts_with('/') && !climbs).then(|| format!("{}{path}", self.address).parse().ok())?
    }
}

/// Some servers read `%u002e` as a dot. Turns do not decline it, since those in stored logs must replay as they ran.
pub(super) fn has_wide_escape(path: &str) -> bool {
    let route = path.split('?').next().unwrap_or_default().as_bytes();
    route
        .windows(6)
        .any(|it| it[..2].eq_ignore_ascii_case(b"%u") && it[2..].iter().all(u8::is_ascii_hexdigit))
}

fn agent(roots: impl FnOnce() -> RootCerts, resolver: impl Resolver, address: &str) -> Agent {
    Agent::with_parts(settings(roots, address).build(), gate::connector(), RememberingResolver::new(resolver))
}

pub(super) fn settings(roots: impl FnOnce() -> RootCerts, address: &str) -> ConfigBuilder<AgentScope> {
    let mut config = Agent::config_builder()
        .http_status_as_error(false)
        // A redirect or a proxy would lead somewhere that the app is not granted.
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
    config
}

/// For operators, who would otherwise get only the libraries' own names for these.
pub(super) fn explain(error: &ureq::Error) -> String {
    match error.to_string() {
        _ if matches!(error, ureq::Error::Timeout(Timeout::Global)) => "the request ran out of time".into(),
        text if text.contains("CaUsedAsEndEntity") => {
            "the service's own certificate is marked as an authority; issue it with `CA:FALSE`".into()
        }
        text => text,
    }
}

#[allow(deprecated, reason = "the post-quantum provider is a second, much larger C library")]
pub(super) fn cryptography() -> rustls::crypto::CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// The machine's trusted authorities, or those that `SSL_CERT_FILE` names.
pub(super) fn system_roots() -> RootCerts {
    static HAS_WARNED: Once = Once::new();
    let found = rustls_native_certs::load_native_certs();
    if let Some(error) = found.errors.first() {
        HAS_WARNED.call_once(|| tracing::warn!(%error, "cannot read trusted certificates"));
    }
    found.certs.iter().map(|der| Certificate::from_der(der).to_owned()).into()
}

#[cfg(test)]
mod tests;
