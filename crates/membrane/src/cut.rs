//! Taking an image of an app that keeps running.
//!
//! Another thread copies the memory while turns change it. Meanwhile the app runs the variant of its code
//! that marks a card for each page it writes. Between turns, the cards are collected: if many are marked
//! the other thread copies those pages again, and if few, they are copied on the spot and the image is
//! exact. Cards are only ever read between turns on the app's own thread, so no ordering between the two
//! threads matters beyond that of handing the cut back and forth.
//!
//! A cut can also [update](Cut::update) an earlier image, and say in which [`Lines`] it did. It finds them by comparing,
//! so the app pays nothing between the two cuts, and nothing that happened between them can be missed.

use std::{
    mem,
    ops::Range,
    sync::{Arc, Weak},
};

use statite_sys::{give_way, touch_page};

use crate::{
    Image, ImageError, Lines, PAGE,
    load::OVERHANG,
    region::{Lent, Region, release},
};

/// The most pages that are copied while the app waits: about a quarter of a millisecond's worth.
const PAGES_IN_STOP: usize = 256;

/// How much is copied between two offers of the core. Fresh memory can take 10 µs a page.
const STEP: usize = 32 * PAGE;

/// An app that grows, or writes more than that, in even the shortest round would never be cut. After this
/// many rounds it is stopped for as long as its remaining pages take.
const MOST_ROUNDS: u32 = 32;

/// A cut under way. Dropping it abandons it.
pub struct Cut {
    source: Lent,
    /// Made by the first round, so that the app's thread does not wait for the kernel.
    copy: Option<Region>,
    /// Pages whose copy is out of date.
    stale: Vec<u32>,
    /// Where the copy has been changed, if that is wanted.
    changed: Option<Lines>,
    /// The size of the image that is being updated.
    earlier_len: usize,
    rounds: u32,
    token: Arc<()>,
}

#[must_use]
pub enum Finish {
    /// The lines are those of an [update](Cut::update).
    Done(Image, Option<Lines>),
    /// Call [`Cut::copy`] and try again.
    Again(Cut),
    /// Another instance began the cut, perhaps one that this has since replaced. It is abandoned.
    Foreign,
    /// A turn has failed, and may have left the memory half changed. The cut is abandoned.
    Failed,
}

impl Cut {
    /// Has the first round overwrite an image that is no longer wanted, which is much cheaper than
    /// touching fresh memory. It copies every byte, so none of the old ones survives.
    pub fn overwrite(&mut self, spare: Image) {
        assert_eq!(self.rounds, 0, "the cut has its memory already");
        self.copy = Some(spare.memory);
    }

    /// The same, but it writes only what differs from `earlier`, and notes where. That may be any image, even one from
    /// before an upgrade.
    pub fn update(&mut self, earlier: Image) {
        self.earlier_len = earlier.memory.len();
        self.overwrite(earlier);
        self.changed = Some(Lines::default());
    }

    /// One round of copying, during which the app may run on another thread. The first takes all of memory.
    pub fn copy(&mut self) -> Result<(), ImageError> {
        let copy = match &mut self.copy {
            Some(copy) => copy,
            // The first round overwrites every byte.
            none => none.insert(release::reuse(self.source.size())?),
        };
        let added = if self.rounds == 0 { 0 } else { copy.len() }..self.source.size();
        // If the first round shrank the copy, what the earlier image held here can no longer be compared.
        if let Some(changed) = &mut self.changed {
            changed.add_all(copy.len()..added.end.min(self.earlier_len));
        }
        copy.resize(added.end)?;
        for start in added.clone().step_by(STEP) {
            if self.changed.is_none() {
                touch_page(copy, start);
            }
            take(&self.source, copy, start..added.end.min(start + STEP), &mut self.changed);
            give_way();
        }
        for pages in mem::take(&mut self.stale).chunks(PAGES_IN_STOP) {
            refresh(&self.source, copy, pages, &mut self.changed);
            give_way();
        }
        self.rounds += 1;
        Ok(())
    }
}

fn refresh(source: &Lent, copy: &mut Region, pages: &[u32], changed: &mut Option<Lines>) {
    for &page in pages {
        let start = page as usize * PAGE;
        take(source, copy, start..copy.len().min(start + PAGE + OVERHANG), changed);
    }
}

fn take(source: &Lent, copy: &mut Region, range: Range<usize>, changed: &mut Option<Lines>) {
    let Some(changed) = changed else { return source.copy_to(copy, range) };
    let mut old = [0; PAGE];
    for start in range.clone().step_by(PAGE) {
        let page = start..range.end.min(start + PAGE);
        // The source may change at any moment, so the lines are found in what was really copied.
        if !source.matches(start, &copy[page.clone()]) {
            let old = &mut old[..page.len()];
            old.copy_from_slice(&copy[page.clone()]);
            source.copy_to(copy, page.clone());
            changed.compare(start, old, &copy[page]);
        }
    }
}

/// The app's side of its cuts.
#[derive(Default)]
pub(crate) struct Cuts(Vec<Watch>);

struct Watch {
    cut: Weak<()>,
    /// Pages written since the cut last returned to the app's thread, in order.
    written: Vec<u32>,
}

impl Cuts {
    pub fn any_under_way(&mut self) -> bool {
        self.0.retain(|watch| watch.cut.strong_count() > 0);
        !self.0.is_empty()
    }

    pub fn begin(&mut self, cards: &mut [u8], source: &Lent) -> Cut {
        self.collect(cards);
        let token = Arc::new(());
        self.0.push(Watch { cut: Arc::downgrade(&token), written: Vec::new() });
        Cut {
            source: source.clone(),
            copy: None,
            stale: Vec::new(),
            changed: None,
            earlier_len: 0,
            rounds: 0,
            token,
        }
    }

    pub fn finish(&mut self, cards: &mut [u8], mut cut: Cut, header: Vec<u8>) -> Finish {
        self.collect(cards);
        let watch = self.0.iter_mut().find(|watch| watch.cut.as_ptr() == Arc::as_ptr(&cut.token));
        let Some(watch) = watch else { return Finish::Foreign };
        merge(&mut cut.stale, &mem::take(&mut watch.written));

        let has_grown = cut.copy.as_ref().is_some_and(|copy| copy.len() != cut.source.size());
        // If this fails, so does the caller's next round, which reports it.
        if cut.rounds >= MOST_ROUNDS && has_grown && cut.copy().is_err() {
            return Finish::Again(cut);
        }
        let is_quick = cut.rounds > 0 && (cut.stale.len() <= PAGES_IN_STOP || cut.rounds >= MOST_ROUNDS);
        // Memory that has grown needs fresh pages, and the kernel can take milliseconds to supply them.
        match cut.copy.take_if(|copy| is_quick && copy.len() == cut.source.size()) {
            Some(mut memory) => {
                refresh(&cut.source, &mut memory, &cut.stale, &mut cut.changed);
                Finish::Done(Image { header, memory }, cut.changed)
            }
            None => Finish::Again(cut),
        }
    }

    /// Tells every cut which cards are marked, and clears them.
    fn collect(&mut self, cards: &mut [u8]) {
        // Memory grows by sixteen pages at a time, so there is no remainder.
        let (groups, _) = cards.as_chunks_mut::<16>();
        let mut written = Vec::new();
        for (number, group) in groups.iter_mut().enumerate().filter(|(_, group)| **group != [0; 16]) {
            let pages = (number as u32 * 16..).zip(mem::take(group));
            written.extend(pages.filter(|&(_, card)| card != 0).map(|(page, _)| page));
        }
        self.0.iter_mut().for_each(|watch| merge(&mut watch.written, &written));
    }
}

fn merge(pages: &mut Vec<u32>, more: &[u32]) {
    let was_empty = pages.is_empty();
    pages.extend_from_slice(more);
    if !was_empty {
        // The stable sort finds the two sorted runs and merges them in linear time.
        pages.sort();
        pages.dedup();
    }
}
