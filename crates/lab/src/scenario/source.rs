//! From text and overrides to a checked [`Scenario`], with errors that point at the line and the key.

use std::ops::Range;
use std::path::Path;
use std::str::FromStr;
use std::sync::Arc;

use miette::{Diagnostic, NamedSource, SourceSpan};
use statite_sky::FarHandovers;
use toml::de::{DeTable, DeValue};
use toml::{Table, Value};

use super::Scenario;
use super::mistake::Mistake;

/// A scenario's text, and the name by which errors and reports call it.
#[derive(Clone, Debug)]
pub struct Source {
    pub name: String,
    pub text: String,
}

/// `key=value`, such as `load.state_mib=16` or `sessions[0].count=4`.
#[derive(Clone, Debug, PartialEq)]
pub struct Override {
    key: String,
    value: Value,
}

#[derive(Debug, thiserror::Error, Diagnostic)]
#[error("{message}")]
pub struct ScenarioError {
    message: String,
    #[source_code]
    text: Option<Arc<NamedSource<String>>>,
    #[label]
    span: Option<SourceSpan>,
}

impl ScenarioError {
    fn plain(message: String) -> Self {
        Self { message, text: None, span: None }
    }
}

impl Source {
    pub fn read(path: &Path) -> Result<Self, ScenarioError> {
        let text = statite_sky::input::read_text(path).map_err(ScenarioError::plain)?;
        Ok(Self { name: path.display().to_string(), text })
    }

    pub fn parse(&self, overrides: &[Override]) -> Result<Scenario, ScenarioError> {
        let syntax = |error: toml::de::Error| self.error(error.message().to_owned(), error.span());
        let mut root = Value::Table(self.text.parse::<Table>().map_err(syntax)?);
        for change in overrides {
            change.apply(&mut root).ok_or_else(|| {
                let key = &change.key;
                ScenarioError::plain(format!("cannot set `{key}`: the scenario has no such table or item"))
            })?;
        }
        inherit_load(&mut root);
        let chooses_far_handovers = root.get("sky").and_then(|sky| sky.get("far_handovers")).is_some();

        let explain = |mistake| self.explain(mistake, overrides);
        let mut scenario: Scenario = serde_path_to_error::deserialize(root)
            .map_err(|error| explain(Mistake::new(error.path().to_string(), error.inner().message())))?;
        // The sky's own default stays plain, since stored cluster files rely on it.
        if scenario.stations.per_site > 0 && !chooses_far_handovers {
            scenario.sky.far_handovers = FarHandovers::Forwarded;
        }
        let directory = Path::new(&self.name).parent().unwrap_or(Path::new(""));
        let embedded = scenario.sky.embed_files(directory);
        embedded.map_err(|error| explain(Mistake::new(format!("sky.{}", error.key), error.problem)))?;
        scenario.links.embed_files(directory).map_err(explain)?;
        scenario.validate().map_err(explain)?;
        if scenario.uneven.is_some() {
            scenario.draw_speeds();
            scenario.validate().map_err(explain)?;
        }
        Ok(scenario)
    }

    fn explain(&self, Mistake { key, problem }: Mistake, overrides: &[Override]) -> ScenarioError {
        if overrides.iter().any(|change| steps(&key).starts_with(&steps(&change.key))) {
            return ScenarioError::plain(format!("`{key}`, set on the command line: {problem}"));
        }
        let span = self.locate(&key, &problem);
        self.error(format!("`{key}`: {problem}"), span)
    }

    /// The position of `key` in the text, or else that of the nearest enclosing table.
    fn locate(&self, key: &str, problem: &str) -> Option<Range<usize>> {
        let root = DeValue::Table(DeTable::parse(&self.text).ok()?.into_inner());
        let (mut value, mut span) = (&root, None);
        for step in steps(key) {
            let Some(inner) = step.parse::<usize>().map_or_else(|_| value.get(step), |i| value.get(i)) else {
                break;
            };
            (value, span) = (inner.get_ref(), Some(inner.span()));
        }
        // Serde loses the path inside a fault, but its message quotes the offending key or value.
        let quoted = problem.split(['`', '"']).nth(1);
        let mut entries = value.as_table().into_iter().flatten();
        let named = entries.find(|(key, value)| {
            quoted.is_some_and(|word| {
                key.get_ref() == word || self.text[value.span()].trim_matches('"') == word
            })
        });
        named.map(|(key, value)| key.span().start..value.span().end.max(key.span().end)).or(span)
    }

    fn error(&self, message: String, span: Option<Range<usize>>) -> ScenarioError {
        let text = Some(Arc::new(NamedSource::new(&self.name, self.text.clone())));
        ScenarioError { message, text, span: span.map(SourceSpan::from) }
    }
}

fn inherit_load(root: &mut Value) {
    let load = root.get("load").and_then(Value::as_table).cloned().unwrap_or_default();
    let profiles = root.get_mut("profiles").and_then(Value::as_table_mut);
    for profile in profiles.into_iter().flatten().filter_map(|(_, profile)| profile.as_table_mut()) {
        for (key, value) in &load {
            profile.entry(key).or_insert_with(|| value.clone());
        }
    }
}

fn steps(key: &str) -> Vec<&str> {
    key.split(['.', '[', ']']).filter(|step| !step.is_empty()).collect()
}

impl Override {
    pub fn new(key: &str, value: impl Into<Value>) -> Self {
        Self { key: key.to_owned(), value: value.into() }
    }

    fn apply(&self, root: &mut Value) -> Option<()> {
        let mut place = root;
        for step in steps(&self.key) {
            place = match place {
                Value::Table(table) => table.entry(step).or_insert_with(|| Table::new().into()),
                Value::Array(items) => items.get_mut(step.parse::<usize>().ok()?)?,
                _ => return None,
            };
        }
        *place = self.value.clone();
        Some(())
    }
}

impl FromStr for Override {
    type Err = String;

    /// A value that is not TOML is taken as a string, so that `duration=30s` needs no quotes.
    fn from_str(text: &str) -> Result<Self, String> {
        let (key, value) = text
            .split_once('=')
            .filter(|(key, _)| !steps(key).is_empty())
            .ok_or("expected KEY=VALUE, such as load.state_mib=16")?;
        let value = value.trim();
        Ok(Self::new(key.trim(), value.parse::<Value>().unwrap_or_else(|_| value.into())))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAD: &str = "[sky]\nsites = ['north']\ntrain = {}\n[[sessions]]\ncount = 20\n";

    fn parse(rest: &str, overrides: &[&str]) -> Result<Scenario, ScenarioError> {
        let overrides: Vec<Override> = overrides.iter().map(|text| text.parse().unwrap()).collect();
        Source { name: "test.toml".into(), text: format!("{HEAD}{rest}") }.parse(&overrides)
    }

    #[test]
    fn an_error_points_at_its_line() {
        for (rest, line) in [
            ("[load]\nwrites = 2\nstate_mb = 4", "state_mb = 4"),
            ("[load]\nhot_share = 1.5", "hot_share = 1.5"),
            ("[load]\nstate_mib = 'big'", "state_mib = 'big'"),
            ("site = 'south'", "site = 'south'"),
            ("mix = { video = 0.1 }", "mix = { video = 0.1 }"),
            ("[[sky.classes]]\nspeed = -1.0", "speed = -1.0"),
            ("[[faults]]\nkind = \"kil\"", "kind = \"kil\""),
            ("[[faults]]\nkind = 'freeze'\ndisk = 'emptied'", "disk = 'emptied'"),
            ("[[faults]]\nkind = 'kill'\ntarget = 99", "target = 99"),
            ("[[faults]]\nkind = 'kill'\nat = 'soon'", "at = 'soon'"),
            ("[[faults]]\nkind = 'kill'\ncell = 1", "cell = 1"),
            ("[hosts]\ncells = 0", "cells = 0"),
            ("[links]\nmtu = = 3", "mtu = = 3"),
        ] {
            let error = parse(rest, &[]).unwrap_err();
            let text = format!("{HEAD}{rest}");
            let number = text[..error.span.expect(rest).offset()].matches('\n').count();
            assert_eq!(text.lines().nth(number), Some(line), "{error}");
        }
    }

    #[test]
    fn profiles_inherit_from_an_overridden_load_and_get_their_share() {
        let rest = "mix = { video = 0.1 }\n[profiles.video]\nvideo_rate = 2000";
        let scenario = parse(rest, &["load.state_mib=16", "sessions[0].count=30", "duration=90s"]).unwrap();
        let plans = scenario.session_plans(&scenario.sky.build().unwrap());
        assert_eq!(scenario.duration.as_secs(), 90);
        assert_eq!(plans.len(), 30);
        assert!(plans.iter().all(|plan| plan.load.state_mib == 16));
        assert_eq!(plans.iter().filter(|plan| plan.load.video_rate == 2000.0).count(), 3);
    }

    #[test]
    fn a_wrong_override_is_blamed_on_the_command_line() {
        let error = parse("", &["load.stat=1"]).unwrap_err().to_string();
        assert!(error.contains("`load.stat`, set on the command line"), "{error}");
        assert!(parse("", &["sessions[3].count=1"]).is_err());
    }
}
