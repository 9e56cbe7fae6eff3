//! Gives a busy thread the blocks that it has freed last, while those are still in its processor's cache.
//!
//! mimalloc goes through a whole page of blocks before it uses one again, and returns a block to the thread that allocated it.
//! Either way the next allocation waits for memory, which takes as long as twenty allocations should.

#![allow(unsafe_code)]

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::mem::MaybeUninit;
use std::ptr;

use mimalloc::MiMalloc;

/// Every block of a class has this alignment. The smallest classes are this far apart.
const STEP: usize = 16;
/// Above this there are four classes to each doubling, as in mimalloc, so rounding up wastes nothing more.
const LAST_STEP: usize = 128;
const LARGEST: usize = 32 << 10;
const CLASSES: usize = Class::of_size(LARGEST).index + 1;
/// What a thread keeps of each class. The count is no power of two, or all the stacks would compete for the same cache lines.
const MOST_BLOCKS: usize = 504;
const MOST_BYTES: usize = 256 << 10;

/// mimalloc, with a cache in front of it for the threads that [ask for one](with_block_cache).
///
/// Buffers are made on one thread and freed on another for every batch. The C library's allocator spent a quarter of the live
/// thread's time on that.
pub struct Heap;

// It has no destructor, so it can be read while the thread ends.
thread_local!(static CACHE: Cell<*mut Cache> = const { Cell::new(ptr::null_mut()) });

struct Cache {
    counts: [u16; CLASSES],
    stacks: Box<[MaybeUninit<*mut u8>]>,
}

#[derive(Clone, Copy, PartialEq)]
struct Class {
    index: usize,
    size: usize,
}

impl Class {
    #[inline]
    fn of(layout: Layout) -> Option<Self> {
        (layout.size() <= LARGEST && layout.align() <= STEP).then(|| Self::of_size(layout.size()))
    }

    #[inline]
    const fn of_size(size: usize) -> Self {
        let last_byte = size.saturating_sub(1);
        if last_byte < LAST_STEP {
            return Self { index: last_byte / STEP, size: (last_byte / STEP + 1) * STEP };
        }
        let (doublings, shift) = (last_byte.ilog2() - LAST_STEP.ilog2(), last_byte.ilog2() - 2);
        let quarters = last_byte >> shift;
        Self {
            index: LAST_STEP / STEP + 4 * doublings as usize + quarters - 4,
            size: (quarters + 1) << shift,
        }
    }

    fn layout(self) -> Layout {
        Layout::from_size_align(self.size, STEP).expect("a class is small")
    }

    #[inline]
    fn pop(self) -> Option<*mut u8> {
        // SAFETY: only this thread has the pointer, which is null unless the cache is alive. Nothing here allocates, so
        // there is no second reference.
        let cache = unsafe { CACHE.get().as_mut() }?;
        let count = &mut cache.counts[self.index];
        *count = count.checked_sub(1)?;
        // SAFETY: every place below the count has been written.
        Some(unsafe { cache.stacks[self.index * MOST_BLOCKS + usize::from(*count)].assume_init() })
    }

    /// Returns whether the block was kept.
    #[inline]
    fn push(self, block: *mut u8) -> bool {
        // SAFETY: as in `pop`.
        let Some(cache) = (unsafe { CACHE.get().as_mut() }) else { return false };
        let count = usize::from(cache.counts[self.index]);
        let has_room = count < MOST_BLOCKS && count * self.size < MOST_BYTES;
        if has_room {
            cache.stacks[self.index * MOST_BLOCKS + count].write(block);
            cache.counts[self.index] += 1;
        }
        has_room
    }
}

// SAFETY: every block comes from mimalloc. On every thread, one that has a class gets that class's whole layout, and so can
// serve any later request of the class.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        // SAFETY: neither size is zero.
        class
            .and_then(Class::pop)
            .unwrap_or_else(|| unsafe { MiMalloc.alloc(class.map_or(layout, Class::layout)) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        let class = Class::of(layout);
        // SAFETY: as in `alloc`, and a block of the class has at least the size that is asked for.
        unsafe {
            let cached = class.and_then(Class::pop).inspect(|block| block.write_bytes(0, layout.size()));
            cached.unwrap_or_else(|| MiMalloc.alloc_zeroed(class.map_or(layout, Class::layout)))
        }
    }

    #[inline]
    unsafe fn dealloc(&self, block: *mut u8, layout: Layout) {
        let class = Class::of(layout);
        if !class.is_some_and(|class| class.push(block)) {
            // SAFETY: it was allocated with this layout.
            unsafe { MiMalloc.dealloc(block, class.map_or(layout, Class::layout)) }
        }
    }

    #[inline]
    unsafe fn realloc(&self, block: *mut u8, old: Layout, size: usize) -> *mut u8 {
        // SAFETY: the caller vouches for the new layout, and for the block. Two blocks do not overlap.
        unsafe {
            let new = Layout::from_size_align_unchecked(size, old.align());
            match (Class::of(old), Class::of(new)) {
                (None, None) => MiMalloc.realloc(block, old, size),
                (from, to) if from == to => block,
                _ => {
                    let moved = self.alloc(new);
                    if !moved.is_null() {
                        moved.copy_from_nonoverlapping(block, size.min(old.size()));
                        self.dealloc(block, old);
                    }
                    moved
                }
            }
        }
    }
}

impl Drop for Cache {
    fn drop(&mut self) {
        CACHE.set(ptr::null_mut());
        for (stack, count) in self.stacks.chunks(MOST_BLOCKS).zip(self.counts) {
            // SAFETY: these are mimalloc's blocks, and nothing else has them.
            stack[..count.into()]
                .iter()
                .for_each(|it| unsafe { libmimalloc_sys::mi_free(it.assume_init().cast()) });
        }
    }
}

/// Runs `work` with a cache of up to 8 MiB. That is worth it for a thread that allocates in every millisecond.
pub fn with_block_cache<T>(work: impl FnOnce() -> T) -> T {
    let mut cache = Cache { counts: [0; CLASSES], stacks: Box::new_uninit_slice(CLASSES * MOST_BLOCKS) };
    CACHE.set(&raw mut cache);
    work()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[global_allocator]
    static HEAP: Heap = Heap;

    #[test]
    fn each_class_has_one_size_which_fits_all_its_requests() {
        let mut sizes = [None; CLASSES];
        for size in 1..=LARGEST {
            let class = Class::of_size(size);
            assert!((size..size + STEP.max(size / 4 + 1)).contains(&class.size), "{size}");
            assert_eq!(*sizes[class.index].get_or_insert(class.size), class.size);
        }
    }

    #[test]
    fn the_block_that_was_freed_last_comes_back_first_even_if_another_thread_made_it() {
        let foreign = std::thread::spawn(|| vec![7_u8; 1000]).join().unwrap();
        with_block_cache(|| {
            let address = foreign.as_ptr().addr();
            drop(foreign);
            let zeroed = std::hint::black_box(vec![0_u8; 1024]);
            assert_eq!((zeroed.as_ptr().addr(), &zeroed[..]), (address, &[0; 1024][..]));
        });
    }

    #[test]
    fn blocks_keep_their_bytes_as_they_grow_and_shrink_and_overflow_the_cache() {
        with_block_cache(|| {
            let mut blocks = vec![Vec::new(); 2 * MOST_BLOCKS];
            for size in [1, 16, 17, 130, 9, 3000, LARGEST + 1, LARGEST, 100] {
                for (number, block) in blocks.iter_mut().enumerate() {
                    block.resize(size, number as u8);
                    block.shrink_to_fit();
                }
                assert!(blocks.iter().enumerate().all(|(number, block)| *block == vec![number as u8; size]));
            }
        });
    }
}
