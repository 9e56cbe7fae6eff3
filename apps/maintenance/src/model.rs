//! The large state: a ring of recent packets, followed by a model of the turbine that they update, and a history
//! that may grow.

use maintenance_format::Args;

const WORD: usize = size_of::<u64>();
const PAGE_WORDS: usize = 4096 / WORD;
/// An allocation in a 32-bit memory cannot reach 2 GiB, so the state is kept in blocks.
const BLOCK_WORDS: usize = (1 << 30) / WORD;
/// How far the hot region moves with each input: its own size in about a minute at the reference load.
const DRIFT_WORDS: usize = 4;
const SCATTERED_READS: usize = 2;
pub const RECORD_BYTES: usize = 16 * PAGE_WORDS * WORD;

pub struct Model {
    blocks: Vec<Vec<u64>>,
    words: usize,
    history: Vec<Vec<u64>>,
    /// How many words of each new page are noise.
    noisy: usize,
    ring_bytes: usize,
    ring_at: usize,
    hot_words: usize,
    hot_at: usize,
    /// A draw below this sends a write to the hot region.
    hot_threshold: u64,
    writes: u64,
    digest: u64,
}

/// SplitMix64's finaliser: a bijection, so a digest that has gone wrong cannot come right by itself.
fn mix(value: u64) -> u64 {
    let value = (value ^ value >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    let value = (value ^ value >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    value ^ value >> 31
}

/// Cheaper than [`mix`], for long runs of words that end with one.
fn fold(digest: u64, word: u64) -> u64 {
    (digest ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29)
}

/// Each page is part noise and part one repeated word, and none is zero or equal to another.
fn fill<'a>(pages: impl Iterator<Item = &'a mut [u64]>, noisy: usize, seed: u64) {
    let mut counter = mix(seed);
    let mut noise = || {
        counter = counter.wrapping_add(0x9e37_79b9_7f4a_7c15);
        mix(counter)
    };
    for page in pages {
        let (rough, smooth) = page.split_at_mut(noisy.min(page.len()));
        rough.fill_with(&mut noise);
        smooth.fill(noise());
    }
}

impl Model {
    pub fn new(args: &Args) -> Self {
        let words = ((args.state_bytes / WORD as u64) as usize).max(4 * PAGE_WORDS);
        let starts = (0..words).step_by(BLOCK_WORDS);
        let mut blocks: Vec<_> = starts.map(|start| vec![0; BLOCK_WORDS.min(words - start)]).collect();

        let noisy = (args.incompressible * PAGE_WORDS as f64).ceil() as usize;
        fill(blocks.iter_mut().flat_map(|block| block.chunks_mut(PAGE_WORDS)), noisy, args.seed);

        let at_most_a_quarter = |bytes: u64| (bytes / WORD as u64).clamp(1, words as u64 / 4) as usize;
        let ring_words = at_most_a_quarter(args.ring_bytes);
        Self {
            blocks,
            words,
            history: Vec::new(),
            noisy,
            ring_bytes: ring_words * WORD,
            ring_at: 0,
            hot_words: at_most_a_quarter(args.hot_bytes),
            hot_at: ring_words,
            hot_threshold: (args.hot_share * u64::MAX as f64) as u64,
            writes: args.writes_per_input,
            digest: args.seed,
        }
    }

    pub fn digest(&self) -> u64 {
        self.digest
    }

    pub fn absorb(&mut self, value: u64) {
        self.digest = mix(self.digest.wrapping_add(1) ^ value);
    }

    pub fn absorb_bytes(&mut self, bytes: &[u8]) {
        let (words, rest) = bytes.as_chunks();
        let digest =
            words.iter().fold(bytes.len() as u64, |digest, word| fold(digest, u64::from_le_bytes(*word)));
        self.absorb(rest.iter().fold(digest, |digest, &byte| fold(digest, byte.into())));
    }

    pub fn absorb_everything(&mut self) {
        self.absorb(
            self.blocks.iter().chain(&self.history).flatten().fold(0, |digest, &word| fold(digest, word)),
        );
    }

    /// Lengthens the history, by a record that depends on an earlier one.
    pub fn add_record(&mut self) {
        if !self.history.is_empty() {
            let (record, word) = (self.draw_below(self.history.len()), self.draw_below(RECORD_BYTES / WORD));
            self.absorb(self.history[record][word]);
        }
        let mut record = vec![0; RECORD_BYTES / WORD];
        fill(record.chunks_mut(PAGE_WORDS), self.noisy, self.draw());
        self.history.push(record);
    }

    /// Writes a payload into the ring, which is the start of the first block.
    pub fn keep(&mut self, mut payload: &[u8]) {
        self.absorb_bytes(payload);
        let ring = &mut bytemuck::cast_slice_mut(&mut self.blocks[0])[..self.ring_bytes];
        while !payload.is_empty() {
            let part;
            (part, payload) = payload.split_at(payload.len().min(ring.len() - self.ring_at));
            ring[self.ring_at..][..part.len()].copy_from_slice(part);
            self.ring_at = (self.ring_at + part.len()) % ring.len();
        }
    }

    /// Makes one input's small writes and scattered reads, at addresses that depend on all that came before.
    pub fn update(&mut self) {
        self.hot_at = (self.hot_at + DRIFT_WORDS) % self.words;
        for _ in 0..self.writes {
            let index = if self.draw() < self.hot_threshold {
                (self.hot_at + self.draw_below(self.hot_words)) % self.words
            } else {
                self.draw_below(self.words)
            };
            let digest = self.digest;
            *self.word(index) ^= digest;
        }
        let scattered: [usize; SCATTERED_READS] = std::array::from_fn(|_| self.draw_below(self.words));
        for index in scattered {
            let value = *self.word(index);
            self.absorb(value);
        }
    }

    /// Up to `len` bytes from the hot region, standing in for a picture of it.
    pub fn view(&self, len: usize) -> &[u8] {
        let block = &self.blocks[self.hot_at / BLOCK_WORDS];
        let bytes: &[u8] = bytemuck::cast_slice(block);
        let len = len.min(bytes.len());
        &bytes[(self.hot_at % BLOCK_WORDS * WORD).min(bytes.len() - len)..][..len]
    }

    fn word(&mut self, index: usize) -> &mut u64 {
        &mut self.blocks[index / BLOCK_WORDS][index % BLOCK_WORDS]
    }

    fn draw(&mut self) -> u64 {
        self.absorb(0);
        self.digest
    }

    fn draw_below(&mut self, bound: usize) -> usize {
        (((self.draw() >> 32) * bound as u64) >> 32) as usize
    }
}
