//! What a session's stations know that it has done to the outside world, beyond its recovered log.

use statite_admin::{Operator, SessionSurvey};
use statite_protocol::wire::{Trace, Wanted};
use statite_protocol::{Lasting, Progress, Seq};

use crate::commands::session::condition::numbers;

#[derive(Default)]
pub struct Known {
    pub risks: Vec<String>,
    /// The log would call an effect that may have been rejected since.
    pub has_doubtful_effects: bool,
}

pub fn progress_of(operator: &mut Operator, session: &SessionSurvey) -> Option<Progress> {
    match operator.inspect(session.source()?, session.id()) {
        Ok(Trace::Held { progress, .. }) => progress,
        _ => None,
    }
}

pub fn known_to_stations(operator: &mut Operator, session: &SessionSurvey) -> Known {
    let id = session.id();
    let Some(facts) = operator.read_records(Wanted::Sessions(vec![id])).get(id) else {
        return Known::default();
    };
    let (Lasting { last_call, barred, track_jumps: _ }, mut risks) = (facts.lasting, Vec::new());
    let (held, unanswered) = (progress_of(operator, session), session.status().owed().effects);
    let last_rejected = facts.last_rejected.unwrap_or_default();
    let has_doubtful_effects = unanswered > 0
        && last_rejected > Seq(0)
        && held.is_none_or(|it| last_rejected > it.rejections.last().max(it.effects - unanswered));
    if has_doubtful_effects {
        risks.push(format!(
            "Its stations have a rejection of effect {last_rejected}, which its log lacks. Its unanswered effects up to that \
             one would be called again, and the service could apply them after later ones."
        ));
    }
    if last_call > Seq(0) {
        risks.push(format!(
            "Named services may have had its calls up to number {last_call}. None of those is sent again: the app is told that \
             each one without an answer in the log is unknown, even if it makes that call only now."
        ));
    }
    if barred.len() == Lasting::MOST_BARRED {
        risks.push(format!(
            "Its stations remember only {} revoked clients. Revoke again any with a higher number than {}.",
            barred.len(),
            barred.last().map_or(0, |it| it.0)
        ));
    } else if !barred.is_empty() {
        risks.push(format!("It goes on refusing {}.", numbers(&Vec::from_iter(barred))));
    }
    Known { risks, has_doubtful_effects }
}
