use statite_check::Promise::*;
use statite_check::{Event, Findings, Severity, record};
use statite_protocol::wire::Reason;

use crate::story::*;

#[test]
fn a_cut_record_fails() {
    assert_breaks(&Story::new().tampered(|at, _| at < ms(20_000)), &[CompleteRecord, Overhead]);
}

#[test]
fn a_record_without_raw_arrivals_fails() {
    let verdict = Story::new().tampered(|_, event| !matches!(event, Event::Arrived { .. }));
    assert_eq!(verdict.violations[0].promise, CompleteRecord);
}

#[test]
fn a_missing_or_repeated_session_fails() {
    let story = Story::new();
    let findings = story.findings(&story.events());
    assert_breaks(&findings.judge(2, &story.limits), &[CompleteRecord]);
    let twice: Findings = [findings.clone(), findings].into_iter().collect();
    assert_breaks(&twice.judge(2, &story.limits), &[CompleteRecord]);
}

#[test]
fn findings_survive_the_trip_between_machines() {
    let story = Story::new().moving(10_000).stalled(10_000..10_030);
    let findings = story.findings(&story.events());
    let sent: Findings = serde_json::from_str(&serde_json::to_string(&findings).unwrap()).unwrap();
    assert_eq!(Findings::from_iter([sent]).judge(1, &story.limits), findings.judge(1, &story.limits));
}

#[test]
fn an_exported_record_reads_back_and_a_torn_line_is_an_error() {
    let events = Story::new().hit(100..200, Severity::Outage).refused(150, Reason::Recovering, 13).events();
    let mut writer = record::Writer::new(Vec::new(), SUBJECT).unwrap();
    events.iter().for_each(|(at, event)| writer.write(*at, event).unwrap());
    let file = writer.finish().unwrap();

    let (subject, read) = record::read(&file[..]).unwrap();
    assert_eq!((subject, read.map(Result::unwrap).collect()), (SUBJECT, events));
    assert!(record::read(&file[..file.len() - 5]).unwrap().1.last().unwrap().is_err());
}

#[test]
fn the_documented_example_is_a_record() {
    let page = include_str!("../../../../docs/record.md");
    let example = page.split("```json\n").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    let (_, events) = record::read(example.as_bytes()).unwrap();
    assert_eq!(events.map(Result::unwrap).count(), 9);
}
