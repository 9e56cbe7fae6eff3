//! Piecing a history together when no host can read the whole of its log.

use std::cmp::Reverse;

use statite_admin::{Call, Operator, OperatorError, Reply, SessionSurvey};
use statite_protocol::wire::{FormerLog, SessionStatus};
use statite_protocol::{HostId, Index, Position};

use super::plan::{End, Plan, Stretch, own_crew, stretch};

/// For each base, the plan that goes as far towards `end` as entries can be read. The most advanced is first.
pub(super) fn readable_plans(
    operator: &mut Operator,
    session: &SessionSurvey,
    end: End,
) -> Result<Vec<Plan>, OperatorError> {
    let former: Vec<_> = own_crew(session).flat_map(|(host, held)| former_logs(*host, held)).collect();
    let mut logs: Vec<_> = own_crew(session).chain(&former).collect();
    logs.sort_by_key(|(_, held)| Reverse(held.log_end));
    let mut plans = Vec::new();
    for (base_host, held) in &logs {
        let Some(base) = held.base.filter(|base| base.term <= end.through.term) else { continue };
        let (mut stretches, mut last) = (vec![stretch(*base_host, held, base)], base);
        let mut committed = if held.committed < held.log_start { held.committed } else { base.index };
        while let Some((next, held)) = next_stretch(operator, &logs, last, end.through)? {
            last = next.through;
            // A log that ends in an earlier term may have entries that were replaced.
            let known = if held.log_end.term == end.through.term { end.committed } else { held.committed };
            committed = committed.max(known.min(last.index));
            stretches.push(next);
        }
        let short = End { through: last, confirmed: false, is_last: false, committed };
        plans.push(Plan {
            session: session.id(),
            base_host: *base_host,
            base,
            stretches,
            end: if last == end.through {
                End { committed: committed.max(end.committed), ..end }
            } else {
                short
            },
            reformed: session.status().crew.reformed,
        });
    }
    plans.sort_by_key(|plan| Reverse((plan.end.through, plan.base)));
    Ok(plans)
}

/// Each as if it were another holder. Only its start is known to be committed, and not even that if it may be a base
/// that no log reached, from before the term in which the present log starts or from beyond its end.
fn former_logs(host: HostId, held: &SessionStatus) -> impl Iterator<Item = (HostId, SessionStatus)> {
    held.former_logs.iter().map(move |&FormerLog { start, end, base }| {
        let (log_start, log_start_term) = (start.index, start.term);
        let is_of_another_log = start.term < held.log_start_term || start > held.served_end();
        let committed = if start == end && is_of_another_log { Index(0) } else { start.index };
        (host, SessionStatus { log_start, log_start_term, log_end: end, committed, base, ..held.clone() })
    })
}

/// Entries that follow `last`, from the first of `logs` that can read any.
fn next_stretch<'a>(
    operator: &mut Operator,
    logs: &[&'a (HostId, SessionStatus)],
    last: Position,
    limit: Position,
) -> Result<Option<(Stretch, &'a SessionStatus)>, OperatorError> {
    for (host, held) in logs {
        let mut after = positions(operator, logs, *host, held, last.index.next())?;
        after.retain(|position| position.index <= limit.index && position.term <= limit.term);
        let (Some(first), Some(&through)) = (after.first(), after.last()) else { continue };
        let next = stretch(*host, held, through);
        // Only one source writes in each term. Across terms, the log must be seen to have `last`.
        if first.term == last.term
            || next.log_start == last
            || positions(operator, logs, *host, held, last.index)?.first() == Some(&last)
        {
            let through = rejoins(operator, logs, held, &after)?.unwrap_or(through);
            return Ok(Some((Stretch { through, ..next }, held)));
        }
    }
    Ok(None)
}

/// The first of `borrowed` from which a log that ends in a later term than `lender` goes on. The rest must be left, since
/// it may have been replaced, and nothing would follow it.
fn rejoins(
    operator: &mut Operator,
    logs: &[&(HostId, SessionStatus)],
    lender: &SessionStatus,
    borrowed: &[Position],
) -> Result<Option<Position>, OperatorError> {
    for (host, held) in logs.iter().filter(|(_, held)| held.log_end.term > lender.log_end.term) {
        for &last in borrowed.iter().filter(|it| it.index >= held.log_start) {
            let Some(&first) = positions(operator, logs, *host, held, last.index.next())?.first() else {
                continue;
            };
            if first.term == last.term || stretch(*host, held, first).log_start == last {
                return Ok(Some(last));
            }
            break;
        }
    }
    Ok(None)
}

/// Empty if the host lacks the entry at `from`, or cannot read it. They end before an upgrade whose bundle is not
/// beside any of `logs`, since nothing from there on could be replayed.
fn positions(
    operator: &mut Operator,
    logs: &[&(HostId, SessionStatus)],
    host: HostId,
    held: &SessionStatus,
    from: Index,
) -> Result<Vec<Position>, OperatorError> {
    // The host could read the entries of its other logs too.
    if from <= held.log_start || from > held.log_end.index {
        return Ok(Vec::new());
    }
    match operator.call(host, &Call::ReadLog { session: held.session, from }) {
        Ok(Reply::Entries(entries)) if entries.first().is_some_and(|it| it.position.index == from) => {
            let mut is_held = |bundle| {
                logs.iter().any(|(host, _)| {
                    matches!(operator.call(*host, &Call::HasBundle(bundle)), Ok(Reply::HasBundle(true)))
                })
            };
            let usable = entries.iter().take_while(|entry| entry.upgrade().is_none_or(&mut is_held));
            Ok(usable.map(|entry| entry.position).collect())
        }
        Ok(_) => Err(OperatorError::Garbled(host)),
        Err(OperatorError::Refused { .. }) => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}
