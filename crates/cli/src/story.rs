//! One handover: why it went where it did, and where its time went.

use serde_json::{Value, json};
use statite_admin::{Candidate, Handover, Phases};
use statite_protocol::{Exclusion, MoveCause};

use crate::output::{millis, or_dash, span, timestamp};

pub fn text(handover: &Handover) -> String {
    let Handover { term, at, to, phases, .. } = handover;
    let way = handover.from.map_or_else(|| format!("{to} was elected"), |from| format!("{from} to {to}"));
    let mut text = format!("Term {term} at {}: {way}, because {}\n", timestamp(*at), cause(handover));
    for candidate in &handover.candidates {
        let Candidate { host, hop, stay, .. } = *candidate;
        let (verdict, hop) = (if host == *to { "chose" } else { "not" }, or_dash(hop.map(span)));
        text +=
            &format!("  {verdict} {host}: {hop} away, in range for {}{}\n", span(stay), remarks(candidate));
    }
    for (host, why) in &handover.passed_over {
        text += &format!("  passed over {host}: {}\n", exclusion(*why));
    }
    let delta_syncs = format!("catching up, with {} delta syncs", phases.delta_syncs);
    for (phase, time) in [
        ("fetching a base", phases.seeding),
        (if phases.delta_syncs > 0 { &delta_syncs } else { "catching up" }, phases.catch_up),
        ("hot and waiting", phases.standing_by),
        ("paused: last turn to fence", phases.stopping),
        ("paused: fence to new source", phases.fence),
    ] {
        text.extend(time.map(|time| format!("  {phase}\t{}\n", span(time))));
    }
    text
}

pub fn json(handover: &Handover) -> Value {
    let Phases { seeding, catch_up, delta_syncs, standing_by, stopping, fence } = handover.phases;
    let candidate = |&Candidate { host, hop, stay, member, avoided, pinned }| {
        json!({
            "host": host, "hop_ms": hop.map(millis), "stay_ms": millis(stay),
            "member": member, "avoided": avoided, "pinned": pinned,
        })
    };
    let passed_over = |&(host, why)| json!({ "host": host, "why": exclusion(why) });
    json!({
        "term": handover.term,
        "at": timestamp(handover.at),
        "from": handover.from,
        "to": handover.to,
        "cause": cause(handover),
        "candidates": handover.candidates.iter().map(candidate).collect::<Value>(),
        "passed_over": handover.passed_over.iter().map(passed_over).collect::<Value>(),
        "delta_syncs": delta_syncs,
        // The old name of `delta_syncs`, for scripts that read it.
        "leaps": delta_syncs,
        "phases_ms": {
            "seeding": seeding.map(millis), "catch_up": catch_up.map(millis), "standing_by": standing_by.map(millis),
            "stopping": stopping.map(millis), "fence": fence.map(millis),
        },
    })
}

fn cause(handover: &Handover) -> &'static str {
    match handover.cause {
        Some(MoveCause::Planned) => "the plan said so",
        Some(MoveCause::Unfit) => "the source was out of range or had no hot copy",
        Some(MoveCause::Operator) => "an operator asked",
        Some(MoveCause::Draining) => "the source was draining",
        Some(MoveCause::TooSlow) => "the source was too slow",
        Some(MoveCause::Unanswered) => "the service did not answer the source",
        Some(MoveCause::Unheard) => "a client could not hear the source",
        None if handover.from.is_none() => "the source was lost",
        None => "of something that its source can no longer tell",
    }
}

fn remarks(candidate: &Candidate) -> String {
    let remarks = [
        (candidate.pinned, ", asked for by an operator"),
        (candidate.member, ", in the crew already"),
        (candidate.avoided, ", being avoided"),
    ];
    remarks.into_iter().filter_map(|(holds, remark)| holds.then_some(remark)).collect()
}

fn exclusion(why: Exclusion) -> &'static str {
    match why {
        Exclusion::Declined => "it declined, being full or draining",
        Exclusion::Silent => "it did not answer",
        Exclusion::Unseeded => "no base reached it",
        Exclusion::Stalled => "its log stopped growing",
        Exclusion::TooSlow => "it could not keep up",
    }
}
