//! Drops the parts of an answer that nothing here reads: most headers, trailers, and the extensions of chunks.
//!
//! The HTTP client rejects an answer with too much of those, or with forms that are old but legal. The call would then be repeated for ever.

use std::collections::BTreeSet;

use statite_protocol::MAX_PAYLOAD;
use ureq::http::HeaderName;
use ureq::unversioned::transport::Buffers;

/// The first of each is kept, besides the length and a `transfer-encoding` that has any effect.
const NEEDED_HEADERS: [&str; 5] = ["age", "connection", "date", "retry-after", "statite-stale-term"];
/// Stands in for a `content-length` that is not one number. The body is then not read.
pub(super) const UNKNOWN_LENGTH: &str = "statite-unknown-length";
/// Names each transfer coding other than `chunked`, which is the only one that the HTTP client takes.
pub(super) const CODING: &str = "statite-transfer-coding";
/// Says that the head named a `content-encoding`, whether or not that header was kept.
pub(super) const COMPRESSED: &str = "statite-compressed";
/// How many others are kept for an app that calls a named service. The HTTP client takes 128 in all.
const MOST_HEADERS: usize = 64;
/// The rest of a longer line is dropped.
const LONGEST_LINE: usize = 4096;
/// Of an answer that comes while its request is being written. It holds all that an app is given, even in chunks of one byte.
const MOST_KEPT: usize = 8 * MAX_PAYLOAD;

/// Moves as many of `bytes` as fit.
pub(super) fn append(buffers: &mut dyn Buffers, bytes: &mut Vec<u8>) -> usize {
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
pub(super) struct Answer {
    part: Part,
    line: Vec<u8>,
    /// A header's line has ended, unless the next one is indented.
    may_be_folded: bool,
    /// What the HTTP client has yet to be given.
    pub kept: Vec<u8>,
    /// Not that of an interim answer.
    pub status: Option<u16>,
    /// How much of the body has come, kept or not.
    body_bytes: u64,
    /// The body ends at this many bytes. `None` until that is known.
    end: Option<u64>,
    /// At most two of the lengths that the head states. `None` is one that is no number.
    lengths: BTreeSet<Option<u64>>,
    seen: BTreeSet<String>,
    /// At most two of the transfer codings other than `chunked`.
    codings: Vec<String>,
    is_compressed: bool,
    /// The bytes that there are for headers which only the app reads, and how many bytes and headers have been kept.
    header_room: usize,
    other_bytes: usize,
    other_headers: usize,
    /// Some of `line` has been dropped.
    is_line_cut: bool,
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
    /// This many bytes are left of it.
    Chunk(usize),
    ChunkEnd,
    Trailers,
    Rest,
}

impl Answer {
    pub fn new(header_room: usize) -> Self {
        Self { header_room, ..Self::default() }
    }

    pub fn begin_next(&mut self) {
        *self = Self::new(self.header_room);
    }

    pub fn has_ended(&self) -> bool {
        self.end.is_some_and(|end| self.body_bytes >= end)
    }

    /// Whether all has come that an app can be given.
    pub fn is_enough(&self) -> bool {
        self.has_ended() || self.body_bytes > MAX_PAYLOAD as u64
    }

    pub fn extend(&mut self, bytes: impl Iterator<Item = u8>) {
        bytes.for_each(|byte| self.take(byte));
        self.kept.truncate(MOST_KEPT);
    }

    fn take(&mut self, byte: u8) {
        if std::mem::take(&mut self.may_be_folded) && !b" \t".contains(&byte) {
            self.end_line();
        }
        self.body_bytes += u64::from(matches!(self.part, Part::Rest | Part::Chunk(_)));
        match self.part {
            Part::Rest => self.kept.push(byte),
            Part::Chunk(left) => {
                self.kept.push(byte);
                self.part = if left > 1 { Part::Chunk(left - 1) } else { Part::ChunkEnd };
            }
            // An indented line is not the empty one that ends the headers, even if it has nothing else.
            Part::Headers { .. } if byte == b'\n' && is_only_an_indent(&self.line) => self.line.clear(),
            Part::Headers { .. } if byte == b'\n' && !self.line.trim_ascii_end().is_empty() => {
                self.line.truncate(self.line.trim_ascii_end().len());
                self.may_be_folded = true;
            }
            _ if byte == b'\n' => self.end_line(),
            _ if self.line.len() < LONGEST_LINE => self.line.push(byte),
            _ => self.is_line_cut = true,
        }
    }

    fn end_line(&mut self) {
        let line = std::mem::take(&mut self.line);
        if let Some(kept) = self.trim(String::from_utf8_lossy(line.trim_ascii_end()).into_owned()) {
            self.kept.extend([kept.as_bytes(), b"\r\n"].concat());
        }
        self.is_line_cut = false;
    }

    /// A header that only the app reads is kept whole or not at all.
    fn takes_other_header(&mut self, name: &str, value: &str) -> bool {
        let is_plain =
            !self.is_line_cut && !name.starts_with("statite-") && name.parse::<HeaderName>().is_ok();
        let bytes = self.other_bytes + name.len() + value.len();
        let is_taken = is_plain && bytes <= self.header_room && self.other_headers < MOST_HEADERS;
        if is_taken {
            (self.other_bytes, self.other_headers) = (bytes, self.other_headers + 1);
        }
        is_taken
    }

    /// Returns what is kept of a line.
    fn trim(&mut self, line: String) -> Option<String> {
        match &mut self.part {
            Part::StatusLine if line.is_empty() => {}
            Part::StatusLine => {
                // Anything before it is left over from the last answer, or a script's stray output.
                let upper = line.to_ascii_uppercase();
                let mut words = upper.split_once("HTTP/")?.1.split_ascii_whitespace();
                let (version, status) = (words.next()?, words.next()?);
                self.part = Part::Headers { is_interim: status.starts_with('1'), is_chunked: false };
                self.status = status.parse().ok().filter(|&status| status >= 200);
                (self.lengths, self.seen, self.codings, self.is_compressed) = Default::default();
                // A later version is to be read as the latest that is known, and some servers send chunks under 1.0.
                let closes = if version == "1.0" { "\r\nconnection: close" } else { "" };
                return Some(format!("HTTP/1.1 {status} {closes}"));
            }
            Part::Headers { is_interim: true, .. } if line.is_empty() => self.part = Part::StatusLine,
            &mut Part::Headers { is_chunked, .. } if line.is_empty() => {
                self.part = if is_chunked { Part::ChunkSize } else { Part::Rest };
                let (framing, end) = match Vec::from_iter(&self.lengths)[..] {
                    _ if is_chunked => ("transfer-encoding: chunked\r\n".into(), None),
                    [] => (String::new(), None),
                    [&Some(length)] => (format!("content-length: {length}\r\n"), Some(length)),
                    _ => (format!("{UNKNOWN_LENGTH}: 1\r\n"), Some(0)),
                };
                self.end = if matches!(self.status, Some(204 | 304)) { Some(0) } else { end };
                let framing =
                    if self.is_compressed { format!("{framing}{COMPRESSED}: 1\r\n") } else { framing };
                return Some(
                    self.codings.iter().fold(framing, |head, coding| format!("{head}{CODING}: {coding}\r\n")),
                );
            }
            Part::Trailers if line.is_empty() => (self.part, self.end) = (Part::Rest, Some(self.body_bytes)),
            Part::ChunkEnd => self.part = Part::ChunkSize,
            // It follows the status line, so it continues no header, and must not be taken for one.
            Part::Headers { .. } if line.starts_with([' ', '\t']) => return None,
            Part::Headers { is_chunked, .. } => {
                let (name, value) = line.split_once(':')?;
                let (name, value) = (name.trim().to_ascii_lowercase(), value.replace(char::is_control, " "));
                if name == "content-length" {
                    self.lengths.extend(value.split(',').map(|length| length.trim().parse().ok()));
                    self.lengths = self.lengths.iter().copied().take(2).collect();
                    return None;
                }
                self.is_compressed |=
                    name == "content-encoding" && !value.trim().eq_ignore_ascii_case("identity");
                if name != "transfer-encoding" {
                    let is_kept = match NEEDED_HEADERS.contains(&&*name) {
                        true => !self.is_line_cut && self.seen.insert(name.clone()),
                        false => self.takes_other_header(&name, &value),
                    };
                    return is_kept.then(|| format!("{name}: {}", value.trim()));
                }
                for coding in value.to_ascii_lowercase().split(',').map(str::trim) {
                    match coding {
                        "" | "identity" => {}
                        // No body may be chunked twice, so a second `chunked` is a proxy's repetition.
                        "chunked" => *is_chunked = true,
                        _ => self.codings.push(coding.into()),
                    }
                }
                self.codings.truncate(2);
                return None;
            }
            Part::Trailers => return None,
            _ => {
                let size = usize::from_str_radix(line.split(';').next()?.trim(), 16).ok();
                self.part = match size {
                    Some(0) => Part::Trailers,
                    Some(length) => Part::Chunk(length),
                    None => Part::Rest,
                };
                self.end = size.is_none().then_some(self.body_bytes);
                return Some(size.map_or(line, |size| format!("{size:x}")));
            }
        }
        Some(line)
    }
}
