//! The API's operations. Both the dispatch of requests and the OpenAPI description come from this table.

use schemars::{JsonSchema, Schema, SchemaGenerator};
use serde::Serialize;
use serde::de::DeserializeOwned;
use statite_admin::Operator;
use statite_http::{Request, StatusCode};
use statite_protocol::{ClientId, SessionId};

use super::messages::{
    AppList, ClientList, Close, NewSession, NewToken, Revocation, Session, SessionList, Token,
};
use super::problem::{Code, Problem, start_of};
use super::{Settings, apps, clients, description, sessions};

const DESCRIPTION_PATH: &str = "/v1/openapi.json";

pub struct Route {
    pub name: &'static str,
    pub method: &'static str,
    pub path: &'static str,
    pub summary: &'static str,
    pub description: &'static str,
    pub parameters: &'static [Parameter],
    pub body: Option<SchemaOf>,
    pub answer: SchemaOf,
    pub successes: &'static [(StatusCode, &'static str)],
    /// Beside those that any request can have.
    pub problems: &'static [Code],
    handler: fn(&Input, &mut Operator) -> Result<Answer, Problem>,
}

type SchemaOf = fn(&mut SchemaGenerator) -> Schema;

#[derive(PartialEq)]
pub enum Parameter {
    Id,
    Client,
    Site,
    IdempotencyKey,
}

pub const ROUTES: [Route; 8] = [
    Route {
        name: "create_session",
        method: "POST",
        path: "/v1/sessions",
        summary: "Create a session",
        description: "Answers once the session is on two hosts' disks. A request with the same `Idempotency-Key` and the \
                      same body gives the same session, from any server, even after that has been closed.",
        parameters: &[Parameter::IdempotencyKey],
        body: Some(schema_of::<NewSession>),
        answer: schema_of::<Session>,
        successes: &[
            (StatusCode::CREATED, "The session has been created"),
            (StatusCode::OK, "An earlier attempt at this request created the session"),
        ],
        problems: &[Code::NameTaken, Code::UnknownSite, Code::UnusableApp],
        handler: sessions::create,
    },
    Route {
        name: "list_sessions",
        method: "GET",
        path: "/v1/sessions",
        summary: "List the open sessions",
        description: "The list is whole, or the request fails and names the site that is missing.",
        parameters: &[Parameter::Site],
        body: None,
        answer: schema_of::<SessionList>,
        successes: &[(StatusCode::OK, "The sessions")],
        problems: &[Code::UnknownSite],
        handler: sessions::list,
    },
    Route {
        name: "show_session",
        method: "GET",
        path: "/v1/sessions/{id}",
        summary: "Show a session",
        description: "A closed session can still be shown.",
        parameters: &[Parameter::Id],
        body: None,
        answer: schema_of::<Session>,
        successes: &[(StatusCode::OK, "The session")],
        problems: &[Code::NotFound],
        handler: sessions::show,
    },
    Route {
        name: "close_session",
        method: "DELETE",
        path: "/v1/sessions/{id}",
        summary: "Close a session",
        description: "The session stops, delivers its pending outputs and effects, and is deleted for good. One that an \
                      operator has saved, and that has taken inputs since, stays `unsaved` until an operator has dealt with it.",
        parameters: &[Parameter::Id],
        body: None,
        answer: schema_of::<Close>,
        successes: &[
            (StatusCode::OK, "The session is closed, and every station of its site has recorded that"),
            (StatusCode::ACCEPTED, "The session has stopped, and the `message` says what it waits for"),
        ],
        problems: &[Code::NotFound],
        handler: sessions::close,
    },
    Route {
        name: "issue_token",
        method: "POST",
        path: "/v1/sessions/{id}/tokens",
        summary: "Issue a token",
        description: "A token opens one session as one client. Issuing it changes nothing, and earlier tokens stay valid.",
        parameters: &[Parameter::Id],
        body: Some(schema_of::<NewToken>),
        answer: schema_of::<Token>,
        successes: &[(StatusCode::CREATED, "The token")],
        problems: &[Code::NotFound, Code::SessionClosed, Code::ClientRevoked],
        handler: clients::issue_token,
    },
    Route {
        name: "list_clients",
        method: "GET",
        path: "/v1/sessions/{id}/clients",
        summary: "List a session's clients",
        description: "It comes from the session's log, so it covers every station and terminal.",
        parameters: &[Parameter::Id],
        body: None,
        answer: schema_of::<ClientList>,
        successes: &[(StatusCode::OK, "The clients")],
        problems: &[Code::NotFound, Code::SessionClosed],
        handler: clients::list,
    },
    Route {
        name: "revoke_client",
        method: "DELETE",
        path: "/v1/sessions/{id}/clients/{client}",
        summary: "Revoke a client",
        description: "The client is cut off, and the session refuses it for good, whichever token it holds. It need not \
                      have joined yet.",
        parameters: &[Parameter::Id, Parameter::Client],
        body: None,
        answer: schema_of::<Revocation>,
        successes: &[(StatusCode::OK, "The revocation is as durable as an acknowledged input")],
        problems: &[Code::NotFound, Code::SessionClosed],
        handler: clients::revoke,
    },
    Route {
        name: "list_apps",
        method: "GET",
        path: "/v1/apps",
        summary: "List the apps",
        description: "Sessions can be created of these, which an operator lists in the cluster's configuration.",
        parameters: &[],
        body: None,
        answer: schema_of::<AppList>,
        successes: &[(StatusCode::OK, "The apps")],
        problems: &[],
        handler: apps::list,
    },
];

fn schema_of<T: JsonSchema>(generator: &mut SchemaGenerator) -> Schema {
    generator.subschema_for::<T>()
}

pub struct Input<'a> {
    pub settings: &'a Settings,
    pub site: Option<String>,
    request: &'a Request,
    body: &'a [u8],
    /// The segments of the path that are parameters, in order.
    in_path: Vec<&'a str>,
}

pub struct Answer {
    pub status: StatusCode,
    pub body: String,
}

impl Answer {
    pub fn new(status: StatusCode, body: impl Serialize) -> Self {
        Self { status, body: serde_json::to_string(&body).expect("every answer is JSON") + "\n" }
    }
}

pub const KEY_HEADER: &str = "Idempotency-Key";
pub const LONGEST_KEY: usize = 255;

impl Input<'_> {
    pub fn id(&self) -> Result<SessionId, Problem> {
        let malformed =
            |_| Code::BadRequest.because("a session is given by its id, which has 32 hexadecimal digits");
        self.in_path[0].parse().map_err(malformed)
    }

    pub fn client(&self) -> Result<ClientId, Problem> {
        let malformed = |_| Code::BadRequest.because(format!("a client is a number from 0 to {}", u32::MAX));
        self.in_path[1].parse().map(ClientId).map_err(malformed)
    }

    pub fn idempotency_key(&self) -> Result<&str, Problem> {
        let key = self
            .request
            .header(KEY_HEADER)
            .filter(|it| it.is_ascii() && (1..=LONGEST_KEY).contains(&it.len()));
        key.ok_or_else(|| {
            Code::BadRequest.because(format!(
                "send the header `{KEY_HEADER}`, with up to {LONGEST_KEY} ASCII characters such as a UUID"
            ))
        })
    }

    pub fn body<T: DeserializeOwned>(&self) -> Result<T, Problem> {
        let json: serde_json::Map<_, _> = serde_json::from_slice(self.body)
            .map_err(|it| Code::BadRequest.because(format!("the body is not a JSON object: {it}")))?;
        serde_path_to_error::deserialize(serde_json::Value::Object(json))
            .map_err(|it| Code::BadRequest.because(it))
    }
}

pub fn dispatch(request: &Request, body: &[u8], settings: &Settings) -> Result<Answer, Problem> {
    if (request.method(), request.path()) == ("GET", DESCRIPTION_PATH) {
        return Ok(Answer::new(StatusCode::OK, description()));
    }
    let (route, in_path) = route_of(request)?;
    let mut site = None;
    for (name, value) in form_urlencoded::parse(request.query().as_bytes()) {
        if name != "site"
            || !route.parameters.contains(&Parameter::Site)
            || site.replace(value.into_owned()).is_some()
        {
            return Err(Code::BadRequest
                .because(format!("the query parameter {:?} is unknown here, or repeated", start_of(&name))));
        }
    }
    let input = Input { settings, site, request, body, in_path };
    settings.operators.with_one(|operator| {
        (route.handler)(&input, operator).map_err(|it| operator.refusal_of_build().map_or(it, Problem::from))
    })?
}

fn route_of(request: &Request) -> Result<(&'static Route, Vec<&str>), Problem> {
    let at_path =
        Vec::from_iter(ROUTES.iter().filter_map(|route| Some((route, route.parameters_in(request.path())?))));
    if at_path.is_empty() {
        return Err(Code::NotFound.because(format!("there is no such path; see {DESCRIPTION_PATH}")));
    }
    at_path.iter().find(|(route, _)| route.method == request.method()).cloned().ok_or_else(|| {
        let allowed = Vec::from_iter(at_path.iter().map(|(route, _)| route.method)).join(", ");
        let problem = Code::MethodNotAllowed.because(format!("this path takes only {allowed}"));
        Problem { allowed: Some(allowed), ..problem }
    })
}

impl Route {
    /// What `path` has in the places of the parameters, or `None` if it is another path.
    fn parameters_in<'a>(&self, path: &'a str) -> Option<Vec<&'a str>> {
        let segments = || self.path.split('/').zip(path.split('/'));
        let is_own = self.path.split('/').count() == path.split('/').count()
            && segments().all(|(own, given)| own == given || own.starts_with('{'));
        is_own.then(|| segments().filter(|(own, _)| own.starts_with('{')).map(|(_, given)| given).collect())
    }
}
