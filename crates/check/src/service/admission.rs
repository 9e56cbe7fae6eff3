//! The part of promise 16 that compares sessions with each other.

use crate::violation::Check;
use crate::{Overload, SessionFindings};

/// New sessions are refused first: no running session may be refused while a session that opened under overload is
/// served.
pub(crate) fn judge(number: usize, overload: &Overload, sessions: &[SessionFindings]) -> Check {
    let (new, running): (Vec<_>, Vec<_>) =
        sessions.iter().partition(|it| overload.new_sessions.contains(&it.session));
    let refusals = |session: &SessionFindings| {
        session.excuses.iter().filter(|it| it.overload == number).map(|it| it.refused_s).collect::<Vec<_>>()
    };
    for new in new {
        let Some(served_s) = new.first_served_s else { continue };
        // Once the new session has itself been refused, it takes no capacity from the others.
        let new_refused_s = refusals(new).into_iter().find(|&at| at > served_s).unwrap_or(f64::INFINITY);
        let suffers =
            |it: &&&SessionFindings| refusals(it).iter().any(|at| (served_s..new_refused_s).contains(at));
        if let Some(running) = running.iter().find(suffers) {
            return Err(format!(
                "session {} opened under overload and was being served when session {} was refused",
                new.session, running.session
            ));
        }
    }
    Ok(())
}
