//! Puts the requests to a service that honours keys before [`Attempts`], which has the rules for repeats. Only statuses and
//! headers say what an answer means.

use std::time::Duration;

use crate::attempts::{Attempts, FIRST_SILENCE};
use crate::{HttpAnswer, RequestEnd, RequestId, Seq, ServiceAnswer, Term, Time, is_gateway_error};

/// A request is given a second more for each so many bytes of its body. A proxy that has taken it all at once shows no
/// progress while it passes it on.
const SLOW_UPLOAD_BYTES: usize = 512 << 10;

#[derive(Default)]
pub(super) struct Repeats {
    /// The latest request, until it has ended or has been silent up to this time.
    attempt: Option<(RequestId, Time)>,
    /// How many earlier ones are open.
    left_open: u32,
    /// The answers that may yet turn out to be the call's. [`Attempts`] keeps no headers.
    answers: Vec<HttpAnswer>,
}

impl Repeats {
    /// The silence that it is allowed doubles with each request that is left open.
    pub fn on_request(&mut self, now: Time, id: RequestId, body_bytes: usize) {
        let upload = Duration::from_secs((body_bytes / SLOW_UPLOAD_BYTES) as u64);
        self.attempt = Some((id, now + upload + FIRST_SILENCE * 2u32.saturating_pow(self.left_open)));
    }

    /// See [`Attempts::adopt`].
    pub fn adopt(&mut self, now: Time, attempts: &mut Attempts, (call, term): (Seq, Term), id: RequestId) {
        self.left_open += 1;
        attempts.adopt(now, term, call, id);
    }

    /// Leaves a silent request open, so that another can follow it. Returns when to do this again.
    pub fn watch(&mut self, now: Time, attempts: &mut Attempts, term: Term) -> Time {
        if let Some((id, _)) = self.attempt.take_if(|(_, silent_at)| now >= *silent_at) {
            self.left_open += 1;
            attempts.on_answer(now, term, ServiceAnswer::Awaited(id));
        }
        self.attempt.map_or(Time::NEVER, |(_, silent_at)| silent_at)
    }

    /// Returns the call's answer, if it has one now.
    pub fn on_end(
        &mut self,
        now: Time,
        attempts: &mut Attempts,
        (call, term): (Seq, Term),
        id: RequestId,
        end: RequestEnd,
    ) -> Option<HttpAnswer> {
        let mut meaning = meaning(call, &end);
        if self.attempt.take_if(|(latest, _)| *latest == id).is_none() {
            self.left_open -= 1;
            meaning = ServiceAnswer::Late(id, meaning.into());
        }
        if let RequestEnd::Answered { answer, .. } = end {
            self.answers.retain(|it| (it.status, &it.body) != (answer.status, &answer.body));
            self.answers.push(answer);
        }
        let chosen =
            attempts.on_answer(now, term, meaning).and_then(|it| it.to_effect()).and_then(|(_, chosen)| {
                self.answers.iter().find(|it| (it.status, &it.body) == (chosen.status, &chosen.body)).cloned()
            });
        if self.left_open == 0 && self.attempt.is_none() {
            self.answers.clear();
        }
        chosen
    }
}

fn meaning(number: Seq, end: &RequestEnd) -> ServiceAnswer {
    let (answer, has_broken_off, retry_after, is_direct) = match *end {
        RequestEnd::Answered { ref answer, has_broken_off, retry_after, is_direct } => {
            (answer, has_broken_off, retry_after, is_direct)
        }
        RequestEnd::Unsent(_) | RequestEnd::Invalid(_) => return ServiceAnswer::Unhandled,
        RequestEnd::Lost(_) => return ServiceAnswer::Failed,
    };
    let (status, body) = (answer.status, answer.body.clone());
    if matches!(status, 408 | 425 | 429) || is_gateway_error(status) {
        return ServiceAnswer::Postponed { status, retry_after };
    }
    let mut meaning = match answer.is_cut {
        true => ServiceAnswer::Cut { number, status, body },
        false => ServiceAnswer::Effect { number, status, body },
    };
    let says_running = status >= 400 && retry_after.is_some();
    if says_running || matches!(status, 409 | 423) {
        meaning =
            ServiceAnswer::Conflict { answer: meaning.into(), status, says_running, is_direct, retry_after };
    }
    if has_broken_off { ServiceAnswer::Broken(meaning.into()) } else { meaning }
}
