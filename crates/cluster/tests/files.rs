//! Cluster files, their versions, and how those are merged.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::time::SystemTime;

use statite_cluster::*;
use statite_net::{AddressBook, AddressRule, ClusterKey, Credential, Endorsement, HostId};

#[test]
fn files_read_back_as_written_and_secrets_are_private() {
    let (directory, key) = (tempfile::tempdir().unwrap(), ClusterKey::generate());
    let rule = AddressRule { base: [127, 1, 0, 1].into(), count: 9, cells: 2, live_port: 1, bulk_port: 2 };
    let file =
        ClusterFile::new(key.authority(), SystemTime::now(), AddressBook::following(rule), <_>::default());
    let path = directory.path().join("file");
    file.save(&path).unwrap();
    assert_eq!(ClusterFile::load(&path).unwrap(), file);

    write_secret(&path, &key).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    fs::set_permissions(&path, fs::Permissions::from_mode(0o644)).unwrap();
    read_secret::<ClusterKey>(&path).unwrap();
    assert_eq!(fs::metadata(&path).unwrap().permissions().mode() & 0o777, 0o600);
    assert_eq!(read_secret::<ClusterKey>(&path).unwrap().authority(), key.authority());
    assert!(read_secret::<Credential>(&path).unwrap_err().to_string().contains("not a token"));
}

/// What a reader can see at some moment is what a killed command would leave.
#[test]
fn a_credential_that_is_being_replaced_is_whole_at_every_moment() {
    let (directory, credential) = (tempfile::tempdir().unwrap(), ClusterKey::generate().operator());
    let path = directory.path().join("credential");
    write_secret(&path, &credential).unwrap();
    let whole = fs::read(&path).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| (0..200).for_each(|_| write_secret(&path, &credential).unwrap()));
        while !writer.is_finished() {
            assert!(fs::read(&path).is_ok_and(|it| it == whole));
        }
    });
}

#[test]
fn replacing_a_file_leaves_a_persons_draft_of_it_alone() {
    let directory = tempfile::tempdir().unwrap();
    let [path, draft] = ["cluster.toml", "cluster.toml.new"].map(|name| directory.path().join(name));
    fs::write(&draft, "edits").unwrap();
    replace_file(&path, b"pulled", 0o644).unwrap();
    assert_eq!(fs::read_to_string(draft).ok().as_deref(), Some("edits"));
}

fn version(key: &ClusterKey, version: u64) -> ClusterFile {
    ClusterFile {
        version,
        ..ClusterFile::new(key.authority(), SystemTime::UNIX_EPOCH, <_>::default(), <_>::default())
    }
}

fn revoking(host: u32, mut file: ClusterFile) -> ClusterFile {
    file.revoked.hosts.insert(HostId(host));
    file
}

/// Signs a file, and loads it again after an edit.
fn loaded(file: &ClusterFile, key: &ClusterKey, edit: impl Fn(String) -> String) -> Configuration {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("cluster.toml");
    Signed::new(file, key).save(&path, file).unwrap();
    fs::write(&path, edit(fs::read_to_string(&path).unwrap())).unwrap();
    Configuration::load(&path).unwrap()
}

#[test]
fn local_settings_are_outside_the_signature_and_outlast_versions() {
    let (key, bind) = (ClusterKey::generate(), "10.0.0.9:0".parse().unwrap());
    let site_binds = [("St. John's".parse().unwrap(), bind)].into();
    let local = ClusterFile { bind: Some(bind), site_binds, ..version(&key, 1) };
    let configuration = loaded(&local, &key, |text| text);
    assert_eq!(configuration.stamp, loaded(&version(&key, 1), &key, |text| text).stamp);
    let newer = configuration.merge(&[Signed::new(&version(&key, 2), &key)]).unwrap();
    assert_eq!(*newer.file, ClusterFile { version: 2, ..local });
}

#[test]
fn an_edit_counts_only_where_it_was_made_and_only_until_the_next_version() {
    let key = ClusterKey::generate();
    let edited = loaded(&version(&key, 1), &key, |text| text.replace("1500", "1400"));
    assert!(edited.stamp.is_unsigned && edited.offer().is_empty());
    let mtu_after = |number| edited.merge(&[Signed::new(&version(&key, number), &key)]).unwrap().file.mtu;
    assert_eq!((mtu_after(1), mtu_after(2)), (1400, 1500));
}

#[test]
fn no_rival_or_later_version_lowers_the_protocol() {
    let (key, next) = (ClusterKey::generate(), statite_protocol::ProtocolVersion(8));
    let files =
        [ClusterFile { protocol: next, ..version(&key, 2) }, revoking(8, version(&key, 2)), version(&key, 3)];
    let (first, signed) =
        (loaded(&version(&key, 1), &key, |text| text), files.map(|it| Signed::new(&it, &key)));
    let after =
        |order: &[usize]| order.iter().fold(first.clone(), |it, &at| it.merge(&signed[at..=at]).unwrap());
    let (all, unaware) = (after(&[0, 1, 2]), after(&[1, 2]));
    for order in [[0, 1, 2], [0, 2, 1], [1, 2, 0], [2, 0, 1]] {
        assert_eq!((after(&order).file.protocol, after(&order).stamp), (next, all.stamp));
    }
    assert!(unaware.stamp.may_lack(&all.stamp) && !all.is_in_one_version());
    assert_eq!(unaware.merge(&all.offer()).unwrap().stamp, all.stamp);
}

#[test]
fn rival_versions_merge_to_the_same_in_any_order_and_no_revocation_is_lost() {
    let key = ClusterKey::generate();
    let files = [revoking(7, version(&key, 2)), revoking(8, version(&key, 2)), version(&key, 3)];
    let (first, signed) =
        (loaded(&version(&key, 1), &key, |text| text), files.map(|it| Signed::new(&it, &key)));
    let after =
        |order: &[usize]| order.iter().fold(first.clone(), |it, &at| it.merge(&signed[at..=at]).unwrap());
    let all = after(&[0, 1, 2]);
    assert_eq!((all.file.version, all.file.revoked.hosts.len()), (3, 2));
    for order in [[0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        assert_eq!(after(&order).stamp, all.stamp);
    }

    // Any two that differ end up the same, if each asks only when the other's stamp says so.
    let states: Vec<_> = [&[][..], &[0], &[1], &[2], &[0, 1], &[0, 2], &[1, 2]].map(after).into();
    for (mut a, mut b) in states.iter().flat_map(|a| states.iter().map(|b| (a.clone(), b.clone()))) {
        for _ in 0..4 {
            if a.stamp.may_lack(&b.stamp) {
                a = a.merge(&b.offer()).unwrap();
            }
            std::mem::swap(&mut a, &mut b);
        }
        assert!(a.stamp == b.stamp && !a.stamp.may_lack(&b.stamp));
    }
}

#[test]
fn a_version_that_only_carries_a_layout_does_not_replace_a_later_one() {
    let key = ClusterKey::generate();
    let first = loaded(&version(&key, 1), &key, |text| text);
    let mut applied = version(&key, 2);
    applied.sky.sites.push("north".into());
    let carrying = |file| Signed::carrying(&file, first.layout_origin(), &key);
    let rivals =
        [version(&key, 2), revoking(7, version(&key, 2)), revoking(7, version(&key, 3))].map(carrying);
    for rival in rivals {
        let [mut a, mut b] = [Signed::new(&applied, &key), rival].map(|it| first.merge(&[it]).unwrap());
        for _ in 0..4 {
            if a.stamp.may_lack(&b.stamp) {
                a = a.merge(&b.offer()).unwrap();
            }
            std::mem::swap(&mut a, &mut b);
        }
        assert!(a.stamp == b.stamp && a.file == b.file && a.file.sky == applied.sky);
        assert_eq!(first.recall(a.offer()).unwrap().file, a.file);
        assert_eq!(a.merge(&[Signed::new(&version(&key, 4), &key)]).unwrap().file.sky, first.file.sky);
    }
}

#[test]
fn only_a_trusted_authority_changes_anything_and_a_retired_one_stays_retired() {
    let (old, new) = (ClusterKey::generate(), ClusterKey::generate());
    let first = loaded(&version(&old, 1), &old, |text| text);
    let both = ClusterFile { next_authority: Some(new.authority()), ..version(&old, 2) };
    assert!(matches!(first.merge(&[Signed::new(&both, &new)]), Err(Unusable::Untrusted)));
    assert!(first.recall(vec![Signed::new(&version(&new, 9), &new)]).is_err());

    let mut retired = version(&new, 3);
    retired.revoked.authorities.insert(old.authority().fingerprint());
    let last = first.merge(&[Signed::new(&retired, &new), Signed::new(&both, &old)]).unwrap();
    assert_eq!(first.recall(last.offer()).unwrap().stamp, last.stamp);
    let revival = ClusterFile { version: 4, ..both };
    assert!(last.merge(&[Signed::new(&revival, &old)]).is_err());
    assert_eq!(
        last.merge(&[Signed::new(&revival, &new)]).unwrap().file.trust().authorities,
        [new.authority()]
    );
}

#[test]
fn reloading_a_file_from_before_an_authority_was_retired_is_no_error_unless_something_is_lost() {
    let (old, new, foreign) = (ClusterKey::generate(), ClusterKey::generate(), ClusterKey::generate());
    let both = ClusterFile { next_authority: Some(new.authority()), ..version(&old, 2) };
    let mut retired = version(&new, 3);
    retired.revoked.authorities.insert(old.authority().fingerprint());
    let current = loaded(&retired, &new, |text| text);
    let reload =
        |file: &ClusterFile, key| current.merge(&current.offer_from(&loaded(file, key, |text| text)));

    assert_eq!(reload(&both, &old).unwrap().stamp, current.stamp);
    assert!(reload(&revoking(7, both.clone()), &old).is_err());
    assert!(reload(&ClusterFile { version: 4, ..both }, &old).is_err());
    assert!(reload(&version(&foreign, 2), &foreign).is_err());
    assert!(reload(&revoking(7, version(&new, 2)), &new).unwrap().file.revoked.hosts.contains(&HostId(7)));
}

fn adding(key: &ClusterKey, new: &ClusterKey, number: u64) -> ClusterFile {
    ClusterFile { next_authority: Some(new.authority()), ..version(key, number) }
}

fn retiring(old: &[&ClusterKey], new: &ClusterKey, number: u64) -> ClusterFile {
    let mut file = version(new, number);
    file.revoked.authorities.extend(old.iter().map(|key| key.authority().fingerprint()));
    file
}

fn after(start: &Configuration, versions: &[(&ClusterFile, &ClusterKey)]) -> Configuration {
    versions.iter().fold(start.clone(), |it, (file, key)| it.merge(&[Signed::new(file, key)]).unwrap())
}

fn keys<const N: usize>() -> [ClusterKey; N] {
    [(); N].map(|()| ClusterKey::generate())
}

#[test]
fn a_process_that_has_missed_any_number_of_keys_can_follow_a_peers_offer() {
    let [first, second, third] = keys();
    let start = loaded(&version(&first, 1), &first, |text| text);
    let adds_third =
        ClusterFile { next_authority: Some(third.authority()), ..retiring(&[&first], &second, 5) };
    let steps = [
        (&adding(&first, &second, 2), &first),
        (&revoking(7, adding(&first, &second, 3)), &second),
        (&revoking(7, retiring(&[&first], &second, 4)), &second),
        (&revoking(7, adds_third), &second),
        (&revoking(7, retiring(&[&first, &second], &third, 6)), &third),
    ];
    for ahead in 1..=steps.len() {
        let peer = after(&start, &steps[..ahead]);
        for behind in 0..ahead {
            let own = after(&start, &steps[..behind]);
            assert!(own.may_trust_more_than(&peer.stamp) && !peer.may_trust_more_than(&own.stamp));
            assert_eq!(own.merge(&peer.offer()).unwrap().file, peer.file, "from {behind} to {ahead}");
        }
        assert_eq!(start.recall(peer.offer()).unwrap().offer(), peer.offer());
    }
}

#[test]
fn a_keys_endorsement_outlasts_rival_versions_and_shows_its_retirement_to_a_process_that_missed_both_steps() {
    let [old, new, thief] = keys();
    let start = loaded(&version(&old, 1), &old, |text| text);
    let endorsed = vec![Endorsement::new(&old, new.authority())];
    let forged = vec![Endorsement::new(&thief, new.authority()), Endorsement::new(&thief, old.authority())];
    let added = ClusterFile { endorsements: endorsed.clone(), ..adding(&old, &new, 2) };
    let rival = ClusterFile { endorsements: forged.clone(), ..version(&old, 3) };
    let retired = after(&start, &[(&added, &old), (&rival, &old), (&retiring(&[&old], &new, 4), &new)]);
    assert_eq!(retired.file.endorsements, endorsed);
    assert!(start.is_retired_at(&retired.stamp, &endorsed));
    assert!(!start.is_retired_at(&retired.stamp, &forged) && !start.is_retired_at(&start.stamp, &endorsed));
}

#[test]
fn a_rival_version_does_not_undo_an_added_key() {
    let [old, new] = keys();
    let start = loaded(&version(&old, 1), &old, |text| text);
    let (added, rival) = ((&adding(&old, &new, 2), &old), (&revoking(7, version(&old, 3)), &old));
    let [one, other] = [[added, rival], [rival, added]].map(|order| after(&start, &order));
    assert_eq!((one.stamp, one.file.version), (other.stamp, 3));
    assert_eq!(one.file.trust().authorities, [old.authority(), new.authority()]);
    assert_eq!(start.recall(one.offer()).unwrap().file, one.file);
    assert!(after(&start, &[rival]).stamp.may_lack(&one.stamp) && !one.is_in_one_version());
}

#[test]
fn nothing_that_a_leaked_key_has_signed_outlasts_its_retirement() {
    let [old, new, thief] = keys();
    let start = loaded(&adding(&old, &new, 2), &old, |text| text);
    let mut forged = revoking(1, adding(&old, &thief, 1000));
    forged.revoked.authorities.insert(new.authority().fingerprint());
    let misled = after(&start, &[(&forged, &old)]);
    assert!(misled.file.trust().authorities.contains(&new.authority()));
    let takeover = Signed::new(&retiring(&[&old, &new], &thief, 1001), &thief);
    assert!(misled.merge(std::slice::from_ref(&takeover)).is_err());

    let honest = after(&start, &[(&retiring(&[&old], &new, 3), &new)]);
    assert!(misled.may_trust_more_than(&honest.stamp) && !honest.may_trust_more_than(&misled.stamp));
    assert_eq!(misled.merge(&honest.offer()).unwrap().file, honest.file);
    assert!(honest.merge(&[vec![takeover], misled.offer()].concat()).is_err());
}

#[test]
fn what_the_operator_installs_takes_a_host_back_from_the_holder_of_a_leaked_key() {
    let [old, new, thief] = keys();
    let (start, current) = (loaded(&version(&old, 1), &old, |text| text), retiring(&[&old], &new, 3));
    let taken =
        |retired| after(&start, &[(&adding(&old, &thief, 8), &old), (&retiring(retired, &thief, 9), &thief)]);
    let (unaware, aware) = ([&old], [&old, &new]);

    let renewed = start.with_installed(&new.authority()).recall(taken(&unaware).offer()).unwrap();
    assert_eq!(*after(&renewed, &[(&current, &new)]).file, current);
    let given_file = loaded(&current, &new, |text| text);
    assert_eq!(*given_file.recall(taken(&aware).offer()).unwrap().file, current);
    assert_eq!(*start.reload(&given_file).unwrap().file, current);

    let foreign = Signed::new(&version(&new, 9), &new);
    assert!(start.with_installed(&new.authority()).merge(&[foreign]).is_err());
}
