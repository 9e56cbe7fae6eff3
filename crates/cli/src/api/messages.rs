//! The bodies of requests and answers. Their comments become the text of the OpenAPI description.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use statite_protocol::SiteName;

pub const LONGEST_ARGS: usize = 64 << 10;
const DAY_S: u32 = 86_400;
pub const LONGEST_TOKEN_S: u32 = 30 * DAY_S;

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewSession {
    /// Up to 1,024 bytes, and not of the form of an id. No two open sessions have the same.
    #[schemars(length(min = 1, max = 1024))]
    pub name: String,
    /// One of the cluster's sites.
    pub site: String,
    /// One of the names in the cluster's `apps`.
    pub app: String,
    /// Given to the app's first turn. Up to 64 KiB.
    #[serde(default)]
    #[schemars(length(max = LONGEST_ARGS))]
    pub args: String,
}

#[derive(Serialize, JsonSchema)]
pub struct Session {
    /// 32 hexadecimal digits. No other session will ever have it.
    pub id: String,
    pub name: String,
    #[schemars(with = "String")]
    pub site: SiteName,
    /// `serving` is healthy, and `closed` is final. The manual's page on sessions lists the others.
    pub state: String,
    /// What it waits for, in words for people.
    pub waits_for: Option<String>,
    /// The hash of the version that it runs. Null if no host that answers holds the session.
    pub app: Option<String>,
}

#[derive(Serialize, JsonSchema)]
pub struct SessionList {
    /// In order of name.
    pub sessions: Vec<Session>,
}

#[derive(Serialize, JsonSchema)]
pub struct Close {
    pub id: String,
    /// `closed`, `closing`, or `unsaved` if it waits for an operator.
    pub state: String,
    /// What `statite session close` would print. It names any client that may lack outputs, and any call left open.
    pub message: String,
}

#[derive(Serialize, JsonSchema)]
pub struct App {
    pub name: String,
    /// The hash of the version that new sessions get.
    pub version: String,
}

#[derive(Serialize, JsonSchema)]
pub struct AppList {
    /// In order of name.
    pub apps: Vec<App>,
}

#[derive(Serialize, JsonSchema)]
pub struct Client {
    pub client: u32,
    pub state: ClientState,
    /// The number of its last input that the session has saved.
    pub saved_through: u64,
}

/// A client is `away` after 2 s of silence. One that has `expired` or `fell_behind` can join afresh.
#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
pub enum ClientState {
    Connected,
    Away,
    Expired,
    FellBehind,
    Revoked,
}

#[derive(Serialize, JsonSchema)]
pub struct ClientList {
    /// Every client that has joined or been revoked, in order of number.
    pub clients: Vec<Client>,
}

#[derive(Serialize, JsonSchema)]
pub struct Revocation {
    pub id: String,
    pub client: u32,
}

#[derive(Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct NewToken {
    /// The client's number. Each headset of a session needs its own.
    pub client: u32,
    /// The seconds after which the token expires.
    #[serde(default = "a_day")]
    #[schemars(range(min = 1, max = LONGEST_TOKEN_S))]
    pub expires_in_s: u32,
}

#[derive(Serialize, JsonSchema)]
pub struct Token {
    /// A secret, with which a headset opens the session.
    pub token: String,
    /// Earlier than was asked for, if the server's own credential expires first.
    #[schemars(extend("format" = "date-time"))]
    pub expires_at: String,
}

fn a_day() -> u32 {
    DAY_S
}
