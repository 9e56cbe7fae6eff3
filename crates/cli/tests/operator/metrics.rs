//! What Prometheus sees. `.ci/run` sets `PROMTOOL`, so that its own linter reads the page too.

use std::collections::BTreeSet;
use std::fs;
use std::process::Command;

use crate::fleet::{Fleet, HOSTS, repository};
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

    let (fresh, read) = (&fresh[0], |path| fs::read_to_string(repository().join(path)).unwrap());
    let names: BTreeSet<_> =
        fresh.lines().filter_map(|it| it.strip_prefix("# TYPE ")?.split(' ').next()).collect();
    let manual = read("docs/monitoring.md");
    assert_eq!(
        Vec::from_iter(names.iter().filter(|name| !manual.contains(&format!("`{name}")))),
        [""; 0].each_ref()
    );
    let rules = read("docs/examples/alerts.yml");
    for word in rules.split([' ', '(', ')', '[', '\n']).filter(|word| word.starts_with("statite_")) {
        let is_exact = word.contains('{') && !word.contains(['!', '~']);
        assert!(
            if is_exact {
                series(fresh).contains(word)
            } else {
                names.contains(word.split('{').next().unwrap())
            },
            "{word}"
        );
    }

    if let Some(promtool) = std::env::var_os("PROMTOOL") {
        fs::write(fleet.path("metrics.txt"), fresh).unwrap();
        let input = fs::File::open(fleet.path("metrics.txt")).unwrap();
        let output = Command::new(promtool).args(["check", "metrics"]).stdin(input).output().unwrap();
        assert!(output.status.success(), "{output:?}");
    }
}
