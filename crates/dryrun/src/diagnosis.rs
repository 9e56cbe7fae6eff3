//! Finds out why a session was refused, and what state it ended in.

use std::collections::BTreeMap;

use statite_sky::HostId;

use crate::host::Process;
use crate::session_report::Cause;
use crate::world::World;

impl World<'_> {
    pub(crate) fn note_refusal(&mut self, session: usize) {
        let (cause, now) = (self.cause(session), self.env.now());
        self.env.recorder.tell(now, session, format_args!("refused: {cause}"));
        let record = &mut self.env.recorder.sessions[session];
        record.refused_at.get_or_insert(now);
        record.is_behind = true;
        record.report.refusals.push((now.as_secs_f64(), cause));
    }

    pub(crate) fn note_ending(&mut self, number: usize) {
        let (setup, now) = (self.env.setup, self.env.now());
        let terminal = &self.terminals[number];
        let has_copy = |host: HostId| {
            let process = self.process(host.in_cell(setup.sessions[number].cell));
            setup.sky.reachable(host, now)
                && process.is_some_and(|process| process.has_copy(terminal.session))
        };
        let is_out_of_reach = terminal.is_refused() && !setup.sky.hosts().any(has_copy);
        let processes =
            setup.sky.hosts().filter_map(|host| self.process(host.in_cell(setup.sessions[number].cell)));
        let holders =
            processes.filter(|it| it.has_copy(terminal.session) || it.has_base(terminal.session)).count();
        let record = &mut self.env.recorder.sessions[number];
        record.report.left_behind = setup.sessions[number].lifetime.closes.map(|_| holders as u32);
        (record.report.never_reopened, record.report.out_of_reach) = (terminal.is_refused(), is_out_of_reach);
        record.end_refusal(now);
    }

    fn lacks_majority(&self, session: usize) -> bool {
        let (sky, now) = (&self.env.setup.sky, self.env.now());
        let is_gone = |host: HostId| self.is_down[host.0 as usize] || !sky.reachable(host, now);
        let halves =
            self.env.recorder.sessions[session].crew.iter().flat_map(|crew| [&crew.voters, &crew.outgoing]);
        halves
            .into_iter()
            .any(|voters| 2 * voters.iter().filter(|voter| is_gone(voter.host())).count() > voters.len())
    }

    /// Why the session cannot be served at this instant.
    fn cause(&self, number: usize) -> Cause {
        let (setup, now, id) = (self.env.setup, self.env.now(), self.terminals[number].session);
        let session = &setup.sessions[number];
        let overhead = self.env.overhead[session.site.0 as usize].iter().map(|&(host, _)| host);
        let is_capable: BTreeMap<_, _> = overhead
            .filter(|host| !self.is_down[host.0 as usize])
            .map(|host| (host, setup.can_run(session, host, now)))
            .collect();
        let any = |capable: bool, holds: fn(&Process, _) -> bool| {
            let hosts = is_capable.iter().filter(|&(_, &is)| is == capable);
            hosts.filter_map(|(host, _)| self.process(host.in_cell(session.cell))).any(|it| holds(it, id))
        };
        let source = self.env.recorder.source(number);
        let log_is_held =
            source.is_some_and(|source| self.env.network.holds_log_from(source.in_cell(session.cell)));
        match source.and_then(|source| is_capable.get(&source)) {
            Some(false) => Cause::SlowSource,
            _ if self.lacks_majority(number) => Cause::VotersOutOfReach,
            Some(true) if log_is_held => Cause::FullLink,
            Some(true) => Cause::Other,
            None if !is_capable.values().any(|&is| is) => Cause::NoCapableHost,
            None if any(true, |it, id| it.has_copy(id)) => Cause::CopyNotReady,
            None if any(true, |it, id| it.is_fetching(id)) => Cause::LateBase,
            None if any(false, |it, id| it.has_copy(id) || it.is_fetching(id)) => Cause::SlowSuccessor,
            None => Cause::NoSuccessor,
        }
    }
}
