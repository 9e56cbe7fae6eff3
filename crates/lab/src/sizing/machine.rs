//! One of the machines that a run could have.

use std::str::FromStr;

use serde::Serialize;

use super::Use;

/// The share of a machine's cores that is safe to use. Threads wait for a core well before all are busy.
pub(super) const USABLE_CORES: f64 = 0.7;
/// The share of memory and disk that is safe to use. A forecast describes one likely run, without faults.
const USABLE_SPACE: f64 = 0.85;
/// The share of a pair's bandwidth that logs may use. Bases get the rest.
const USABLE_NETWORK: f64 = 0.5;

#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Machine {
    pub cores: f64,
    pub memory_gib: f64,
    /// `None` if logs are on the same disk as bases.
    pub log_disk_gib: Option<f64>,
    pub disk_gib: f64,
    /// What one machine can send to one other.
    pub pair_mbit: f64,
}

impl Machine {
    /// The most heavily used resource, and the share of its usable amount that `used` takes.
    pub(super) fn strain(&self, used: &Use) -> (&'static str, f64) {
        let space = |mib: f64, gib: f64| mib / (gib * 1024.0 * USABLE_SPACE);
        let beside_bases = if self.log_disk_gib.is_some() { 0.0 } else { used.log_mib };
        [
            ("memory", space(used.memory_mib, self.memory_gib)),
            ("log disk", space(used.log_mib, self.log_disk_gib.unwrap_or(f64::INFINITY))),
            ("disk", space(used.base_mib + beside_bases, self.disk_gib)),
        ]
        .into_iter()
        .fold(("cores", used.cores() / (self.cores * USABLE_CORES)), |a, b| if b.1 > a.1 { b } else { a })
    }

    /// This machine without the cores that polling threads take.
    pub(super) fn less_cores(&self, taken: f64) -> Self {
        Self { cores: self.cores - taken, ..*self }
    }

    pub(super) fn holds(&self, used: &Use) -> bool {
        self.strain(used).1 <= 1.0
    }

    pub(super) fn carries(&self, live_mbit: f64) -> bool {
        live_mbit <= self.pair_mbit * USABLE_NETWORK
    }
}

/// Such as `cores=8,memory_gib=32,log_disk_gib=8,disk_gib=24,pair_mbit=1000`. All but `cores` may be
/// left out, and are then no limit.
impl FromStr for Machine {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let any = f64::INFINITY;
        let mut machine =
            Self { cores: any, memory_gib: any, log_disk_gib: None, disk_gib: any, pair_mbit: any };
        for part in text.split(',') {
            let (key, value) = part.split_once('=').unwrap_or((part, ""));
            let value = value.parse().ok().filter(|&value: &f64| value > 0.0);
            *match key {
                "cores" => &mut machine.cores,
                "memory_gib" => &mut machine.memory_gib,
                "log_disk_gib" => machine.log_disk_gib.insert(any),
                "disk_gib" => &mut machine.disk_gib,
                "pair_mbit" => &mut machine.pair_mbit,
                _ => {
                    return Err(format!(
                        "`{key}` is none of cores, memory_gib, log_disk_gib, disk_gib and pair_mbit"
                    ));
                }
            } = value.ok_or_else(|| format!("give `{key}` a number above zero, as in {key}=8"))?;
        }
        if machine.cores.is_finite() {
            Ok(machine)
        } else {
            Err("say how many cores it has, as in cores=8".into())
        }
    }
}
