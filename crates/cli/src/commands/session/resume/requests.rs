//! What `resume` asks of the source, and how it learns that no fault can take that back.

use miette::{IntoDiagnostic, Result, bail};
use statite_admin::{Call, Operator, OperatorError, Reply, SessionSurvey};
use statite_protocol::Position;
use statite_protocol::wire::{Request, Response, Resume, SessionStatus, State};

use super::{Options, awaits_confirmation, describe};

/// Repeats the request until some source says that its outcome is committed and noted.
pub fn end_suspension(
    operator: &mut Operator,
    session: &mut SessionSurvey,
    position: Position,
    args: &Options,
) -> Result<()> {
    let request = Request::EndSuspension { session: session.id(), position, drops_event: args.drop_event };
    let outcome = operator.within(args.wait, |operator| ask_source(operator, session, request.clone()));
    let Some(outcome) = outcome else {
        bail!(
            "it is not known whether {} has {}: {}. Before you repeat the command, see whether `statite session show` \
             still names that event",
            args.session,
            if args.drop_event { "dropped the event" } else { "been resumed" },
            describe(session)
        );
    };
    // The session may be on its way to another host.
    operator.within(args.wait, |operator| {
        if session.state().is_none() {
            follow(operator, session);
        }
        session.state().map(drop)
    });
    outcome.into_diagnostic()
}

/// `None` unless it is done or refused. `session` is then brought up to date.
fn ask_source(
    operator: &mut Operator,
    session: &mut SessionSurvey,
    request: Request,
) -> Option<Result<(), OperatorError>> {
    let reply = session.source().map(|source| operator.call(source, &Call::Node(request)));
    follow(operator, session);
    match reply? {
        Ok(Reply::Node(Response::Done)) => Some(Ok(())),
        Err(refusal @ OperatorError::Refused { .. }) => Some(Err(refusal)),
        _ => None,
    }
}

fn follow(operator: &mut Operator, session: &mut SessionSurvey) {
    if let Some(now) = operator.follow(session) {
        *session = now;
    }
}

/// Repeats the request, because it is lost if the source fails. It stops once the recovered log is confirmed.
pub fn ask_until_changed(
    operator: &mut Operator,
    mut session: SessionSurvey,
    resume: &Resume,
    args: &Options,
) -> Result<SessionSurvey> {
    let was_unconfirmed = awaits_confirmation(&session);
    let is_same_halt = |now: &SessionSurvey| was_unconfirmed && awaits_confirmation(now);
    let request = Call::Node(Request::Resume { session: session.id(), resume: resume.clone() });
    let (mut agreed_in, mut refusal) = (None, None);
    let changed = operator.within(args.wait, |operator| {
        let term = session.status().term;
        if let Some(source) = session.source().filter(|_| is_same_halt(&session) && agreed_in != Some(term)) {
            let outcome = operator.call(source, &request);
            agreed_in = outcome.is_ok().then_some(term);
            refusal = outcome.err().filter(|error| matches!(error, OperatorError::Refused { .. }));
        }
        session = operator.follow(&session)?;
        (session.source().is_some() && session.state().is_some() && !is_same_halt(&session)).then_some(())
    });
    refusal.filter(|_| changed.is_none()).map_or(Ok(session), Err).into_diagnostic()
}

/// A source says that it serves as soon as that is committed, which is before a station has noted it.
///
/// A loss may also be accepted after the confirmation. Hosts keep what the recovery left out until that is logged.
pub fn await_note(
    operator: &mut Operator,
    session: &mut SessionSurvey,
    late_acceptance: Option<&Resume>,
    args: &Options,
) -> Result<()> {
    let mut through = None;
    let outcome = operator.within(args.wait, |operator| {
        if !matches!(session.state(), None | Some(State::Serving | State::Overloaded)) {
            return Some(Ok(()));
        }
        let (id, SessionStatus { term, crew, committed, .. }) = (session.id(), session.status());
        let acceptance = late_acceptance.filter(|_| crew.loss_accepted < crew.reformed);
        let request = if let Some(resume) = acceptance {
            Request::Resume { session: id, resume: resume.clone() }
        } else {
            through.take_if(|(earlier, _)| earlier != term);
            let &mut (_, through) = through.get_or_insert((*term, crew.since.index.max(*committed)));
            Request::AwaitNote { session: id, through }
        };
        match ask_source(operator, session, request) {
            Some(Ok(())) if acceptance.is_some() => None,
            outcome => outcome,
        }
    });
    let Some(outcome) = outcome else {
        bail!("no station has noted that {} carries on; try again", args.session)
    };
    outcome.into_diagnostic()
}
