//! One session's raw record as a file of JSON lines: its [`Subject`], then each [`Event`] with its time.

use std::io::{self, BufRead, Write};

use serde::{Deserialize, Serialize};
use statite_sky::SkyTime;

use crate::encoding::micros;
use crate::{Event, Subject};

const FORMAT: &str = "statite-record/1";

#[derive(Serialize, Deserialize)]
struct Header {
    format: String,
    #[serde(flatten)]
    subject: Subject,
}

#[derive(Serialize, Deserialize)]
struct Line<E> {
    #[serde(rename = "at_us", with = "micros")]
    at: SkyTime,
    #[serde(flatten)]
    event: E,
}

/// Writes a record. `out` should be buffered.
pub struct Writer<W> {
    out: W,
}

impl<W: Write> Writer<W> {
    pub fn new(out: W, subject: Subject) -> io::Result<Self> {
        let mut writer = Self { out };
        writer.line(&Header { format: FORMAT.to_owned(), subject })?;
        Ok(writer)
    }

    pub fn write(&mut self, at: SkyTime, event: &Event) -> io::Result<()> {
        self.line(&Line { at, event })
    }

    pub fn finish(mut self) -> io::Result<W> {
        self.out.flush()?;
        Ok(self.out)
    }

    fn line(&mut self, value: &impl Serialize) -> io::Result<()> {
        serde_json::to_writer(&mut self.out, value)?;
        self.out.write_all(b"\n")
    }
}

/// Reads a record back, one event at a time.
pub fn read(
    input: impl BufRead,
) -> io::Result<(Subject, impl Iterator<Item = io::Result<(SkyTime, Event)>>)> {
    let invalid = |problem: String| io::Error::new(io::ErrorKind::InvalidData, problem);
    let mut lines = input.lines();
    let header: Header = serde_json::from_str(&lines.next().transpose()?.unwrap_or_default())?;
    if header.format != FORMAT {
        return Err(invalid(format!(
            "the record's format is {}; this version reads {FORMAT}",
            header.format
        )));
    }
    let events = lines.zip(2u64..).map(move |(line, number)| {
        let Line { at, event } =
            serde_json::from_str(&line?).map_err(|e| invalid(format!("line {number}: {e}")))?;
        Ok((at, event))
    });
    Ok((header.subject, events))
}
