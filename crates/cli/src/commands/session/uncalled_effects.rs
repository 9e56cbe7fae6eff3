//! A session that was closed by force without a source leaves no record of its rejections. But a rejected effect does
//! harm only if it is called after a later one was applied, and the outside service may show that none was.

use statite_admin::{Call, Operator, Reply, Survey};
use statite_host::archive::SavedState;
use statite_protocol::{Seq, ServicePosition, Term, inherited_effects};

use crate::commands::cluster::by_urgency;

/// A host may be unable to reach the service.
const HOSTS_ASKED: usize = 3;

/// If the service has applied no effect of the saved session after the last that the save has an answer to, returns
/// the term from which it now takes them. The saved session must be closed, since this shuts it out.
pub fn term_if_none_was_applied(
    operator: &mut Operator,
    survey: &Survey,
    state: &SavedState,
) -> Option<Term> {
    let seen = unchanged_position(operator, survey, state, state.term)?.term;
    // A call that is still on its way is rejected from here on.
    let term = Term(seen.max(state.term).0.checked_add(1)?);
    unchanged_position(operator, survey, state, term).map(|_| term)
}

fn unchanged_position(
    operator: &mut Operator,
    survey: &Survey,
    state: &SavedState,
    term: Term,
) -> Option<ServicePosition> {
    let spec = &state.saved.spec;
    let call = Call::ServicePosition { service: state.service.clone()?, session: spec.id(), term };
    let (answering, hosts) = (survey.answering_in(None), by_urgency(operator.cluster()));
    let mut asked = hosts.into_iter().filter(|it| answering.contains(it)).take(HOSTS_ASKED);
    let stated = asked.find_map(|host| match operator.call(host, &call) {
        Ok(Reply::ServicePosition(stated)) => Some(stated),
        _ => None,
    })??;
    let effects = Seq(stated.effects.0.saturating_add(inherited_effects(&spec.ancestors).0));
    Some(ServicePosition { effects, ..stated }).filter(|&it| state.ledger.ends_with_last_answer(it))
}
