//! A Rust client whose own loop stops for a while.

use std::thread::sleep;
use std::time::Duration;

use statite_client::{ClientEvent, Cluster, Driver};

use crate::fleet::{Fleet, HOSTS, eventually};
use crate::service::Service;

const BUSY: Duration = Duration::from_secs(3);

fn events(driver: &mut Driver) -> Vec<ClientEvent> {
    driver.receive();
    driver.flush();
    std::iter::from_fn(|| driver.next_event()).collect()
}

fn is_refused(driver: &mut Driver) -> bool {
    events(driver).iter().any(|event| matches!(event, ClientEvent::Refused(_)))
}

#[test]
fn its_own_absence_is_no_outage_and_hides_none() {
    let (mut fleet, service) = (Fleet::start(), Service::start());
    let id = fleet.create_probe("job", &service);
    let cluster = Cluster::load(&fleet.path("cluster.toml")).unwrap();
    let mut driver = Driver::open(&cluster, fleet.token(&id), <_>::default()).unwrap();
    let saved = ClientEvent::Acknowledged(driver.offer(".".into()).unwrap());
    eventually("it is served", || events(&mut driver).contains(&saved));
    sleep(BUSY);
    assert!(!is_refused(&mut driver));

    (0..HOSTS).for_each(|host| fleet.kill(host));
    assert!((0..4).any(|_| {
        sleep(BUSY);
        is_refused(&mut driver)
    }));
}
