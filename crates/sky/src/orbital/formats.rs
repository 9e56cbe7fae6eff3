//! The formats in which element sets are published: TLE, and OMM as JSON or CSV.

use chrono::{DateTime, Utc};
use serde_json::{Map, Value, json};
use sgp4::Elements;

use crate::input::{Row, Table, time};

pub(super) const FORMATS: &str = "TLE lines, or OMM records as JSON or CSV (not XML or KVN)";
/// The OMM fields that SGP4 computes with.
const ORBIT: [&str; 7] = [
    "MEAN_MOTION",
    "ECCENTRICITY",
    "INCLINATION",
    "RA_OF_ASC_NODE",
    "ARG_OF_PERICENTER",
    "MEAN_ANOMALY",
    "BSTAR",
];
/// What SGP4 assumes of an OMM record.
const ASSUMED: [(&str, &[&str]); 4] = [
    ("MEAN_ELEMENT_THEORY", &["SGP4", "SGP/SGP4", "SDP4", "TLE"]),
    ("REF_FRAME", &["TEME"]),
    ("TIME_SYSTEM", &["UTC"]),
    ("CENTER_NAME", &["EARTH"]),
];

#[derive(Clone)]
pub(super) struct ElementSet {
    pub elements: Elements,
    /// The field which says that SGP4 would put this object in the wrong place.
    pub not_sgp4: Option<String>,
}

impl ElementSet {
    fn new(elements: Elements) -> Self {
        // Published sets have 0. Older ones have 2 for SGP4, or 3 for its variant for deep space.
        let kind = Some(elements.ephemeris_type).filter(|kind| !matches!(kind, 0 | 2 | 3));
        Self { not_sgp4: kind.map(|kind| format!("EPHEMERIS_TYPE {kind}")), elements }
    }
}

pub(super) fn parse(text: &str) -> Result<Vec<ElementSet>, String> {
    if text.trim_start().starts_with(['[', '{']) {
        let records: Vec<Map<_, _>> = serde_json::from_str(text)
            .map_err(|error| format!("it is not an array of OMM records: {error}"))?;
        let set = |(record, at)| omm(record).map_err(|problem| format!("record {at}: {problem}"));
        records.into_iter().zip(1..).map(set).collect()
    } else if text.to_uppercase().contains("NORAD_CAT_ID") {
        omm_table(text)
    } else {
        tle_lines(text)
    }
}

fn omm_table(text: &str) -> Result<Vec<ElementSet>, String> {
    let (table, header, _) = Table::with_header(text, [&["NORAD_CAT_ID"], &["EPOCH"]])
        .map_err(|problem| format!("{problem}; give {FORMATS}"))?;
    let set = |row: &Row| {
        if row.filled().any(|column| header.cell(column).is_empty() && column > 0) {
            return Err(format!("line {} has more columns than the header", row.line));
        }
        let field = |column| match header.cell(column).to_uppercase() {
            name if ORBIT.contains(&&*name) => Ok((name, json!(table.number(row, column)?))),
            name => Ok((name, json!(row.cell(column)))),
        };
        omm(row.filled().map(field).collect::<Result<_, String>>()?)
            .map_err(|problem| format!("line {}: {problem}", row.line))
    };
    table.rows.iter().map(set).collect()
}

fn omm(record: Map<String, Value>) -> Result<ElementSet, String> {
    let epoch = time::parse(record.get("EPOCH").and_then(Value::as_str).ok_or("it has no EPOCH")?)?;
    // The library demands these, though the standard does not and they have no part in the orbit.
    let mut fields = json!({
        "EPOCH": DateTime::<Utc>::from(epoch).naive_utc(), "EPHEMERIS_TYPE": 0, "CLASSIFICATION_TYPE": "U",
        "ELEMENT_SET_NO": 0, "REV_AT_EPOCH": 0, "MEAN_MOTION_DOT": 0, "MEAN_MOTION_DDOT": 0,
    });
    for name in ORBIT.into_iter().chain(["NORAD_CAT_ID", "EPHEMERIS_TYPE"]) {
        record.get(name).inspect(|&value| fields[name] = value.clone());
    }
    let set = ElementSet::new(serde_json::from_value(fields).map_err(|error| error.to_string())?);
    let other = |(name, assumed): (&str, &[&str])| {
        let value = record.get(name)?.as_str()?.to_uppercase();
        (!assumed.contains(&&*value)).then(|| format!("{name} {value}"))
    };
    Ok(ElementSet { not_sgp4: set.not_sgp4.or(ASSUMED.into_iter().find_map(other)), ..set })
}

/// Lines of names are skipped, which makes two-line and three-line files alike.
fn tle_lines(text: &str) -> Result<Vec<ElementSet>, String> {
    // No name has so many digits, so such a line is part of a set even if its start is damaged.
    let is_data = |line: &str| {
        line.starts_with("1 ")
            || line.starts_with("2 ")
            || line.bytes().filter(u8::is_ascii_digit).count() > 40
    };
    let lines: Vec<_> = text.lines().map(str::trim).zip(1..).filter(|(line, _)| is_data(line)).collect();
    let set = |pair: &[(&str, u32)]| match *pair {
        [(first, at), (second, _)] => {
            tle(first, second).map_err(|error| format!("the element set at line {at} is malformed: {error}"))
        }
        _ => Err(format!("the element set at line {} has only one line", pair[0].1)),
    };
    lines.chunks(2).map(set).collect()
}

fn tle(first: &str, second: &str) -> Result<ElementSet, sgp4::TleError> {
    let mut first = first.to_owned();
    let [ddot, drag] = [44, 53].map(|at| take_long_exponent(&mut first, at));
    let mut elements = Elements::from_tle(None, first.as_bytes(), second.as_bytes())?;
    elements.mean_motion_ddot = ddot.unwrap_or(elements.mean_motion_ddot);
    elements.drag_term = drag.unwrap_or(elements.drag_term);
    Ok(ElementSet::new(elements))
}

/// Catalogues write a term under 10⁻¹⁰ as `50000-10`, with no column for its sign, which the library refuses. This
/// returns its value, and leaves a valid field of the same characters, so that the line's checksum still applies.
fn take_long_exponent(line: &mut String, at: usize) -> Option<f64> {
    let (digits, exponent) = line.get(at..at + 8)?.split_once('-').filter(|(digits, _)| digits.len() == 5)?;
    let value = format!("0.{digits}e-{exponent}").parse().ok()?;
    let field = format!("{digits}{}-{}", &exponent[..1], &exponent[1..]);
    line.replace_range(at..at + 8, &field);
    Some(value)
}
