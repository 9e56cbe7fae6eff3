//! Placement on several shells, over the forty wind farms: `cargo run --release -p statite-sky --example shells`.
//! With `--spread-planes` after a `--` it sets that key, and with `--prepared` or `--forwarded` it sets `far_handovers`.

use std::time::{Duration, Instant};

use statite_sky::forecast::{Demand, Resources, SessionDemand};
use statite_sky::{ConfigError, FarHandovers, Shell, SiteList, SkyConfig};

/// Name, planes, hosts in each, altitude, inclination, arc of nodes, least elevation.
const SHELLS: [(&str, u32, u32, f64, f64, f64, f64); 5] = [
    ("reference", 32, 50, 550.0, 53.0, 360.0, 29.0),
    ("72 x 22, 550 km, 53°", 72, 22, 550.0, 53.0, 360.0, 25.0),
    ("34 x 34, 630 km, 51.9°", 34, 34, 630.0, 51.9, 360.0, 30.0),
    ("36 x 20, 570 km, 70°", 36, 20, 570.0, 70.0, 360.0, 25.0),
    ("12 x 49, 1200 km, 87.9°", 12, 49, 1200.0, 87.9, 180.0, 30.0),
];
const SESSIONS_PER_SITE: u64 = 4;

fn main() -> Result<(), ConfigError> {
    println!(
        "| Shell | Hops | Under 8 ms | p50 | p95 | Pause p95 | Stay p50 | Served | Standby / offered | Bases per hop | 2 / 3 in a plane | Most copies | Through a site | Ground bytes | Took |"
    );
    println!("|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|");
    let given = |flag| std::env::args().any(|argument| argument == flag);
    let far_handovers = match () {
        () if given("--forwarded") => FarHandovers::Forwarded,
        () if given("--prepared") => FarHandovers::Prepared,
        () => FarHandovers::Plain,
    };
    for (name, planes, sats, altitude_km, inclination, arc_of_ascending_nodes, min_elevation) in SHELLS {
        let shell = Shell {
            planes,
            sats,
            altitude_km,
            inclination,
            arc_of_ascending_nodes,
            eccentricity: 0.0,
            min_elevation,
            phasing: 1,
            bandwidth_kbits: None,
            first_host: None,
        };
        let config = SkyConfig {
            spread_planes: given("--spread-planes"),
            far_handovers,
            shells: vec![shell],
            site_list: Some(SiteList::WindFarms),
            ..SkyConfig::default()
        };
        let sky = config.build()?;
        let session = |(site, salt)| SessionDemand {
            site,
            salt,
            cell: <_>::default(),
            copy: Resources::default(),
            base_mib: 256.0,
            log_mbit: 8.0,
        };
        let sites = sky.sites().flat_map(|site| (0..SESSIONS_PER_SITE).map(move |_| site));
        let sessions = sites.zip(0..).map(session).collect();

        let began = Instant::now();
        let forecast = sky.forecast(&Demand {
            sessions,
            duration: Duration::from_secs(3600),
            admission: None,
            drains: Vec::new(),
        });
        let hops = forecast.hops_ms(None);
        let figure = |value: Option<f64>| value.unwrap_or(f64::NAN);
        println!(
            "| {name} | {} | {:.1}% | {:.1} ms | {:.1} ms | {:.1} ms | {:.0} s | {:.2}% | {:.2}% / {:.2}% | {:.2} | {:.0}% / {:.1}% | {} | {} | +{:.1}% | {:.1} s |",
            hops.values().len(),
            100.0 * figure(hops.share_under(8.0)),
            figure(hops.quantile(0.5)),
            figure(hops.quantile(0.95)),
            figure(forecast.pauses_ms().quantile(0.95)),
            figure(forecast.stays_s().quantile(0.5)),
            100.0 * forecast.share(|site| site.served_s),
            100.0 * forecast.share(|site| site.standby_s),
            100.0 * forecast.share(|site| site.standby_offered_s),
            forecast.bases as f64 / hops.values().len() as f64,
            100.0 * forecast.share(|site| site.plane_s[1]),
            100.0 * forecast.share(|site| site.plane_s[2]),
            forecast.hosts.first().map_or(0, |host| host.copies),
            forecast.ground.map_or(0, |ground| ground.handovers),
            forecast.ground.map_or(0.0, |ground| 100.0 * ground.growth),
            began.elapsed().as_secs_f64(),
        );
    }
    Ok(())
}
