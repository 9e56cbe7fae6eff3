//! What differs between two cluster files, key by key.

use std::collections::BTreeSet;

use statite_cluster::ClusterFile;
use toml::Value;

/// A longer string, such as a catalogue of element sets, is shown as a line count and a hash.
const LONGEST_SHOWN: usize = 200;

/// Lines that begin with `+` or `-`. Versions, endorsements and local settings are left out.
pub fn differences(old: &ClusterFile, new: &ClusterFile) -> Vec<String> {
    let value = |file: &ClusterFile| {
        let text = ClusterFile { version: 0, endorsements: Vec::new(), ..file.clone() }.shared_text();
        Value::Table(text.parse().expect("it was printed just now"))
    };
    let mut lines = Vec::new();
    compare("", Some(&value(old)), Some(&value(new)), &mut lines);
    lines
}

fn compare(key: &str, old: Option<&Value>, new: Option<&Value>, lines: &mut Vec<String>) {
    match (old, new) {
        _ if old == new => {}
        (Some(Value::Table(old)), Some(Value::Table(new))) => {
            for name in old.keys().chain(new.keys()).collect::<BTreeSet<_>>() {
                compare(format!("{key}.{name}").trim_start_matches('.'), old.get(name), new.get(name), lines);
            }
        }
        (Some(Value::Array(old)), Some(Value::Array(new))) => {
            let [old, new] = [old, new].map(|items| items.iter().map(show).collect::<BTreeSet<_>>());
            lines.extend(old.difference(&new).map(|item| format!("- {key}: {item}")));
            lines.extend(new.difference(&old).map(|item| format!("+ {key}: {item}")));
            lines.extend((old == new).then(|| format!("+ {key}: the same items, arranged differently")));
        }
        _ => {
            lines.extend(old.map(|value| format!("- {key} = {}", show(value))));
            lines.extend(new.map(|value| format!("+ {key} = {}", show(value))));
        }
    }
}

fn show(value: &Value) -> String {
    match value.as_str().filter(|text| text.len() > LONGEST_SHOWN) {
        Some(text) => format!(
            "{} lines, with hash {}",
            text.lines().count(),
            &blake3::hash(text.as_bytes()).to_hex()[..8]
        ),
        None => value.to_string(),
    }
}
