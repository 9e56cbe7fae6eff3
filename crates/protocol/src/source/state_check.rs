//! When a source adds to a [`StateCheck`] and how much, and what it does if its followers fail one.

use std::time::Duration;

use super::Source;
use crate::context::Context;
use crate::member::{Consensus, Member};
use crate::{
    CheckedSlices, Crew, Digest, Ledger, MemberId, Note, Notice, Outcome, Position, ProtocolVersion,
    StateCheck, Step, Time, wire,
};

/// A slice is 64 KiB, and takes under 10 µs. A batch with events gets few, since those wait for them.
const SLICES_BESIDE_EVENTS: u32 = 4;
const SLICES_ALONE: u32 = 32;
/// A check gets an entry of its own once there has been none for this long.
const ALONE_AFTER: Duration = Duration::from_millis(5);

impl Source {
    /// If two voters fail a check, the copy that logged it may be the wrong one. So this source replays it on its own base,
    /// once. If that fails too, and two of those replays cannot owe that to one fault, the check is void. A new one follows.
    pub(super) fn review_failed_checks(&mut self, ctx: &mut Context, member: &mut Member) {
        let (consensus, failed) = (&member.consensus, member.consensus.failed_checks(ctx.now));
        let pairs = failed.iter().flat_map(|one| failed.iter().map(move |other| (one, other)));
        for ((host, one), (_, other)) in
            pairs.filter(|(one, other)| one.0 != other.0 && one.1.at == other.1.at)
        {
            if self.pipeline.is_some() && self.doubted_check < Some(one.at) {
                self.doubted_check = Some(one.at);
                ctx.notice(Notice::CopyFailed(format!("two voters differ from its state at {}", one.at)));
                return member.drop_copy(ctx);
            }
            if self.pipeline.is_none()
                && *host == ctx.host.id
                && one.provenance.is_separate_from(&other.provenance)
                && consensus.can_change_crew(ctx.now)
                && !consensus.crew().is_joint()
            {
                let crew = Crew { checks_void_through: consensus.end().index, ..consensus.crew().clone() };
                return member.consensus.propose_crew(ctx, crew);
            }
        }
    }
}

pub(super) struct Checker {
    /// As of the last batch that has reported.
    progress: StateCheck,
    /// The crew that `voters` is of.
    crew: Option<Position>,
    /// `None` for the founders, who each built their own state, and before version 7. Also while the crew is joint, since an
    /// objection could then keep a dead voter in it.
    voters: Option<Digest>,
    is_due: bool,
}

impl Checker {
    pub fn of(newest: &Ledger) -> Self {
        Self { progress: newest.state_check, crew: None, voters: None, is_due: false }
    }

    /// `hot` are the followers that are. A repair makes a voter before it has been seeded, and a check must begin after that.
    pub fn follow(&mut self, consensus: &Consensus, hot: &[MemberId], is_allowed: bool) {
        let crew = consensus.crew();
        if self.crew.replace(crew.since) != Some(crew.since) {
            let mut voters = crew.voters.clone();
            voters.sort();
            let are_founders = voters.iter().all(|it| consensus.spec.founders.contains(it));
            self.voters = (crew.version >= ProtocolVersion::SEVEN && !are_founders && !crew.is_joint())
                .then(|| Digest(crew.checks_void_through.0).chain(&wire::encode_for_hash(&voters)));
        }
        let are_seeded = || crew.voters.iter().all(|it| *it == consensus.me || hot.contains(it));
        let next_slice = self.voters.and_then(|it| self.progress.next_slice(it));
        self.is_due = is_allowed && next_slice.is_some_and(|next| next > 0 || are_seeded());
    }

    fn unchecked_voters(&self) -> Option<Digest> {
        self.voters.filter(|&it| self.is_due && self.progress.next_slice(it).is_some())
    }

    pub fn due_at(&self, last_batch: Time) -> Option<Time> {
        self.unchecked_voters().map(|_| last_batch + ALONE_AFTER)
    }

    pub fn next_note(&self, has_events: bool) -> Option<Note> {
        let count = if has_events { SLICES_BESIDE_EVENTS } else { SLICES_ALONE };
        let voters = self.unchecked_voters()?;
        Some(Note::Checked(CheckedSlices { voters, count, digest: Digest(0), reaches_end: false }.into()))
    }

    pub fn on_ran(&mut self, outcome: &Outcome) {
        if self.voters.is_none_or(|it| self.progress.next_slice(it).is_none()) {
            return;
        }
        for step in &outcome.steps {
            if let Step::Note(Note::Checked(slices)) = step {
                self.progress.note(outcome.position.index, slices);
            }
        }
    }
}
