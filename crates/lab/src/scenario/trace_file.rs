//! The file of a delay trace.

use statite_sky::input::{Row, Table};

// Any other name may mean another unit, or a round trip.
const TIME: &[&str] = &["time_s", "time", "t", "t_s", "s", "seconds", "time_seconds", "timestamp"];
const DELAY: &[&str] =
    &["delay_ms", "delay", "ms", "milliseconds", "latency", "latency_ms", "owd_ms", "one_way_delay_ms"];

/// Each sample's time in seconds and delay in milliseconds.
pub(super) fn parse(text: &str) -> Result<Vec<[f64; 2]>, String> {
    let table = Table::parse(text)?;
    let has_header = table.rows.iter().take_while(|row| !row.has_data()).any(|row| row.filled().count() > 1);
    let (table, header) = match has_header.then(|| Table::with_header(text, [TIME, DELAY])).transpose()? {
        Some((table, names, columns)) => (table, Some((names, columns))),
        None => (table, None),
    };
    let sample = |row: &Row| {
        let columns = match &header {
            Some((names, columns)) => row.filled().all(|it| it < names.cells.len()).then_some(*columns),
            None => Vec::from_iter(row.filled()).try_into().ok(),
        };
        let [time, delay] =
            columns.ok_or_else(|| format!("line {} is not a time in s and a delay in ms", row.line))?;
        Ok([table.number(row, time)?, table.number(row, delay)?])
    };
    table.rows.iter().skip_while(|row| !has_header && !row.has_data()).map(sample).collect()
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn every_form_of_a_trace_gives_the_same_samples() {
        for form in [
            "# Seconds, and \"milliseconds\".\n0, 21.5\n#0.02,90\n#####\n0.05,23.9",
            "#time,\"delay\n0,21.5\n0.05,23.9",
            "  0   21.5\n0.05  23.9\n",
            "0\t21.5\r0.05\t23.9\r",
            "0;21,5\r\n0,05;23,9\r\n;\r\n",
            "A dish in January\ntime_s, delay_ms\n0, 21.5\n0.05, 23.9\n",
            "time_s,delay_ms\n0,21.5\n0.05,23.9\n",
            "A dish in January,,\n\n,Delay (ms),Time (s)\n1,\"21.5\",0\n2,23.9,5E-02\n",
        ] {
            assert_eq!(parse(form), Ok(vec![[0.0, 21.5], [0.05, 23.9]]), "{form}");
        }
    }

    #[test]
    fn no_row_is_dropped_or_misread_in_silence() {
        for (form, words) in [
            ("0,21.5\n#DIV/0!,22\n0.05,23.9", "line 2, column 1: \"#DIV/0!\""),
            ("#N/A,#N/A\n0,21.5\n0.05,23.9", "line 1, column 1"),
            ("0,21.5\r\n\r\n#DIV/0!\r\n0.05,23.9", "line 3"),
            ("0;21,5\n#####;22\n", "line 2, column 1"),
            ("0,21.5\n0.05,", "line 2 is not a time"),
            ("time,delay\n0,21,5\n1,23,9", "line 2 is not a time"),
            ("time_ms,delay_ms\n0,21.5\n50,23.9", "time_s, delay_ms"),
            ("time_s,rtt_ms\n0,21.5\n0.05,23.9", "time_s, delay_ms"),
        ] {
            let error = parse(form).unwrap_err();
            assert!(error.contains(words), "{form}: {error}");
        }
    }
}
