//! Hosts whose clocks are wrong together, and are then set right.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use statite_host::{Environment, Host, HostConfig};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::load::Load;
use crate::service::Service;

pub struct FastClock {
    pub days: AtomicU64,
}

impl Environment for FastClock {
    fn wall_clock(&self) -> SystemTime {
        SystemTime::now() + Duration::from_secs(86_400 * self.days.load(SeqCst))
    }
}

impl Fleet {
    pub fn start_with_clock(&self, host: u32, clock: &Arc<FastClock>) -> Host {
        Host::start(&HostConfig::load(&self.path(&format!("host-{host}.toml"))).unwrap(), clock.clone())
            .unwrap()
    }
}

/// By the wrong time every credential has expired, and every host has set.
#[test]
fn hosts_that_agreed_on_a_wrong_time_serve_again_once_their_clocks_are_right() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let load = Load::start(fleet.client(&fleet.create_probe("job", &service), 0));
    fleet.crew("job");
    (0..HOSTS).for_each(|host| fleet.kill(host));
    let clock = Arc::new(FastClock { days: 400.into() });
    let _hosts: Vec<_> = (0..HOSTS).map(|host| fleet.start_with_clock(host, &clock)).collect();
    let has_agreed = |host| {
        let stored = std::fs::read_to_string(fleet.path(&format!("data-{host}/bases/agreed-time")));
        let time = stored.ok().and_then(|it| humantime::parse_rfc3339(&it).ok());
        time.is_some_and(|it| it > SystemTime::now() + Duration::from_secs(86_400))
    };
    eventually("a wrong time is agreed", || (0..HOSTS).any(has_agreed));

    clock.days.store(0, SeqCst);
    load.await_progress();
    eventually("every host answers", || fleet.output("status").1.contains("4 of 4"));
    eventually("the stored times are right", || !(0..HOSTS).any(has_agreed));
    // A source can choose a successor only if it knows who is in range.
    fleet.json(&format!("host drain {}", fleet.crew("job")[0]));
    load.finish();
}
