//! The OpenAPI description.

use std::collections::BTreeMap;

use schemars::SchemaGenerator;
use schemars::generate::SchemaSettings;
use serde_json::{Value, json};

use super::LONGEST_BODY;
use super::problem::{Code, Problem};
use super::routes::{KEY_HEADER, LONGEST_KEY, Parameter, ROUTES, Route};

const COMMON_PROBLEMS: [Code; 4] = [Code::BadRequest, Code::Unauthorized, Code::Busy, Code::Unavailable];

pub fn description() -> Value {
    let settings =
        SchemaSettings::draft2020_12().with(|it| it.definitions_path = "/components/schemas".into());
    let (mut requests, mut answers) =
        (settings.clone().into_generator(), settings.for_serialize().into_generator());
    let mut paths = json!({});
    for route in &ROUTES {
        paths[route.path][route.method.to_lowercase()] = operation(route, &mut requests, &mut answers);
    }
    let mut schemas = requests.take_definitions(true);
    schemas.extend(answers.take_definitions(true));
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Statite", "version": "1",
            "description": "Creates and closes sessions, and lets their clients in or revokes them. Every request may be repeated.",
        },
        "servers": [{ "url": "http://127.0.0.1:7500" }],
        "security": [{ "secret": [] }],
        "paths": paths,
        "components": { "schemas": schemas, "securitySchemes": { "secret": { "type": "http", "scheme": "bearer" } } },
    })
}

fn operation(route: &Route, requests: &mut SchemaGenerator, answers: &mut SchemaGenerator) -> Value {
    let content = |schema| json!({ "application/json": { "schema": schema } });
    let mut operation = json!({
        "operationId": route.name, "tags": ["sessions"], "summary": route.summary, "description": route.description,
        "parameters": Vec::from_iter(route.parameters.iter().map(parameter)),
    });
    for (status, meaning) in route.successes {
        operation["responses"][status.as_str()] =
            json!({ "description": meaning, "content": content((route.answer)(answers)) });
    }
    let mut meanings = BTreeMap::<_, Vec<_>>::new();
    for code in COMMON_PROBLEMS.iter().chain(route.problems) {
        meanings.entry(code.status()).or_default().push(format!("{}: {}.", json!(code), code.meaning()));
    }
    for (status, meanings) in meanings {
        operation["responses"][status.as_str()] = json!({ "description": meanings.join(" "), "content": content(answers.subschema_for::<Problem>()) });
    }
    if let Some(body) = route.body {
        operation["requestBody"] = json!({ "required": true, "content": content(body(requests)) });
        operation["responses"]["413"] =
            json!({ "description": format!("The body is over {} KiB", LONGEST_BODY >> 10) });
    }
    operation
}

fn parameter(parameter: &Parameter) -> Value {
    match parameter {
        Parameter::Id => json!({
            "name": "id", "in": "path", "required": true, "schema": { "type": "string", "pattern": "^[0-9a-f]{32}$" },
            "description": "A name will not do, since a late repeat could then reach a newer session of that name",
        }),
        Parameter::Client => json!({
            "name": "client", "in": "path", "required": true,
            "schema": { "type": "integer", "minimum": 0, "maximum": u32::MAX }, "description": "The client's number",
        }),
        Parameter::Site => json!({
            "name": "site", "in": "query", "schema": { "type": "string" }, "description": "Only this site's sessions",
        }),
        Parameter::IdempotencyKey => json!({
            "name": KEY_HEADER, "in": "header", "required": true,
            "schema": { "type": "string", "minLength": 1, "maxLength": LONGEST_KEY },
            "description": "New for each session that you mean to create, and the same in each repeat. A UUID will do",
        }),
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_copy_in_the_manual_is_current() {
        let copy: serde_json::Value =
            serde_json::from_str(include_str!("../../../../docs/openapi.json")).unwrap();
        assert!(copy == super::description(), "run `statite api openapi > docs/openapi.json`");
    }
}
