use std::fs;
use std::time::{Duration, Instant, SystemTime};

use statite_cluster::ClusterFile;
use statite_net::ClusterKey;
use statite_protocol::wire::{FromStation, HostRequest, ToStation};
use statite_protocol::{Rank, SessionId, StationAction, StationInput, Term};
use statite_sky::{SkyConfig, Train};

use super::*;
use crate::witness::Sender;

#[test]
fn the_directory_stays_small_and_keeps_every_sessions_last_grant() {
    const SESSIONS: u128 = 3000;
    const ROUNDS: u64 = 250;
    let (key, root, id) = (ClusterKey::generate(), tempfile::tempdir().unwrap(), "farm/1".parse().unwrap());
    let sky = SkyConfig { sites: vec!["farm".into()], train: Some(Train::default()), ..SkyConfig::default() };
    let file = ClusterFile::new(key.authority(), SystemTime::now(), <_>::default(), sky.clone());
    let settings = Settings {
        directory: root.path().into(),
        bind: Some(([127, 0, 0, 1], 0).into()),
        link: <_>::default(),
    };
    let station =
        Station::open(Cluster::new(file.clone(), sky.build().unwrap()), key.station(id), settings).unwrap();

    // The odd sessions fall idle after the first round, so only copying keeps their records.
    let last_round = |session: u128| if session.is_multiple_of(2) { ROUNDS } else { 0 };
    let give_up = Instant::now() + Duration::from_secs(300);
    for round in 0..=ROUNDS {
        let grant = |session: u128| {
            let request = HostRequest::Grant {
                generation: Term::FIRST_GENERATION + round,
                rank: Rank::default(),
                accepts_loss: false,
            };
            let message = ToStation { session: SessionId(session.to_be_bytes()), request };
            StationInput::Host { from: Sender { process: <_>::default(), operator: None }, message }
        };
        let busy = || (0..SESSIONS).filter(|&session| round <= last_round(session)).map(grant);
        // A station whose sync is late ignores requests, so they are repeated as a host would.
        let is_of_this_round = |action: &StationAction<Sender>| matches!(action, StationAction::Send { message: FromStation::Record { report, .. }, .. } if report.record.generation == Term::FIRST_GENERATION + round);
        while !station.witness.exchange(busy()).unwrap().iter().any(is_of_this_round) {
            assert!(Instant::now() < give_up, "round {round} was never synced");
            station.witness.wake_dish();
            thread::sleep(Duration::from_millis(5));
        }
    }
    drop(station);

    let bytes: u64 = fs::read_dir(root.path()).unwrap().map(|it| it.unwrap().metadata().unwrap().len()).sum();
    let (records, next) =
        records::open(&Directory::claim(root.path(), id, &file).unwrap(), &[].into()).unwrap();
    assert!(bytes < 6 << 20 && next.number >> 32 > 3, "{bytes} bytes are left before file {}", next.number);
    let granted = records.values().map(|record| record.generation);
    assert!(granted.eq((0..SESSIONS).map(|session| Term::FIRST_GENERATION + last_round(session))));
}
