//! What `statite keys new` writes for real satellites.

use std::fs;
use std::process::Command;
use std::time::{Duration, SystemTime};

use statite_client::Cluster;
use statite_sky::{HostId, SiteId};

/// Two objects of May 2018, and an older one that is high enough to be propagated until then.
const CATALOGUE: &str = concat!(
    include_str!("../../sky/tests/sky/skyfield/2018.tle"),
    "1 00005U 58002B   00179.78495062  .00000023  00000-0  28098-4 0  4753\n",
    "2 00005  34.2682 348.7242 1859667 331.7664  19.3264 10.82419157413667\n",
);

#[test]
fn a_cluster_of_real_satellites_sees_them_when_they_really_pass() {
    let directory = tempfile::tempdir().unwrap();
    let write = |name, text: &str| fs::write(directory.path().join(name), text).unwrap();
    write("real.tle", CATALOGUE);
    write(
        "sky.toml",
        "[sky]\nplaces = [{ name = 'north-sea', latitude = 53.9, longitude = 1.8 }]
         elements = { file = 'real.tle', min_elevation = 25 }",
    );
    let mut command = Command::new(env!("CARGO_BIN_EXE_statite"));
    command.args(["keys", "new", "--hosts", "10.0.0.1:1,10.0.0.2:1,10.0.0.3:1"]).arg(directory.path());
    let output = command.arg("--sky").arg(directory.path().join("sky.toml")).output().unwrap();
    assert!(
        output.status.success() && String::from_utf8_lossy(&output.stderr).contains("days old"),
        "{output:?}"
    );

    // The cluster file must work on other machines, without the catalogue.
    fs::remove_file(directory.path().join("real.tle")).unwrap();
    let Cluster { file, sky, .. } = Cluster::load(&directory.path().join("cluster.toml")).unwrap();
    let is_in_range = |unix_s| {
        let time = (SystemTime::UNIX_EPOCH + Duration::from_secs(unix_s)).duration_since(file.epoch).unwrap();
        sky.window(HostId(0), SiteId(0), time).is_some()
    };
    // Skyfield has the first object rise at 2018-05-16T01:30:07.5Z.
    assert!(!is_in_range(1_526_434_207) && is_in_range(1_526_434_209));
    assert_eq!(file.sky.elements.as_ref().unwrap().hosts[0].object, Some(25544));
}

fn new_cluster(directory: &std::path::Path, sky: Option<&str>) -> (Cluster, String) {
    let mut command = Command::new(env!("CARGO_BIN_EXE_statite"));
    command.args(["keys", "new", ".", "--hosts", "10.0.0.1:1,10.0.0.2:1,10.0.0.3:1"]).current_dir(directory);
    if let Some(sky) = sky {
        fs::write(directory.join("sky.toml"), sky).unwrap();
        command.args(["--sky", "sky.toml"]);
    }
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    (Cluster::load(&directory.join("cluster.toml")).unwrap(), String::from_utf8(output.stderr).unwrap())
}

#[test]
fn three_hosts_take_turns_with_two_always_in_range() {
    let (Cluster { sky, .. }, _) = new_cluster(tempfile::tempdir().unwrap().path(), None);
    for now in (0..1000).map(Duration::from_secs) {
        assert!(
            sky.in_range(SiteId(0), now).len() >= 2 && sky.first_crew(SiteId(0), 0, &[], now).is_some(),
            "{now:?}"
        );
    }
}

#[test]
fn a_satellite_that_has_decayed_is_skipped_with_a_warning() {
    // From the test cases of SGP4: it came down an hour after its epoch, in 2005.
    let decayed = "1 28872U 05037B   05333.02012661  .25992681  00000-0  24476-3 0  1534
2 28872  96.4736 157.9986 0303955 244.0492 110.6523 16.46015938 10708\n";
    let catalogue = format!("{decayed}{}", include_str!("../../sky/tests/sky/skyfield/2018.tle"));
    let sky = format!(
        "[sky]\nplaces = [{{ name = 'north-sea', latitude = 53.9, longitude = 1.8 }}]
         elements = {{ text = '''{catalogue}''', min_elevation = 25 }}"
    );
    let (Cluster { sky, .. }, warnings) = new_cluster(tempfile::tempdir().unwrap().path(), Some(&sky));
    assert!(
        warnings.contains("object 28872 cannot be propagated") && warnings.contains("host 0 is never"),
        "{warnings}"
    );
    let seen: Vec<_> = sky
        .windows(SiteId(0), Duration::ZERO, Duration::from_secs(86_400))
        .iter()
        .map(|it| it.host)
        .collect();
    assert!(seen.contains(&HostId(1)) && !seen.contains(&HostId(0)), "{seen:?}");
}
