//! How hosts differ. Placement never reads this: it uses measured speeds.

use std::collections::BTreeMap;

use crate::config::{Engine, HostClass, WrittenPass};
use crate::error::{ConfigError, within};
use crate::ids::HostId;

/// What one host is like.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct HostTraits {
    pub speed: f64,
    pub engine: Engine,
}

/// The traits of every host, stored as a pattern and its exceptions.
#[derive(Debug)]
pub(crate) struct HostTable {
    dealt: Vec<HostTraits>,
    listed: BTreeMap<HostId, HostTraits>,
}

impl HostTable {
    pub fn new(host_count: u32, classes: &[HostClass], passes: &[WrittenPass]) -> Result<Self, ConfigError> {
        const SPEEDS: std::ops::RangeInclusive<f64> = 0.001..=100.0;
        let mut host_table = Self { dealt: Vec::new(), listed: BTreeMap::new() };
        for (i, class) in classes.iter().enumerate() {
            let speed = within(format!("classes[{i}].speed"), class.speed, SPEEDS)?;
            let traits = HostTraits { speed, engine: class.engine };
            if class.hosts.is_empty() {
                host_table.dealt.push(traits);
            }
            for &host in &class.hosts {
                within(format!("classes[{i}].hosts"), host, 0..=host_count - 1)?;
                host_table.listed.insert(HostId(host), traits);
            }
        }
        if host_table.dealt.is_empty() {
            host_table.dealt.push(HostTraits { speed: 1.0, engine: Engine::default() });
        }

        let mut written = BTreeMap::new();
        for (i, pass) in
            passes.iter().enumerate().filter(|(_, pass)| pass.speed.is_some() || pass.engine.is_some())
        {
            let host = HostId(pass.host);
            let inherited = host_table.traits(host);
            let speed = within(format!("passes[{i}].speed"), pass.speed.unwrap_or(inherited.speed), SPEEDS)?;
            let traits = HostTraits { speed, engine: pass.engine.unwrap_or(inherited.engine) };
            if written.insert(host, traits).is_some_and(|earlier| earlier != traits) {
                let problem = format!("an earlier pass gives {host} another speed or engine; give them once");
                return Err(ConfigError::new(format!("passes[{i}]"), problem));
            }
            host_table.listed.insert(host, traits);
        }
        Ok(host_table)
    }

    pub fn traits(&self, host: HostId) -> HostTraits {
        self.listed.get(&host).copied().unwrap_or(self.dealt[host.0 as usize % self.dealt.len()])
    }
}
