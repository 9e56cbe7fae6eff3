//! What an action on one session needs and yields, whether it is taken alone or among many.

use std::path::Path;

use serde_json::Value;

pub struct Context<'a> {
    /// Records of saves are kept beside it.
    pub cluster_path: &'a Path,
    /// Is given warnings before the action goes ahead.
    pub say: &'a dyn Fn(&str),
}

pub struct Outcome {
    pub json: Value,
    pub text: String,
    pub is_success: bool,
}

impl Context<'_> {
    pub fn say(&self, text: &str) {
        (self.say)(text);
    }
}

impl From<miette::Report> for Outcome {
    fn from(error: miette::Report) -> Self {
        let text = Vec::from_iter(error.chain().map(ToString::to_string)).join(": ");
        Self { json: Value::Null, text, is_success: false }
    }
}
