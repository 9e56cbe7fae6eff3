//! Answers that the log may not have yet, and which hosts keep them.
//!
//! A host keeps each answer that it gets until it sees that committed. Its fence and its reports say only how far those
//! go, so a handover's pause waits for none of their bytes. The source fetches them one at a time, and keeps them in
//! its turn. See `journal/answers-across-handovers.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{LOST_AFTER, REPORT_WITHIN};
use crate::wire::{Keeper, KeptAnswer};
use crate::{HostId, Seq, Time};

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct KeptAnswers {
    here: BTreeMap<Seq, KeptAnswer>,
    elsewhere: BTreeMap<HostId, Fetch>,
}

/// The fetching of one other host's answers.
#[derive(Default)]
struct Fetch {
    /// The last effect whose answer that host keeps.
    last: Seq,
    /// Nothing up to here is wanted of it.
    done: Seq,
    /// It counts as lost from then on, unless there is news of it.
    until: Time,
    /// When the next answer was first asked for, and how often it has been.
    asked: Option<(Time, u32)>,
}

impl Fetch {
    fn is_under_way(&self, now: Time) -> bool {
        self.done < self.last && now < self.until
    }

    fn skip_through(&mut self, effect: Seq) {
        if effect > self.done {
            (self.done, self.asked) = (effect, None);
        }
    }

    /// The waits double, since a long answer may still be crossing a slow link.
    fn ask_at(&self) -> Time {
        self.asked.map_or(Time::ZERO, |(first, times)| first + ASK_AGAIN_AFTER * ((1 << times) - 1))
    }
}

impl KeptAnswers {
    /// The first success stands.
    pub(super) fn keep(&mut self, new: KeptAnswer) {
        let stands = |old: &KeptAnswer| old.term > new.term || (old.is_success() && old.suffix == new.suffix);
        if !self.here.get(&new.effect).is_some_and(stands) {
            self.here.insert(new.effect, new);
        }
    }

    pub(super) fn get(&self, effect: Seq) -> Option<&KeptAnswer> {
        self.here.get(&effect)
    }

    pub fn first_from(&self, effect: Seq) -> Option<&KeptAnswer> {
        self.here.range(effect..).map(|(_, answer)| answer).next()
    }

    pub fn forget_through(&mut self, committed: Seq) {
        self.here = self.here.split_off(&committed.next());
    }

    /// This host, and those whose answers it has yet to fetch.
    pub(super) fn keepers(&self, now: Time, me: HostId) -> Vec<Keeper> {
        let own = self.here.keys().last().map(|&last| Keeper { host: me, last, wait: REPORT_WITHIN });
        let others = self.elsewhere.iter().filter(|(_, it)| it.is_under_way(now));
        others
            .map(|(&host, it)| Keeper { host, last: it.last, wait: it.until.since(now) })
            .chain(own)
            .collect()
    }

    pub(super) fn on_fence(&mut self, now: Time, me: HostId, keepers: &[Keeper]) {
        self.elsewhere.clear();
        keepers.iter().filter(|it| it.host != me).for_each(|it| self.hear_of(now, it));
    }

    pub(super) fn hear_of(&mut self, now: Time, keeper: &Keeper) {
        let fetch = self.elsewhere.entry(keeper.host).or_default();
        if now >= fetch.until {
            fetch.asked = None;
        }
        (fetch.last, fetch.until) = (fetch.last.max(keeper.last), now + keeper.wait);
    }

    /// `answer` is the first that the host keeps from the effect `asked` on.
    pub fn on_reply(&mut self, from: HostId, asked: Seq, answer: Option<KeptAnswer>) {
        if let Some(fetch) = self.elsewhere.get_mut(&from).filter(|it| it.done.next() == asked) {
            fetch.skip_through(answer.as_ref().map_or(fetch.last, |it| it.effect));
        }
        answer.into_iter().for_each(|it| self.keep(it));
    }

    /// Calls `ask` for each question that is due about the effects after `answered`. Returns when to do this again.
    pub fn fetch(&mut self, now: Time, answered: Seq, mut ask: impl FnMut(HostId, Seq)) -> Time {
        let mut next = Time::NEVER;
        for (&host, fetch) in &mut self.elsewhere {
            fetch.skip_through(answered);
            // It can be heard and not reached.
            if fetch.asked.is_some_and(|(first, _)| now.since(first) >= LOST_AFTER) {
                fetch.skip_through(fetch.last);
            }
            if fetch.is_under_way(now) {
                if now >= fetch.ask_at() {
                    fetch.asked.get_or_insert((now, 0)).1 += 1;
                    ask(host, fetch.done.next());
                }
                next = next.min(fetch.ask_at()).min(fetch.until);
            }
        }
        next
    }

    /// Until when this effect's answer may still come from another host.
    pub(super) fn awaited_until(&self, effect: Seq) -> Time {
        let may_have_it = self.elsewhere.values().filter(|it| it.done < effect && effect <= it.last);
        may_have_it.map(|it| it.until).max().unwrap_or(Time::ZERO)
    }

    /// Whether `host` keeps answers beyond `answered` that have yet to be fetched.
    pub fn are_wanted_of(&self, host: HostId, answered: Seq) -> bool {
        self.elsewhere.get(&host).is_some_and(|it| it.done.max(answered) < it.last)
    }
}
