//! Founding a session from a base, and finding out whether its original could still emit.

use std::io::{self, BufWriter, Write};
use std::time::{Duration, Instant};

use bytes::Bytes;
use statite_protocol::wire::{Request, Response, Trace, Wanted};
use statite_protocol::{Ancestor, Crew, HostId, MemberId, Progress, SessionId, SessionSpec, Term};
use statite_sky::ProcessId;

use super::{Call, NewSession, Operator, OperatorError, Reply, SessionSurvey, Survey, done};

/// One part for each round trip, which keeps an upload from crowding live traffic out.
const PART_BYTES: usize = 1 << 20;
/// Well under the time after which a founder's reservation expires.
const RENEW_AFTER: Duration = Duration::from_secs(5);

/// Writes the first base of the session with the given id.
pub type WriteBase<'a> = &'a dyn Fn(SessionId, &mut dyn Write) -> io::Result<()>;

/// What has become of a session, as far as the hosts that answer can tell.
#[derive(Debug)]
pub enum Liveness {
    /// It runs no turn unless an operator resumes it, and cannot once it is closed.
    /// It comes with how far it has got, if that is known, and the crew whose history that is of.
    Stopped(Option<Box<(Progress, Crew)>>),
    /// It is running, or will be again by itself.
    Alive(SessionSurvey),
    /// Hosts that may hold it do not answer, or none has heard of it.
    Unknown,
}

impl Operator {
    /// Like [`create`](Self::create). The base is on the disks of two founders or more when this succeeds.
    /// The session runs nothing until it has [taken ownership](Self::take_ownership).
    pub fn restore(
        &mut self,
        new: &NewSession,
        ancestors: &[Ancestor],
        write_base: WriteBase,
    ) -> Result<SessionSpec, OperatorError> {
        let spec = self.choose_founders(new, |operator, spec| {
            spec.ancestors = ancestors.to_vec();
            operator.upload_base(spec, write_base)
        })?;
        self.found(spec, Call::FoundFromBase).inspect(|spec| self.await_every_founders_disk(spec))
    }

    fn upload_base(
        &mut self,
        spec: &SessionSpec,
        write_base: WriteBase,
    ) -> Result<(), (HostId, OperatorError)> {
        let (session, founders, renewed) = (spec.id(), spec.founders, Instant::now());
        let mut upload = Upload { operator: self, session, founders, offset: 0, renewed, failure: None };
        let mut output = BufWriter::with_capacity(PART_BYTES, &mut upload);
        let written = write_base(session, &mut output).and_then(|()| output.flush());
        // Dropping it would send what is left in it, even after a failure.
        drop(output.into_parts());
        // A founder that has begun to drain can still be passed over now, but not once another has founded.
        let written = written.and_then(|()| upload.renew());
        let unwritable = |cause| (founders[0].host(), OperatorError::UnwritableBase(cause));
        written.map_err(|cause| upload.failure.unwrap_or_else(|| unwritable(cause)))
    }

    pub fn inspect(&mut self, host: HostId, session: SessionId) -> Result<Trace, OperatorError> {
        match self.call(host, &Call::Node(Request::Inspect(session)))? {
            Reply::Node(Response::Trace(trace)) => Ok(trace),
            _ => Err(OperatorError::Garbled(host)),
        }
    }

    /// What each host that answered the survey has of the session, if it still answers.
    pub(super) fn traces(&mut self, survey: &Survey, session: SessionId) -> Vec<(ProcessId, Trace)> {
        let hosts = survey.answering_in(None);
        let replies = self.call_each(&hosts, &Call::Node(Request::Inspect(session)));
        let trace = |(&host, reply)| match reply {
            Ok(Reply::Node(Response::Trace(trace))) => Some((host, trace)),
            _ => None,
        };
        hosts.iter().zip(replies).filter_map(trace).collect()
    }

    /// The latest term in which a session is known to have had a source.
    pub fn last_term(&mut self, survey: &Survey, session: SessionId) -> Term {
        let held = survey.get(session).map(|it| it.status().log_end.term);
        let ended = self.traces(survey, session).into_iter().filter_map(|(_, trace)| match trace {
            Trace::Retired(tombstone) => tombstone.ending.map(|_| tombstone.crew.since.term),
            Trace::Held { .. } | Trace::Nothing => None,
        });
        let recorded = self.read_records(Wanted::Sessions(vec![session])).last_term(session);
        held.or(ended.max()).unwrap_or_default().max(recorded)
    }

    pub fn liveness(&mut self, survey: &Survey, session: SessionId) -> Liveness {
        let traces = self.traces(survey, session);
        let tombstones = || {
            traces
                .iter()
                .filter_map(|(_, trace)| if let Trace::Retired(it) = trace { Some(it) } else { None })
        };
        // A tombstone records progress only if the close was committed.
        if let Some(reached) = tombstones().find_map(|it| Some((it.progress.clone()?, it.crew.clone()))) {
            return Liveness::Stopped(Some(reached.into()));
        }
        let surveyed = survey.get(session);
        if let Some(surveyed) = surveyed.clone().filter(SessionSurvey::may_run) {
            return Liveness::Alive(surveyed);
        }
        if let Some(surveyed) = &surveyed
            && let Some((_, Trace::Held { progress: Some(progress), confirmed: true, .. })) =
                traces.iter().find(|(host, _)| *host == surveyed.processes()[0])
        {
            return Liveness::Stopped(Some((progress.clone(), surveyed.status().crew.clone()).into()));
        }

        // Any other answer may come from stale disks, while the session runs on hosts that those disks have no
        // record of.
        let mut silent = self.cluster.file.book.processes();
        // A session never leaves its cell, so any sign of it rules the other cells out.
        let sign = traces.iter().find(|(_, trace)| matches!(trace, Trace::Held { .. } | Trace::Retired(_)));
        silent.retain(|process| sign.is_none_or(|(knowing, _)| knowing.cell == process.cell));
        silent.retain(|host| traces.iter().all(|(other, _)| other != host));
        let is_known = surveyed.is_some() || tombstones().any(|tombstone| tombstone.ending.is_some());
        if is_known && silent.is_empty() { Liveness::Stopped(None) } else { Liveness::Unknown }
    }
}

/// Sends each part to all three founders.
struct Upload<'a> {
    operator: &'a mut Operator,
    session: SessionId,
    founders: [MemberId; 3],
    offset: u64,
    renewed: Instant,
    failure: Option<(HostId, OperatorError)>,
}

impl Upload<'_> {
    fn renew(&mut self) -> io::Result<()> {
        self.renewed = Instant::now();
        self.tell_founders(|member| Call::Node(Request::Renew(member)))
    }

    fn tell_founders(&mut self, call: impl Fn(MemberId) -> Call) -> io::Result<()> {
        let replies = self.operator.call_all(self.founders.map(|member| (member.host(), call(member))));
        let mut outcomes = self.founders.map(MemberId::host).into_iter().zip(replies);
        self.failure = outcomes.find_map(|(host, reply)| Some((host, done(host, reply).err()?)));
        self.failure.as_ref().map_or(Ok(()), |(_, error)| Err(io::Error::other(error.to_string())))
    }
}

impl Write for Upload<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.renewed.elapsed() > RENEW_AFTER {
            self.renew()?;
        }
        let (session, offset) = (self.session, self.offset);
        let part = Bytes::copy_from_slice(&bytes[..bytes.len().min(PART_BYTES)]);
        self.tell_founders(|_| Call::PutBase { session, offset, part: part.clone() })?;
        self.offset += part.len() as u64;
        Ok(part.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
