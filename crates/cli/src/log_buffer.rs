//! Standard error behind a buffer, so that a stuck terminal or journal cannot block a thread that logs.

use std::io::{self, Write};
use std::sync::LazyLock;
use std::sync::mpsc::channel;
use std::time::Duration;

use statite_sys::Worker;

/// Lines beyond these are dropped.
const BUFFERED_LINES: usize = 4096;
const LONGEST_FLUSH: Duration = Duration::from_secs(1);

static LOGGER: LazyLock<Worker> = LazyLock::new(|| Worker::new("logger"));

/// Each write must be one whole line.
pub struct LogBuffer;

impl Write for LogBuffer {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if LOGGER.backlog() < BUFFERED_LINES {
            let line = line.to_vec();
            LOGGER.run(move || _ = io::stderr().write_all(&line));
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        let (done, written) = channel();
        LOGGER.run(move || _ = done.send(()));
        written.recv_timeout(LONGEST_FLUSH).map_err(io::Error::other)
    }
}
