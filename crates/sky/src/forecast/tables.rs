//! A forecast as CSV files and as a summary for the terminal. Times are real seconds.

use std::fmt::{self, Write};

use super::{Forecast, Resources};
use crate::ids::SiteId;
use crate::sky::Sky;

/// How many of the busiest hosts and links the summary names.
const BUSIEST: usize = 5;

impl Forecast {
    /// Each file's name and contents.
    pub fn csv_files(&self, sky: &Sky) -> Vec<(&'static str, String)> {
        let name = |site: SiteId| quoted(sky.site_name(site).unwrap_or_default());
        let ms = |delay: std::time::Duration| format!("{:.3}", delay.as_secs_f64() * 1e3);
        let stays = self.stays.iter().map(|stay| {
            let (from, until) = (stay.from.as_secs_f64(), stay.until.as_secs_f64());
            let hop = stay.hop.map_or(",,,".to_owned(), |hop| {
                format!(
                    "{},{},{},{}",
                    hop.to.0,
                    ms(hop.delay),
                    hop.links,
                    hop.pause.map(ms).unwrap_or_default()
                )
            });
            format!("{},{},{},{from:.3},{until:.3},{hop}", stay.session, name(stay.site), stay.host.0)
        });
        let sites = self.sites.iter().map(|site| {
            let hops = self.hops_ms(Some(site.site));
            let figure = |value: Option<f64>| value.map(|value| format!("{value:.4}")).unwrap_or_default();
            let share = |seconds: f64| Some(seconds / site.session_s);
            let figures = [
                hops.quantile(0.5),
                hops.quantile(0.95),
                hops.share_under(8.0),
                share(site.served_s),
                share(site.standby_s),
                share(site.standby_offered_s),
            ];
            format!(
                "{},{},{},{}",
                name(site.site),
                site.sessions,
                hops.values().len(),
                figures.map(figure).join(",")
            )
        });
        let gaps = self.sites.iter().flat_map(|site| {
            let gaps = site.gaps.iter().map(|(from, until)| (from.as_secs_f64(), until.as_secs_f64()));
            gaps.map(|(from, until)| format!("{},{from:.3},{until:.3}", name(site.site)))
        });
        let hosts = self.hosts.iter().map(|peak| {
            let Resources { cores, memory_mib, disk_mib, .. } = peak.needs;
            let (host, plane, at) =
                (peak.host.0, sky.plane(peak.host).unwrap_or_default(), peak.at.as_secs_f64());
            format!(
                "{host},{plane},{},{},{cores:.2},{memory_mib:.0},{disk_mib:.0},{at:.1}",
                peak.copies, peak.sources
            )
        });
        let links = self.links.iter().map(|link| {
            let (from, to, full_s) = (link.from.0, link.to.0, link.full_s);
            format!(
                "{from},{to},{:.0},{:.1},{:.1},{full_s:.1}",
                link.capacity_mbit, link.live_mbit, link.total_mbit
            )
        });
        vec![
            (
                "stays.csv",
                csv("session,site,host,from_s,until_s,next_host,hop_ms,hop_links,least_pause_ms", stays),
            ),
            (
                "sites.csv",
                csv(
                    "site,sessions,hops,hop_p50_ms,hop_p95_ms,hops_under_8_ms,served,standby,standby_offered",
                    sites,
                ),
            ),
            ("gaps.csv", csv("site,from_s,until_s", gaps)),
            ("hosts.csv", csv("host,plane,copies,sources,cores,memory_mib,disk_mib,at_s", hosts)),
            ("links.csv", csv("from,to,capacity_mbit,live_mbit,total_mbit,full_s", links)),
        ]
    }

    fn write_moves(&self, out: &mut impl Write) -> fmt::Result {
        let (hops, stays) = (self.hops_ms(None), self.stays_s());
        if let [Some(least), Some(median), Some(most)] = [0.0, 0.5, 1.0].map(|q| stays.quantile(q)) {
            writeln!(out, "Stays    {median:.1} s at the median, from {least:.1} to {most:.1} s")?;
        }
        if let [Some(p50), Some(p95), Some(max)] = [0.5, 0.95, 1.0].map(|q| hops.quantile(q)) {
            let (count, near) = (hops.values().len(), 100.0 * hops.share_under(8.0).unwrap_or_default());
            writeln!(
                out,
                "Hops     {count}: p50 {p50:.1} ms, p95 {p95:.1} ms, max {max:.1} ms; {near:.1}% under 8 ms"
            )?;
            let per_hop = self.bases as f64 / count as f64;
            writeln!(
                out,
                "Bases    {}, or {per_hop:.2} per hop; hosts decline {} times",
                self.bases, self.declined
            )?;
        }
        let [one, two, three] = [0, 1, 2].map(|i| 100.0 * self.share(|site| site.plane_s[i]));
        writeln!(
            out,
            "Crews    in three planes for {one:.1}% of the time, in two for {two:.1}%, in one for {three:.1}%"
        )
    }

    fn write_load(&self, out: &mut impl Write) -> fmt::Result {
        writeln!(out, "\nBusiest of the {} hosts that hold a copy", self.hosts.len())?;
        for peak in self.hosts.iter().take(BUSIEST) {
            let (host, at) = (peak.host.to_string(), peak.at.as_secs_f64());
            writeln!(
                out,
                "  {host:<14} {:>4} copies at {at:>5.0} s, up to {:>3} sources: {}",
                peak.copies, peak.sources, peak.needs
            )?;
        }
        writeln!(out, "  A host needs   {}", self.host_needs())?;
        writeln!(out, "  All at once    {}", self.fleet_peak)?;
        writeln!(out, "\nBusiest links")?;
        for link in self.links.iter().take(BUSIEST) {
            let (ends, full_s) = (format!("{} > {}", link.from, link.to), link.full_s);
            let (total, capacity, live) = (link.total_mbit, link.capacity_mbit, link.live_mbit);
            writeln!(
                out,
                "  {ends:<14} {total:>5.0} of {capacity:.0} Mbit/s, logs alone {live:>4.0}; full for {full_s:.0} s"
            )?;
        }
        Ok(())
    }
}

impl fmt::Display for Forecast {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_moves(f)?;
        self.write_load(f)?;
        writeln!(f, "\nCan the promises be met?")?;
        self.verdicts()
            .iter()
            .try_for_each(|verdict| writeln!(f, "  {}", verdict.to_string().replace('\n', "\n  ")))
    }
}

impl fmt::Display for Resources {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (memory, disk) = (self.memory_mib / 1024.0, self.disk_mib / 1024.0);
        write!(f, "{:.1} cores, {memory:.1} GiB of memory, {disk:.1} GiB of disk", self.cores)
    }
}

fn csv(header: &str, rows: impl Iterator<Item = String>) -> String {
    rows.fold(format!("{header}\n"), |file, row| file + &row + "\n")
}

fn quoted(field: &str) -> String {
    if field.contains([',', '"', '\n', '\r']) {
        format!("\"{}\"", field.replace('"', "\"\""))
    } else {
        field.to_owned()
    }
}
