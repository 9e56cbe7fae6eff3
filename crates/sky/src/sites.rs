//! The names of sites and, under a real sky, where they are.

use std::path::{Path, PathBuf};

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::error::ConfigError;
use crate::input::{Row, Table, read_text};

const WIND_FARMS: &str = include_str!("../data/wind-farms.csv");

/// A site with its position in degrees, north and east.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Place {
    pub name: String,
    pub latitude: f64,
    pub longitude: f64,
}

/// A point on the ground, in degrees north and east.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
pub struct Location {
    pub latitude: f64,
    pub longitude: f64,
}

/// A list of places.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "kebab-case")]
pub enum SiteList {
    /// Forty offshore wind farms, 28 of them in northern Europe.
    WindFarms,
    /// A CSV file with the columns `name`, `latitude` and `longitude`.
    #[serde(untagged)]
    File(PathBuf),
}

impl SiteList {
    /// Reads a relative file from `directory`.
    pub fn places(&self, directory: &Path) -> Result<Vec<Place>, ConfigError> {
        let places = match self {
            Self::WindFarms => parse(WIND_FARMS),
            Self::File(file) => read_text(&directory.join(file))
                .map_err(|problem| format!("{problem}; name a CSV file, or \"wind-farms\""))
                .and_then(|text| parse(&text).map_err(|problem| format!("{}: {problem}", file.display()))),
        };
        places.map_err(|problem| ConfigError::new("site_list", problem))
    }
}

fn parse(text: &str) -> Result<Vec<Place>, String> {
    let names: [&[&str]; 3] =
        [&["name", "site", "site_name"], &["latitude", "lat"], &["longitude", "lon", "long", "lng"]];
    let (table, header, [name, latitude, longitude]) = Table::with_header(text, names)?;
    let place = |row: &Row| match row.cell(name) {
        _ if row.filled().any(|column| column >= header.cells.len()) => {
            Err(format!("line {} has more columns than the header", row.line))
        }
        name if name.is_empty() || name.starts_with('#') => Err(format!("line {} has no name", row.line)),
        _ if table.is_separated_by_spaces()
            && let Some([north, east]) = other_position(&header, row, [latitude, longitude]) =>
        {
            Err(format!(
                "line {} may be at {} {} or at {north} {east}, since a cell may have a space or be empty; separate \
                 the columns by commas",
                row.line,
                row.cell(latitude),
                row.cell(longitude)
            ))
        }
        name => Ok(Place {
            name: name.to_owned(),
            latitude: table.number(row, latitude)?,
            longitude: table.number(row, longitude)?,
        }),
    };
    table.rows.iter().map(place).collect()
}

/// Two other cells that may be the row's coordinates, if its cells have shifted. That goes unnoticed where the header has
/// columns after them. A pair with fewer decimals is no rival: a position is more exact than the numbers beside it.
fn other_position<'a>(header: &Row, row: &'a Row, columns: [usize; 2]) -> Option<[&'a str; 2]> {
    let decimals = |shift: isize| {
        let cells = columns.map(|column| column.checked_add_signed(shift).map_or("", |it| row.cell(it)));
        let is_within = |cell: &str, most| cell.parse::<f64>().is_ok_and(|degrees| degrees.abs() <= most);
        let count = cells.iter().filter_map(|it| it.split_once('.')).map(|(_, it)| it.len()).sum::<usize>();
        (is_within(cells[0], 90.0) && is_within(cells[1], 360.0)).then_some((count, cells))
    };
    let (own, _) = decimals(0)?;
    let before = columns[0].min(columns[1]) as isize;
    let after = (header.cells.len() - 1 - columns[0].max(columns[1])) as isize;
    let shifts = (-before..=after).filter(|&shift| shift != 0 && before > 0 && after > 0);
    shifts.filter_map(decimals).find_map(|(count, cells)| (count >= own).then_some(cells))
}

#[cfg(test)]
mod tests {
    use super::parse;

    #[test]
    fn every_form_of_a_list_gives_the_same_sites() {
        for form in [
            "#,name,latitude,longitude\n1,North 1,53.885,1.791\n# 3,gone,1,2\n2,West,41.03,-70.62\n",
            "# name,lat,lon\nNorth 1,53.885,1.791\nWest,41.03,-70.62",
            "# name, lon, lat\nname, lat, lon\nNorth 1, 53.885, 1.791\nWest, 41.03, -70.62",
            "Our wind farms\nname, lat, lon, notes\nNorth 1, 53.885, 1.791, \"a, b\"\n\"West\", 41.03, -70.62",
            "notes, name, lat, lon\n, \"North 1\", 53.885, 1.791\n5\" pipe, West, 41.03, -70.62",
            "name,lat,lon,notes\r\nNorth 1,53.885,1.791,\"two\r\nlines, 12\"\" wide\"\r\nWest,41.03,-70.62,\r\n",
            "Farms, by size\nname\tlat\tlon\tnotes\nNorth 1\t53.885\t1.791\ta, b; c\nWest\t41.03\t-70.62\td, e; f",
            "sep=;\nname;lat;lon\nNorth 1;53,885;1,791\nWest;41,03;-70,62",
            "name lat lon depth notes\n\"North 1\"  53.885 1.791 30\nWest   41.03 -70.62 12.5 old",
        ] {
            let places = parse(form).unwrap_or_else(|error| panic!("{form}: {error}"));
            let read = Vec::from_iter(places.iter().map(|it| (&*it.name, it.latitude, it.longitude)));
            assert_eq!(read, [("North 1", 53.885, 1.791), ("West", 41.03, -70.62)], "{form}");
        }
    }

    /// O1802.
    #[test]
    fn no_site_is_dropped_or_moved_in_silence() {
        for (form, words) in [
            ("name,lat,lon,notes\na,53.8,1.7,\"new\nb,41.0,-70.6,old\n", "line 2 opens a quote"),
            ("name,lat,lon,notes\na,53.8,1.7,\"\nb,41.0,-70.6,\"\n", "line 2 opens a quote"),
            ("name,lat,lon,notes\n\na,53.8,1.7,\"new\nb,41.0,-70.6,\"old\"\n", "line 3 opens a quote"),
            ("name,lat,lon\n\"a,53.8,1.7\n\"b\",41.0,-70.6\n", "line 2 opens a quote"),
            ("name,lat,lon,\"notes\na,53.8,1.7\nb,41.0,-70.6,12\"\nc,1,2", "line 1 opens a quote"),
            ("name lat lon notes\nNorth 1 53.885 1.791\n", "line 2 may be at 1 53.885 or at 53.885 1.791"),
            ("name lat lon notes\nNorth 1 54 2\n", "line 2 may be at"),
            ("name lat lon a b\nArea 1 2 53.8 1.7\n", "line 2 may be at"),
            ("name depth lat lon height\nNorth 53.885 1.791 20\n", "line 2 may be at"),
            ("name lat lon\nNorth 1 53.885 1.791\n", "line 2 has more columns"),
        ] {
            let error = parse(form).expect_err(form);
            assert!(error.contains(words), "{form}: {error}");
        }
    }
}
