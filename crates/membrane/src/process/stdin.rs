//! A command's standard input: what it has been given and has not read.
//!
//! A failed turn is undone, and its event is dropped. But a program may reach part of an input only in a later turn,
//! and would fail on that part in every turn from then on. So it reads a line at a time, as from a terminal, and keeps
//! no later line in its own buffer. A line that is left over gets a turn of its own, and is dropped if that fails.

use std::collections::VecDeque;

use memchr::memchr;
use serde::{Deserialize, Serialize};

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Stdin {
    pub unread: VecDeque<u8>,
    /// The program is blocked in a read.
    pub is_awaited: bool,
    /// The first line has failed its turn. It stays until the next, so that the failure can be run again.
    pub skips_line: bool,
    /// The lengths of the first parts of `unread`, which end where a binary input begins or ends. No line spans two.
    pub parts: VecDeque<usize>,
}

impl Stdin {
    pub fn len(&self) -> usize {
        self.unread.len()
    }

    /// Returns how many bytes the turn may read.
    pub fn begin_turn(&mut self, payload: &[u8]) -> usize {
        self.drop_skipped_line();
        let readable = match (self.unread.is_empty(), std::mem::take(&mut self.is_awaited)) {
            (true, _) => payload.len(),
            (false, true) => self.line_len(usize::MAX),
            (false, false) => 0,
        };
        self.unread.extend(payload);
        readable
    }

    pub fn skip_line(&mut self, skips: bool) {
        if skips {
            self.drop_skipped_line();
        }
        self.skips_line = skips && self.is_awaited && !self.unread.is_empty();
    }

    fn drop_skipped_line(&mut self) {
        if std::mem::take(&mut self.skips_line) {
            self.advance(self.line_len(usize::MAX));
        }
    }

    /// How much of the first `most` bytes is the first line. Binary data has no lines.
    pub fn line_len(&self, most: usize) -> usize {
        let most = self.parts.front().map_or(most, |&part| part.min(most));
        let [head, tail] = self.first(most);
        let find = |byte| memchr(byte, head).or_else(|| Some(head.len() + memchr(byte, tail)?));
        find(b'\n').filter(|_| find(0).is_none()).map_or(head.len() + tail.len(), |end| end + 1)
    }

    fn first(&self, most: usize) -> [&[u8]; 2] {
        let (head, tail) = self.unread.as_slices();
        let head = &head[..head.len().min(most)];
        [head, &tail[..tail.len().min(most - head.len())]]
    }

    pub fn read(&mut self, target: &mut [u8]) {
        let [head, tail] = self.first(target.len());
        target[..head.len()].copy_from_slice(head);
        target[head.len()..].copy_from_slice(tail);
        self.advance(target.len());
    }

    /// `len` is at most the first line's.
    fn advance(&mut self, len: usize) {
        self.unread.drain(..len);
        self.parts.front_mut().into_iter().for_each(|part| *part -= len);
        self.parts.pop_front_if(|part| *part == 0);
    }

    /// Makes a part of what is left of the last input, which had `len` bytes.
    pub fn set_apart(&mut self, len: usize) {
        let loose = self.unread.len() - self.parts.iter().sum::<usize>();
        self.parts.extend([loose.saturating_sub(len), loose.min(len)].into_iter().filter(|&part| part > 0));
    }

    pub fn has_possible_parts(&self) -> bool {
        let rest = self.parts.iter().try_fold(self.unread.len(), |rest, &part| rest.checked_sub(part));
        rest.is_some() && !self.parts.contains(&0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A copy that was restored has the same bytes in one piece, and must read the same.
    #[test]
    fn a_line_is_the_same_wherever_the_buffer_wraps() {
        for (text, most, line) in
            [("abc\nde\n", 99, 4), ("abc\nde\0", 99, 7), ("abc\nde\0", 6, 4), ("abc\nde\n", 2, 2)]
        {
            for wrap in 0..=text.len() {
                let mut stdin = Stdin { unread: VecDeque::with_capacity(16), ..Stdin::default() };
                stdin.unread.extend(&text.as_bytes()[wrap..]);
                text.bytes().take(wrap).rev().for_each(|byte| stdin.unread.push_front(byte));
                let mut read = vec![0; stdin.line_len(most)];
                stdin.read(&mut read);
                assert_eq!((&read[..], stdin.len()), (&text.as_bytes()[..line], text.len() - line));
            }
        }
    }
}
