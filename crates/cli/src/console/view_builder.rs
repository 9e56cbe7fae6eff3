//! Folds a lab's events into what the page shows. It keeps only the latest of each kind.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::{Duration, SystemTime};

use statite_admin::{FeedEvent, Record, SessionSurvey, handovers};
use statite_check::{AFTERMATH, Handover, Spread, Violation};
use statite_lab::feed::{Event, Second, Stage, Stamped};
use statite_lab::scenario::Scenario;
use statite_protocol::{HostId, MemberId, Notice, Position, SessionId, SiteId, Term};
use statite_sky::{ProcessId, Sky};

use super::cost;
use super::view::{Fault, Heading, Moment, Pause, SessionView, Story, View};
use crate::commands::session::condition::waits_for;
use crate::commands::session::describe::job_load;
use crate::story;

/// Enough for the last few handovers of a session.
const RECORDS_KEPT: usize = 192;
const STORIES_SHOWN: usize = 40;

pub struct ViewBuilder {
    heading: Heading,
    /// The names and sites of the lab's own sessions, by number.
    plans: Vec<(String, SiteId)>,
    kept: usize,
    stage: Stage,
    sessions: BTreeMap<SessionId, Session>,
    refusals: u64,
    violations: VecDeque<Violation>,
    faults: VecDeque<Fault>,
    seconds: VecDeque<(f64, Second)>,
    measured: VecDeque<Handover>,
    stories: VecDeque<(SessionId, Story)>,
}

#[derive(Default)]
struct Session {
    view: SessionView,
    /// Only the lab's own sessions have one.
    number: Option<u32>,
    term: Term,
    crew_since: Position,
    ended: bool,
    records: VecDeque<(HostId, Record)>,
}

fn push<T>(latest: &mut VecDeque<T>, most: usize, item: T) {
    if latest.len() == most {
        latest.pop_front();
    }
    latest.push_back(item);
}

impl ViewBuilder {
    pub fn new(name: &str, scenario: &Scenario, sky: &Sky, kept: usize) -> Self {
        let plans: Vec<_> =
            scenario.session_plans(sky).into_iter().map(|plan| (plan.name, plan.site)).collect();
        let heading = Heading {
            name: name.to_owned(),
            description: scenario.description.clone(),
            speedup: sky.speedup(),
            hosts: sky.host_count(),
            cells: scenario.hosts.cells,
            sites: sky.sites().filter_map(|site| sky.site_name(site)).map(str::to_owned).collect(),
            limits: scenario.limits(),
            checked_sessions: plans.len(),
        };
        let (sessions, refusals, violations, faults, seconds, measured, stories) = Default::default();
        let stage = Stage::CreatingSessions;
        Self {
            heading,
            plans,
            kept,
            stage,
            sessions,
            refusals,
            violations,
            faults,
            seconds,
            measured,
            stories,
        }
    }

    pub fn note(&mut self, Stamped { at_s, event }: Stamped) {
        match event {
            Event::Stage { stage } => self.stage = stage,
            Event::Created { session, name, id } => {
                self.sessions.entry(id).or_default().number = Some(session);
                let site = self.plans.get(session as usize).map(|&(_, site)| site);
                self.introduce(id, &name, site.unwrap_or_default());
            }
            Event::Second(second) => push(&mut self.seconds, self.kept, (at_s, second)),
            Event::Handover { handover } => self.measure(handover),
            Event::Refused { session, .. } => {
                self.refusals += 1;
                self.set_refused(session, true);
            }
            Event::Reopened { session, .. } => self.set_refused(session, false),
            Event::Fault { what, hosts, .. } => {
                push(&mut self.faults, self.kept, Fault { at_s, what, hosts, resumed_after_s: None });
            }
            Event::Violation { violation } => push(&mut self.violations, self.kept, violation),
            Event::Notice { host, cell, id, notice } => {
                self.sessions.entry(id).or_default().view.cell = cell;
                self.hear(at_s, host, id, FeedEvent::Notice(notice));
            }
            Event::Explained { host, id, what } => self.hear(at_s, host, id, what),
            _ => {}
        }
    }

    /// The hosts that may hold an open session.
    pub fn crews(&self) -> Vec<ProcessId> {
        let open = self.sessions.values().filter(|session| !session.ended);
        open.flat_map(|session| session.view.crew.iter().map(|host| host.in_cell(session.view.cell)))
            .collect::<BTreeSet<_>>()
            .into_iter()
            .collect()
    }

    pub fn note_state(&mut self, seen: &SessionSurvey) {
        if let Some(session) = self.sessions.get_mut(&seen.id()) {
            // Hosts that are asked at slightly different instants may show no source in mid-move.
            let waiting = waits_for(seen).filter(|_| seen.state().is_some());
            session.view.halt = waiting.map(|what| (seen.state_name(), what));
            session.view.jobs = job_load(seen.status());
            session.view.are_jobs_starved = seen.status().are_jobs_starved;
        }
    }

    pub fn introduce(&mut self, id: SessionId, name: &str, site: SiteId) {
        if let Some(Session { view, .. }) = self.sessions.get_mut(&id) {
            (view.name, view.site) = (name.to_owned(), Some(site));
        }
    }

    fn set_refused(&mut self, number: u32, refused: bool) {
        let numbered = self.sessions.values_mut().filter(|session| session.number == Some(number));
        numbered.for_each(|session| session.view.refused = refused);
    }

    fn measure(&mut self, handover: Handover) {
        let caused = |fault: &&mut Fault| {
            let since = handover.at_s - fault.at_s;
            fault.hosts.contains(&handover.from) && (0.0..AFTERMATH.as_secs_f64()).contains(&since)
        };
        if let Some(fault) = self.faults.iter_mut().rfind(caused).filter(|_| !handover.planned) {
            fault.resumed_after_s =
                Some(fault.resumed_after_s.unwrap_or(0.0).max(handover.at_s - fault.at_s));
        }
        push(&mut self.measured, self.kept, handover);
    }

    fn hear(&mut self, at_s: f64, host: HostId, id: SessionId, what: FeedEvent) {
        let session = self.sessions.entry(id).or_default();
        if let FeedEvent::Notice(notice) = &what {
            session.follow(host, notice);
        }
        // The two ends of a fence report in either order.
        let ends_a_story =
            matches!(what, FeedEvent::Notice(Notice::TookOver { .. } | Notice::SteppedDown { .. }));
        let at = SystemTime::UNIX_EPOCH + Duration::try_from_secs_f64(at_s).unwrap_or_default();
        push(&mut session.records, RECORDS_KEPT, (host, Record { at, session: id, what }));
        let latest = ends_a_story.then(|| handovers(session.records.make_contiguous()).pop()).flatten();
        let Some(handover) = latest else { return };

        let at_s = handover.at.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs_f64();
        let (term, told) = (handover.term, story::json(&handover));
        match self.stories.iter_mut().rfind(|(of, _)| *of == id).filter(|(_, known)| known.term == term) {
            Some((_, known)) => known.told = told,
            None => {
                let story = Story { at_s, session: String::new(), term, pause_ms: None, told };
                push(&mut self.stories, self.kept, (id, story));
            }
        }
    }

    pub fn down(&self) -> Vec<HostId> {
        self.seconds.back().map(|(_, second)| second.down.clone()).unwrap_or_default()
    }

    /// The host to kill: the source of the most sessions. `None` until the last fault's aftermath is over, since two
    /// faults at once are allowed to cause a refusal.
    pub fn victim(&self, now_s: f64) -> Option<HostId> {
        let is_calm = self.faults.back().is_none_or(|fault| now_s - fault.at_s > AFTERMATH.as_secs_f64());
        let sources = || self.sessions.values().filter(|it| !it.ended).filter_map(|it| it.view.source);
        let busiest = sources().max_by_key(|&host| sources().filter(|&other| other == host).count());
        busiest.filter(|_| self.stage == Stage::Running && is_calm && self.down().is_empty())
    }

    /// Every handover that hosts have reported, with what its clients measured.
    pub fn stories(&self) -> impl DoubleEndedIterator<Item = Story> {
        let pauses: BTreeMap<_, _> =
            self.measured.iter().map(|it| ((it.session, it.term), it.pause_ms)).collect();
        self.stories.iter().map(move |(id, story)| {
            let session = &self.sessions[id];
            let pause_ms = session.number.and_then(|number| *pauses.get(&(number, story.term))?);
            Story { session: session.name(*id), pause_ms, ..story.clone() }
        })
    }

    pub fn view(&self) -> View {
        let mut measured = Vec::from(self.measured.clone());
        measured.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        let pause = |it: &Handover| Pause {
            at_s: it.at_s,
            session: self.plans.get(it.session as usize).map(|(name, _)| name.clone()).unwrap_or_default(),
            pause_ms: it.pause_ms,
            planned: it.planned,
        };
        let usage = self.seconds.iter().map(|(at_s, second)| second.usage_at(*at_s)).collect();
        let mut open: Vec<_> = self.sessions.iter().filter(|(_, session)| !session.ended).collect();
        open.sort_by_key(|(_, session)| (session.number.is_none(), session.number));
        let shown =
            |(&id, session): (_, &Session)| SessionView { name: session.name(id), ..session.view.clone() };
        let latest = self.seconds.back().map(|(_, second)| second);
        View {
            heading: self.heading.clone(),
            stage: self.stage,
            offered: latest.map_or(0, |second| second.offered),
            served: latest.map_or(0, |second| second.served),
            refusals: self.refusals,
            pause_ms: Spread::of(measured.iter().filter(|it| it.planned).filter_map(|it| it.pause_ms)),
            violations: self.violations.iter().cloned().collect(),
            sessions: open.into_iter().map(shown).collect(),
            faults: self.faults.iter().cloned().collect(),
            seconds: self.seconds.iter().zip(self.seconds.iter().skip(1)).filter_map(moment).collect(),
            pauses: measured.iter().map(pause).collect(),
            stories: self.stories().rev().take(STORIES_SHOWN).collect(),
            costs: cost::by_handover(&measured, self.plans.len(), &[usage]),
            live: None,
            report: None,
        }
    }
}

impl Session {
    fn name(&self, id: SessionId) -> String {
        if self.view.site.is_some() { self.view.name.clone() } else { id.to_string()[..8].to_owned() }
    }

    fn follow(&mut self, host: HostId, notice: &Notice) {
        // No notice lists the first crew, so infer it from the hosts that send notices.
        if self.crew_since == Position::default() && !self.view.crew.contains(&host) {
            self.view.crew.push(host);
        }
        match notice {
            Notice::TookOver { term, .. } if *term >= self.term => {
                (self.term, self.view.source, self.view.successor) = (*term, Some(host), None);
            }
            Notice::Chose { successor, .. } if self.view.source == Some(host) => {
                self.view.successor = Some(*successor);
            }
            Notice::CrewChanged(crew) if crew.since >= self.crew_since => {
                (self.crew_since, self.view.crew) =
                    (crew.since, crew.members().map(MemberId::host).collect());
            }
            Notice::Ended(_) => self.ended = true,
            _ => {}
        }
    }
}

/// A run's last reading can follow the one before it too closely for a rate.
fn moment(((began_s, before), (at_s, second)): (&(f64, Second), &(f64, Second))) -> Option<Moment> {
    let span_s = at_s - began_s;
    let mbit = |bytes: fn(&Second) -> u64| bytes(second).saturating_sub(bytes(before)) as f64 * 8e-6 / span_s;
    (span_s > 0.1).then(|| Moment {
        at_s: *at_s,
        p50_ms: second.latency_ms.p50,
        p99_ms: second.latency_ms.p99,
        max_ms: second.latency_ms.max,
        live_mbit: mbit(|it| it.live_bytes),
        bulk_mbit: mbit(|it| it.bulk_bytes),
        link_use: second.link_use,
    })
}
