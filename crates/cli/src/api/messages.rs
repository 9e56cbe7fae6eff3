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
    /// The hash that `statite deploy` printed.
    #[schemars(pattern("^[0-9a-f]{64}$"))]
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
    /// `serving`, `parked` and `waking` are healthy, and `closed` is final. The manual's page on sessions lists the others.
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
