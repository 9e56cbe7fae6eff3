//! Element sets, sites and times, as people save them.

use std::time::{Duration, SystemTime};

use serde_json::{Value, json};
use statite_sky::{ConfigError, SiteId, SkyConfig, Window};

use crate::{REFERENCE_SHELL, config, secs};

const ELEMENTS: &str = "sites = ['hornsea']\nelements = { file = 'input', min_elevation = 10 }";
const DAY: Duration = Duration::from_secs(86_400);

fn load(sky: &str, file: impl AsRef<[u8]>) -> Result<SkyConfig, ConfigError> {
    let (directory, mut config) = (tempfile::tempdir().unwrap(), config(sky));
    std::fs::write(directory.path().join("input"), file).unwrap();
    config.embed_files(directory.path())?;
    config.build().map(|_| config)
}

fn windows(file: impl AsRef<[u8]>) -> (u32, Vec<Window>) {
    let sky = load(ELEMENTS, file).unwrap().build().unwrap();
    let windows = sky.windows(SiteId(0), secs(0.0), DAY);
    assert!(!windows.is_empty());
    (sky.host_count(), windows)
}

#[track_caller]
fn assert_refused(sky: &str, file: impl AsRef<[u8]>, words: &str) {
    let error = load(sky, file).unwrap_err().to_string();
    assert!(error.contains(words), "{error}");
}

fn tle(object: u32, day: u32, anomaly: u32, drag: &str, kind: u32) -> String {
    let first = format!("1 {object}U 26001A   27{day:03}.50000000  .00001000  00000+0 {drag} {kind}  999");
    let second = format!("2 {object}  53.0000   0.0000 0001000   0.0000 {anomaly:3}.0000 15.06000000  100");
    let sum = |line: &str| line.chars().map(|it| it.to_digit(10).unwrap_or((it == '-').into())).sum::<u32>();
    [first, second].map(|line| format!("{line}{}\n", sum(&line) % 10)).concat()
}

fn catalogue(day: u32) -> String {
    (0..3).map(|i| tle(70_000 + i, day, 20 * i, " 00000+0", 0)).collect()
}

fn records(change: Value) -> Vec<Value> {
    let record = |i: u32| {
        let mut record = json!({
            "NORAD_CAT_ID": 70_000 + i, "EPOCH": "2027-01-07T12:00:00", "MEAN_MOTION": 15.06, "ECCENTRICITY": 0.0001,
            "INCLINATION": 53, "RA_OF_ASC_NODE": 0, "ARG_OF_PERICENTER": 0, "MEAN_ANOMALY": 20 * i, "BSTAR": 0,
        });
        record.as_object_mut().unwrap().extend(change.as_object().unwrap().clone());
        record
    };
    (0..3).map(record).collect()
}

fn as_csv(records: &[Value]) -> String {
    let header = records[0].as_object().unwrap().keys().cloned().collect::<Vec<_>>();
    let rows = records.iter().map(|it| it.as_object().unwrap().values().map(Value::to_string).collect());
    [header].into_iter().chain(rows).map(|row| row.join(",") + "\r\n").collect()
}

fn in_german(csv: &str) -> String {
    csv.replace(',', ";").replace('.', ",")
}

fn utf16(text: &str) -> Vec<u8> {
    format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect()
}

#[test]
fn every_form_of_a_catalogue_gives_the_same_windows() {
    let (clean, csv) = (catalogue(7), as_csv(&records(json!({ "OBJECT_NAME": "ONE OF THREE" }))));
    let zoned = json!(records(json!({ "EPOCH": "2027-01-07T13:00:00+01:00" }))).to_string();
    let titled = format!("Catalogue of January\n\n{csv},,,\n");
    for form in [format!("\u{feff}{clean}"), in_german(&csv), format!("\u{feff}{zoned}"), titled, csv] {
        assert_eq!(windows(&form), windows(&clean), "{form}");
    }
    assert_eq!(windows(utf16(&clean)), windows(&clean));
}

#[test]
fn an_object_that_is_listed_twice_is_one_host_with_its_newest_set() {
    for twice in [[7, 7], [5, 7], [7, 5]] {
        assert_eq!(windows(twice.map(catalogue).concat()), windows(catalogue(7)));
    }
}

#[test]
fn satellites_that_share_a_number_are_refused() {
    assert_refused(
        ELEMENTS,
        catalogue(7) + &tle(70_001, 7, 180, " 00000+0", 0),
        "object 70001 is in two places",
    );
}

#[test]
fn a_drag_term_with_two_digits_in_its_exponent_is_read_and_still_checksummed() {
    let odd = tle(70_000, 7, 0, "50000-10", 0);
    assert_eq!(windows(&odd), windows(tle(70_000, 7, 0, " 05000-9", 0)));
    assert_refused(ELEMENTS, odd.replace("50000-10", "60000-10"), "line 1 is malformed");
}

#[test]
fn a_set_whose_lines_are_both_damaged_is_not_taken_for_names() {
    let quoted: String = tle(70_003, 7, 90, " 00000+0", 0).lines().map(|it| format!("{it:?}\n")).collect();
    assert_refused(ELEMENTS, catalogue(7) + &quoted, "line 7 is malformed");
}

#[test]
fn sets_that_are_not_for_sgp4_are_never_propagated() {
    assert_refused(ELEMENTS, tle(70_000, 7, 0, " 00000+0", 4), "EPHEMERIS_TYPE 4");
    for (name, value) in [
        ("EPHEMERIS_TYPE", "4"),
        ("MEAN_ELEMENT_THEORY", "DSST"),
        ("REF_FRAME", "GCRF"),
        ("TIME_SYSTEM", "GPS"),
    ] {
        let records = records(json!({ name: value }));
        for file in [as_csv(&records), json!(records).to_string()] {
            assert_refused(ELEMENTS, file, &format!("{name} {value}"));
        }
    }
    assert_eq!(windows(catalogue(7) + &tle(70_001, 8, 99, " 00000+0", 4)), windows(catalogue(7)));

    let mixed = catalogue(7) + &tle(70_003, 7, 60, " 00000+0", 4);
    assert_eq!(windows(&mixed), (4, windows(catalogue(7)).1));
    assert!(load(ELEMENTS, mixed).unwrap().build().unwrap().warnings()[0].contains("object 70003"));
}

#[test]
fn a_time_may_have_a_zone_and_need_not_be_quoted() {
    let zero = |time: &str| {
        let text = format!("elements = {{ text = '', min_elevation = 10, time_zero = {time} }}");
        toml::from_str::<SkyConfig>(&text).map(|config| config.elements.unwrap().time_zero.unwrap())
    };
    let utc = zero("'2027-01-04T09:00:00Z'").unwrap();
    for same in [
        "'2027-01-04T10:00:00+01:00'",
        "2027-01-04T04:00:00-05:00",
        "2027-01-04T09:00:00Z",
        "'2027-01-04 09:00:00'",
    ] {
        assert_eq!(zero(same), Ok(utc), "{same}");
    }
    for wrong in ["'04/01/2027'", "1799053200", "'2027-01-04T10:00:00 CET'", "1960-01-01T00:00:00Z"] {
        assert!(zero(wrong).unwrap_err().to_string().contains("write it as in"), "{wrong}");
    }
}

#[test]
fn one_new_set_does_not_hide_that_the_others_are_old() {
    let sky = load(ELEMENTS, catalogue(7) + &tle(70_003, 16, 60, " 00000+0", 0)).unwrap().build().unwrap();
    let epoch = SystemTime::UNIX_EPOCH + Duration::from_secs(1_799_323_200);
    assert_eq!(sky.stale_elements(epoch + 6 * DAY), None);
    assert!(sky.stale_elements(epoch + 9 * DAY).unwrap().contains("9 days old"));
}

#[test]
fn sites_come_from_a_spreadsheet() {
    let sky = format!("site_list = 'input'\nsites = ['hornsea']\n{REFERENCE_SHELL}");
    let clean = "name,latitude,longitude\nnorth,54.1,-2.2\n";
    let places = "places = [{ name = 'north', latitude = 54.1, longitude = -2.2 }]";
    let written = config(&format!("sites = ['north', 'hornsea']\n{places}\n{REFERENCE_SHELL}"));
    for form in [
        clean.as_bytes(),
        in_german(clean).as_bytes(),
        &utf16(&clean.replace(',', "\t")),
        b"Our sites\r\n\r\nLon,Notes,Lat,Site Name\r\n-2.2,\"windy; wet, cold\",54.1, north\r\n,,,\r\n",
    ] {
        assert_eq!(load(&sky, form).unwrap(), written);
    }
    assert_refused(&sky, "north,54.1,2.2", "names the columns name, latitude, longitude");
    assert_refused(&sky, format!("{clean}\nsouth,53°N,2"), "line 4, column 2");
    assert_refused(&sky, format!("{clean}south,53,1,2,5"), "line 3 has more columns");
    assert_refused(&sky, format!("{clean}#REF!,53,2"), "line 3 has no name");
    assert_refused(&sky, in_german(clean) + "south;53.100;2,5", "has a point");
    assert_refused(&sky, b"name,lat,lon\nR\xf8dsand,54.5,11.5", "save it as UTF-8");
}
