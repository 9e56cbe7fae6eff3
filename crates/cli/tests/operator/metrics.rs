//! What Prometheus sees. `.ci/run` sets `PROMTOOL`, so that its own linter reads the page too.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use crate::fleet::{Fleet, HOSTS, eventually, repository};
use crate::service::Service;

fn page(fleet: &Fleet, host: u32) -> String {
    fleet.metrics(host).split_once("\r\n\r\n").unwrap().1.to_owned()
}

/// Names, with their labels.
fn series(page: &str) -> BTreeSet<&str> {
    page.lines().filter(|line| !line.starts_with('#')).map(|line| line.rsplit_once(' ').unwrap().0).collect()
}

#[test]
fn every_series_exists_from_the_start_and_is_documented_and_alerts_name_no_other() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let fresh: Vec<_> = (0..HOSTS).map(|host| page(&fleet, host)).collect();
    let client = fleet.client(&fleet.create_probe("job", &service), 0);
    client.0.send("T").unwrap();
    client.ask("E");
    let [killed, ..] = fleet.crew("job");
    fleet.kill(killed);
    client.ask(".");
    for host in (0..HOSTS).filter(|&host| host != killed) {
        assert_eq!(series(&page(&fleet, host)), series(&fresh[host as usize]));
    }

    eventually("the station lists the session", || fleet.station_metrics().contains(r#"name="job""#));
    let pages = [fresh[0].clone(), fleet.station_metrics().split_once("\r\n\r\n").unwrap().1.to_owned()];
    let (fresh, read) = (&pages.concat(), |path| fs::read_to_string(repository().join(path)).unwrap());
    let names: BTreeSet<_> =
        fresh.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.split(' ').next()).collect();
    let manual = read("docs/monitoring.md");
    assert_eq!(
        Vec::from_iter(names.iter().filter(|name| !manual.contains(&format!("`{name}")))),
        [""; 0].each_ref()
    );
    let rules = read("docs/examples/alerts.yml");
    for word in rules.split([' ', '(', ')', '[', '\n']).filter(|word| word.starts_with("statite_")) {
        let (name, label) = word.trim_end_matches('}').split_once('{').unwrap_or((word, ""));
        let label = if label.contains(['!', '~']) { "" } else { label };
        let is_meant = |it: &&str| {
            it.split('{').next() == Some(name) && it.split(['{', ',', '}']).chain([""]).any(|it| it == label)
        };
        assert!(series(fresh).iter().any(is_meant), "{word}");
    }

    let Some(promtool) = &std::env::var_os("PROMTOOL") else { return };
    for page in pages {
        fs::write(fleet.path("metrics.txt"), page).unwrap();
        let input = fs::File::open(fleet.path("metrics.txt")).unwrap();
        let output = Command::new(promtool).args(["check", "metrics"]).stdin(input).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}
