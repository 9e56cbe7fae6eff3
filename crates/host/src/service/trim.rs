//! Drops the parts of an answer that nothing here reads: most headers, trailers, and the extensions of chunks.
//!
//! The HTTP client rejects an answer with too much of those, or with forms that are old but legal. The call would then be repeated for ever.

use std::time::Instant;

use ureq::Error;
use ureq::unversioned::transport::{Buffers, NextTimeout, Transport};

/// These are kept, besides a `transfer-encoding` that has any effect.
const NEEDED_HEADERS: [&str; 4] = ["connection", "content-encoding", "content-length", "statite-stale-term"];
/// The rest of a longer line is dropped.
const LONGEST_LINE: usize = 4096;

#[derive(Debug)]
pub(super) struct Trimmed {
    inner: Box<dyn Transport>,
    answer: Answer,
}

impl Trimmed {
    pub fn new(inner: Box<dyn Transport>) -> Self {
        Self { inner, answer: Answer::default() }
    }
}

impl Transport for Trimmed {
    fn buffers(&mut self) -> &mut dyn Buffers {
        self.inner.buffers()
    }

    fn transmit_output(&mut self, amount: usize, timeout: NextTimeout) -> Result<(), Error> {
        self.answer = Answer::default();
        self.inner.transmit_output(amount, timeout)
    }

    /// Returning with nothing new would be taken for the end of the answer.
    fn await_input(&mut self, timeout: NextTimeout) -> Result<bool, Error> {
        let began = Instant::now();
        while self.answer.kept.is_empty() {
            if began.elapsed() > *timeout.after {
                return Err(Error::Timeout(timeout.reason));
            }
            let earlier = self.buffers().input().len();
            if !self.inner.await_input(timeout)? {
                return Ok(false);
            }
            let mut input = self.buffers().input().to_vec();
            self.buffers().input_consume(input.len());
            input.drain(earlier..).for_each(|byte| self.answer.take(byte));
            append(self.buffers(), &mut input);
        }
        Ok(append(self.inner.buffers(), &mut self.answer.kept) > 0)
    }

    fn is_open(&mut self) -> bool {
        self.inner.is_open()
    }

    fn is_tls(&self) -> bool {
        self.inner.is_tls()
    }
}

/// Moves as many of `bytes` as fit.
fn append(buffers: &mut dyn Buffers, bytes: &mut Vec<u8>) -> usize {
    let room = buffers.input_append_buf();
    let amount = room.len().min(bytes.len());
    room[..amount].copy_from_slice(bytes.drain(..amount).as_slice());
    buffers.input_appended(amount);
    amount
}

fn is_only_an_indent(line: &[u8]) -> bool {
    matches!(line.first(), Some(b' ' | b'\t')) && line.trim_ascii().is_empty()
}

#[derive(Debug, Default)]
struct Answer {
    part: Part,
    line: Vec<u8>,
    /// A header's line has ended, unless the next one is indented.
    may_be_folded: bool,
    kept: Vec<u8>,
}

#[derive(Clone, Copy, Debug, Default)]
enum Part {
    #[default]
    StatusLine,
    Headers {
        is_interim: bool,
        is_chunked: bool,
    },
    ChunkSize,
    /// This many bytes are left of it, with the end of its line.
    Chunk(usize),
    Trailers,
    Rest,
}

impl Answer {
    fn take(&mut self, byte: u8) {
        if std::mem::take(&mut self.may_be_folded) && !b" \t".contains(&byte) {
            self.end_line();
        }
        match self.part {
            Part::Rest => self.kept.push(byte),
            Part::Chunk(left) => {
                self.kept.push(byte);
                self.part = if left > 1 { Part::Chunk(left - 1) } else { Part::ChunkSize };
            }
            // An indented line is not the empty one that ends the headers, even if it has nothing else.
            Part::Headers { .. } if byte == b'\n' && is_only_an_indent(&self.line) => self.line.clear(),
            Part::Headers { .. } if byte == b'\n' && !self.line.trim_ascii_end().is_empty() => {
                self.line.truncate(self.line.trim_ascii_end().len());
                self.may_be_folded = true;
            }
            _ if byte == b'\n' => self.end_line(),
            _ if self.line.len() < LONGEST_LINE => self.line.push(byte),
            _ => {}
        }
    }

    fn end_line(&mut self) {
        let line = std::mem::take(&mut self.line);
        if let Some(kept) = self.trim(String::from_utf8_lossy(line.trim_ascii_end()).into_owned()) {
            self.kept.extend([kept.as_bytes(), b"\r\n"].concat());
        }
    }

    /// Returns what is kept of a line. A malformed one is kept, for the HTTP client to judge.
    fn trim(&mut self, line: String) -> Option<String> {
        match &mut self.part {
            Part::StatusLine if line.is_empty() => {}
            Part::StatusLine => {
                let is_interim = line.split(' ').nth(1).is_some_and(|status| status.starts_with('1'));
                self.part = Part::Headers { is_interim, is_chunked: false };
                // A later minor version is to be read as the latest that is known.
                let is_later = |minor: char| ('2'..='9').contains(&minor);
                if let Some(rest) = line.strip_prefix("HTTP/1.").and_then(|it| it.strip_prefix(is_later)) {
                    return Some(format!("HTTP/1.1{rest}"));
                }
            }
            Part::Headers { is_interim: true, .. } if line.is_empty() => self.part = Part::StatusLine,
            Part::Headers { is_chunked: true, .. } if line.is_empty() => self.part = Part::ChunkSize,
            Part::Headers { .. } | Part::Trailers if line.is_empty() => self.part = Part::Rest,
            // It follows the status line, so it continues no header, and must not be taken for one.
            Part::Headers { .. } if line.starts_with([' ', '\t']) => return None,
            Part::Headers { is_chunked, .. } => {
                let text = line.to_ascii_lowercase();
                let Some((name, value)) = text.split_once(':') else { return Some(line) };
                let (name, value) = (name.trim(), value.trim());
                if name != "transfer-encoding" {
                    return NEEDED_HEADERS.contains(&name).then(|| format!("{name}: {value}"));
                }
                let has_effect = |coding: &&str| !["", "identity"].contains(coding);
                let mut codings: Vec<_> = value.split(',').map(str::trim).filter(has_effect).collect();
                // No body may be chunked twice, so a second `chunked` is a proxy's repetition.
                let mut has_chunked = *is_chunked;
                codings.retain(|&it| it != "chunked" || !std::mem::replace(&mut has_chunked, true));
                *is_chunked |= *codings.last()? == "chunked";
                return Some(format!("{name}: {}", codings.join(", ")));
            }
            Part::Trailers => return None,
            _ => {
                let size = usize::from_str_radix(line.split(';').next()?.trim_end(), 16).ok();
                self.part = match size {
                    Some(0) => Part::Trailers,
                    Some(length) => Part::Chunk(length.saturating_add(2)),
                    None => Part::Rest,
                };
                return Some(size.map_or(line, |size| format!("{size:x}")));
            }
        }
        Some(line)
    }
}
