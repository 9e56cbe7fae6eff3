//! Compares a dry run with a real run of the same scenario, link by link.

use std::collections::BTreeMap;
use std::path::Path;
use std::{fmt, fs};

use serde::Deserialize;
use statite_emulator::LinkId;
use statite_lab::report::Evidence;
use statite_protocol::SessionId;
use statite_sky::HostId;

use crate::report::Report;
use crate::setup::{Error, Setup};

/// How far a link's bytes may be from the real ones.
const TOLERANCE: f64 = 0.15;
/// A link with less than this share of the busiest one's bytes is counted, and not listed or judged.
const NEGLIGIBLE: f64 = 0.02;

/// What `statite run` left in its directory.
pub struct RealRun {
    evidence: Evidence,
    created: Vec<Created>,
}

#[derive(Deserialize)]
struct Created {
    session: usize,
    id: SessionId,
}

/// By the two ends of a link, the real and the dry run's bytes in both directions together.
pub struct Comparison(BTreeMap<[HostId; 2], [u64; 2]>);

impl RealRun {
    pub fn read(directory: &Path) -> Result<Self, Error> {
        let failed = |file, why: String| Error::RealRun(directory.join(file), why);
        let read =
            |file| fs::read_to_string(directory.join(file)).map_err(|why| failed(file, why.to_string()));
        let evidence = serde_json::from_str(&read(Evidence::FILE)?)
            .map_err(|why| failed(Evidence::FILE, why.to_string()))?;
        let events = read("events.jsonl")?;
        let created =
            events.lines().filter(|line| line.contains(r#""event":"created""#)).map(serde_json::from_str);
        let created =
            created.collect::<Result<_, _>>().map_err(|why| failed("events.jsonl", why.to_string()))?;
        Ok(Self { evidence, created })
    }

    /// A session chooses between equally good hosts by its identity, which is random in a real run. So two runs
    /// use different links, unless one takes the other's identities for those choices.
    pub fn guide(&self, setup: &mut Setup) {
        for &Created { session, id } in &self.created {
            let salt = u128::from_le_bytes(id.0) as u64;
            setup.sessions.get_mut(session).into_iter().for_each(|session| session.salt = Some(salt));
        }
    }

    pub fn compare(&self, report: &Report) -> Comparison {
        let mut links = BTreeMap::<_, [u64; 2]>::new();
        let mut add = |a: HostId, b: HostId, side: usize, bytes| {
            links.entry([a.min(b), a.max(b)]).or_default()[side] += bytes
        };
        for record in &self.evidence.links.links {
            if let LinkId::Laser(from, to) = record.link {
                add(from, to, 0, record.carried.total());
            }
        }
        report.links.iter().for_each(|link| add(link.from, link.to, 1, link.live + link.bulk));
        Comparison(links)
    }
}

impl fmt::Display for Comparison {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let least = self.0.values().flatten().max().map_or(0.0, |&most| most as f64 * NEGLIGIBLE);
        writeln!(f, "both directions    real MB    dry MB")?;
        let mut row = |name: &str, [real, dry]: [u64; 2]| {
            let error = dry as f64 / real as f64 - 1.0;
            writeln!(f, "{name:16} {:9} {:9} {:+8.1}%", real / 1_000_000, dry / 1_000_000, 100.0 * error)?;
            Ok(error.abs() <= TOLERANCE)
        };
        let (mut listed, mut agree) = (0, 0);
        for ([a, b], &bytes) in self.0.iter().filter(|(_, bytes)| bytes.iter().any(|&it| it as f64 >= least))
        {
            (listed, agree) = (listed + 1, agree + u32::from(row(&format!("{a} and {b}"), bytes)?));
        }
        row("all links", [0, 1].map(|side| self.0.values().map(|bytes| bytes[side]).sum()))?;
        write!(f, "{agree} of {listed} links agree within {:.0}%", 100.0 * TOLERANCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_link_that_only_one_run_used_disagrees_unless_it_is_negligible() {
        let links = [[1000, 1140], [1000, 840], [0, 500], [500, 0], [10, 0]];
        let comparison = Comparison((1..).map(|host| [HostId(0), HostId(host)]).zip(links).collect());
        assert!(comparison.to_string().ends_with("1 of 4 links agree within 15%"), "{comparison}");
    }
}
