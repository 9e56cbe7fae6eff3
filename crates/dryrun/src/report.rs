//! The results of a dry run.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use statite_sky::HostId;

use crate::containment::Containment;
use crate::load::Load;
use crate::session_report::{Cause, SessionReport};

/// At a load L above 1, sessions that hold at least `LEAST_SHARE / L` of the state's bytes must never be refused.
const LEAST_SHARE: f64 = 0.7;
const LINKS_SHOWN: usize = 8;

#[derive(Clone, Debug, PartialEq, Serialize)]
pub struct Report {
    pub load: Load,
    /// If the scenario expects overload.
    pub containment: Option<Containment>,
    pub sessions: Vec<SessionReport>,
    /// Until the last input was offered.
    pub links: Vec<LinkBytes>,
    /// The same bytes, counted once however many links they crossed, as the report of a real run does.
    pub live_bytes: u64,
    pub bulk_bytes: u64,
}

/// One direction of a link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct LinkBytes {
    pub from: HostId,
    pub to: HostId,
    pub bytes_per_second: u64,
    pub live: u64,
    pub bulk: u64,
}

impl Report {
    pub fn sum(&self, figure: impl Fn(&SessionReport) -> u32) -> u32 {
        self.sessions.iter().map(figure).sum()
    }

    pub fn refusals(&self) -> u32 {
        self.sum(|it| it.refusals.len() as u32)
    }

    pub fn longest_wait_s(&self) -> f64 {
        self.sessions.iter().map(|it| it.longest_wait_s).fold(0.0, f64::max)
    }

    /// The share of the state's bytes that belongs to sessions which were never refused.
    pub fn share_never_refused(&self) -> f64 {
        let bytes = |it: &SessionReport| it.state_bytes as f64;
        let served = self.sessions.iter().filter(|it| it.refusals.is_empty());
        // An empty sum of floats is minus zero.
        served.map(bytes).sum::<f64>().abs() / self.sessions.iter().map(bytes).sum::<f64>()
    }

    /// Up to a load of 1, nobody is refused. Above it, enough of the state is served throughout.
    pub fn contains_overload(&self) -> bool {
        if let Some(containment) = &self.containment {
            return containment.misses.is_empty();
        }
        let load = self.load.highest();
        self.refusals() == 0 || (load > 1.0 && self.share_never_refused() >= LEAST_SHARE / load)
    }

    /// How many sessions were first refused for each cause. Later refusals mostly follow from the first.
    pub fn first_causes(&self) -> BTreeMap<Cause, u32> {
        let mut causes = BTreeMap::new();
        for &(_, cause) in self.sessions.iter().filter_map(|it| it.refusals.first()) {
            *causes.entry(cause).or_default() += 1;
        }
        causes
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut passed_over = BTreeMap::<&str, u32>::new();
        for (why, count) in self.sessions.iter().flat_map(|it| &it.passed_over) {
            *passed_over.entry(why).or_default() += count;
        }
        writeln!(f, "load                       {}", self.load)?;
        if let Some(Containment { overloads, misses }) = &self.containment {
            overloads.iter().try_for_each(|overload| writeln!(f, "  {overload}"))?;
            misses.iter().try_for_each(|miss| writeln!(f, "  MISSED: {miss}"))?;
        }
        writeln!(f, "sessions                   {}", self.sessions.len())?;
        writeln!(f, "handovers                  {}", self.sum(|it| it.handovers))?;
        let longest = self.sessions.iter().map(|it| it.longest_refusal_s).fold(0.0, f64::max);
        writeln!(f, "refusals                   {}, the longest for {longest:.1} s", self.refusals())?;
        for (cause, sessions) in self.first_causes() {
            writeln!(f, "  {sessions:4} sessions first because {cause}")?;
        }
        let (closed, gone) = (self.sum(|it| it.never_reopened.into()), self.sum(|it| it.out_of_reach.into()));
        writeln!(f, "refused for good           {closed}, of which {gone} are out of reach")?;
        writeln!(f, "new sessions declined      {}", self.sum(|it| (it.declined > 0).into()))?;
        let (ended, left) =
            (self.sum(|it| it.left_behind.is_some().into()), self.sum(|it| it.left_behind.unwrap_or(0)));
        writeln!(f, "sessions closed            {ended}, leaving state on {left} hosts")?;
        writeln!(f, "state never refused        {:.0}%", 100.0 * self.share_never_refused())?;
        writeln!(f, "longest wait of an input   {:.2} s", self.longest_wait_s())?;
        writeln!(f, "late successors            {}", self.sum(|it| it.late_successors))?;
        let longest = self.sessions.iter().map(|it| it.longest_catch_up_s).fold(0.0, f64::max);
        let late = self.sum(|it| it.late_catch_ups);
        writeln!(f, "late catch-ups             {late}, and the longest of all took {longest:.1} s")?;
        writeln!(f, "hosts passed over          {} {passed_over:?}", passed_over.values().sum::<u32>())?;
        writeln!(f, "handed to a hopeless host  {}", self.sum(|it| it.handed_to_hopeless))?;
        let (bases, wasted) = (self.sum(|it| it.bases), self.sum(|it| it.bases_to_slow_hosts));
        writeln!(
            f,
            "bases                      {bases}, of which {wasted} to a host that is, or was then found, too slow"
        )?;
        let abandoned = self.sessions.iter().map(|it| it.abandoned_bytes).sum::<u64>();
        writeln!(f, "bases given up, MB         {}", abandoned / 1_000_000)?;
        writeln!(
            f,
            "live and bulk MB sent      {}, {}",
            self.live_bytes / 1_000_000,
            self.bulk_bytes / 1_000_000
        )?;
        writeln!(f, "delta syncs                {}", self.sum(|it| it.delta_syncs))?;

        let mut links = self.links.clone();
        let seconds = |link: &LinkBytes| (link.live + link.bulk) as f64 / link.bytes_per_second as f64;
        links.sort_by(|a, b| seconds(b).total_cmp(&seconds(a)));
        write!(f, "\nbusiest links      live MB   bulk MB   seconds of the link")?;
        for link in links.iter().take(LINKS_SHOWN) {
            let (name, live, bulk) =
                (format!("{} to {}", link.from, link.to), link.live / 1_000_000, link.bulk / 1_000_000);
            write!(f, "\n{name:16} {live:9} {bulk:9} {:9.1}", seconds(link))?;
        }
        Ok(())
    }
}
