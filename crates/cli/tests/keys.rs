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

    // The cluster file goes to other machines by itself.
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
