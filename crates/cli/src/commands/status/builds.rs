//! What `status` says about builds, and about how far an upgrade of the cluster has got.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use statite_admin::{Build, SessionSurvey};
use statite_protocol::ProtocolVersion;

use crate::output::{list, printable};

/// Each line begins with a line break. The processes of the most common build are not named, since they may be thousands.
pub fn summary<'a>(
    cluster: ProtocolVersion,
    processes: impl IntoIterator<Item = (String, &'a Build)>,
) -> String {
    let (mut by_build, mut raisable_to) = (BTreeMap::<_, Vec<_>>::new(), None);
    for (process, build) in processes {
        by_build.entry(printable(&build.to_string())).or_default().push(process);
        raisable_to = Some(build.protocol.newest.min(raisable_to.unwrap_or(u16::MAX)));
    }
    let mut groups = Vec::from_iter(by_build);
    groups.sort_by_key(|(_, processes)| Reverse(processes.len()));

    let mut text = format!("\nThe cluster is at protocol version {cluster}");
    if let Some(((most_common, _), others)) = groups.split_first() {
        text.extend(others.iter().map(|(build, processes)| format!("\nBuild {build}: {}", list(processes))));
        text += &format!(
            "\nBuild {most_common}: all {}that answer",
            if others.is_empty() { "" } else { "others " }
        );
    }
    if let Some(version) = raisable_to.filter(|&it| it > cluster.0) {
        text += &format!(
            "\nEnd the upgrade with `statite cluster raise {version}`, after which no process can go back"
        );
    }
    text
}

/// The sessions that have yet to commit the cluster's version.
pub fn unraised(cluster: ProtocolVersion, sessions: &[SessionSurvey]) -> Vec<&str> {
    let statuses = sessions.iter().map(SessionSurvey::status);
    statuses.filter(|it| it.crew.version < cluster).map(|it| &*it.name).collect()
}
