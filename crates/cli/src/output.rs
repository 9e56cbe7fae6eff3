//! Text for an operator's terminal.

use std::fmt::Display;
use std::io::{self, Write};
use std::sync::OnceLock;
use std::time::{Duration, SystemTime};

use tabwriter::TabWriter;

/// The first failure to print, other than to a pipe that has been closed, as by `head`.
static FAILURE: OnceLock<io::Error> = OnceLock::new();

/// A command is not stopped halfway for this, but must not succeed.
pub fn failure() -> Option<&'static io::Error> {
    FAILURE.get()
}

/// Prints a line, and returns whether it could.
pub fn print(text: &str) -> bool {
    write_line(text.trim_end())
}

/// Prints a line of a trace.
pub fn print_line(line: &str) {
    write_line(line);
}

fn write_line(line: &str) -> bool {
    let Err(error) = writeln!(io::stdout(), "{line}") else { return true };
    if error.kind() != io::ErrorKind::BrokenPipe {
        _ = FAILURE.set(error);
    }
    false
}

/// Lines up the tab-separated columns of consecutive lines.
pub fn align(text: &str) -> String {
    let mut table = TabWriter::new(Vec::new());
    let aligned = table.write_all(text.as_bytes()).ok().and_then(|()| table.into_inner().ok());
    aligned.and_then(|bytes| String::from_utf8(bytes).ok()).unwrap_or_else(|| text.to_owned())
}

/// Escapes control characters, so that text from an app or a peer cannot control the terminal.
pub fn printable(text: &str) -> String {
    text.chars().map(|c| if c.is_control() { c.escape_default().to_string() } else { c.into() }).collect()
}

pub fn or_dash(value: Option<impl Display>) -> String {
    value.map_or_else(|| "-".into(), |value| value.to_string())
}

pub fn list(items: impl IntoIterator<Item = impl Display>) -> String {
    let items: Vec<_> = items.into_iter().map(|item| item.to_string()).collect();
    if items.is_empty() { "-".into() } else { items.join(", ") }
}

/// `1 input`, `2 inputs`.
pub fn count(number: u64, noun: &str) -> String {
    format!("{number} {noun}{}", if number == 1 { "" } else { "s" })
}

pub fn span(time: Duration) -> String {
    match time.as_secs_f64() {
        seconds if seconds < 1.0 => format!("{:.1} ms", seconds * 1e3),
        seconds => format!("{seconds:.1} s"),
    }
}

pub fn millis(time: Duration) -> f64 {
    time.as_micros() as f64 / 1e3
}

pub fn mib(bytes: u64) -> String {
    format!("{:.1} MiB", bytes as f64 / f64::from(1 << 20))
}

pub fn timestamp(at: SystemTime) -> String {
    humantime::format_rfc3339_millis(at).to_string()
}
