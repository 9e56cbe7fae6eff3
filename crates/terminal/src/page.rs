//! The headset page's files, and what they are told of the site's other stations.

use statite_http::{Response, StatusCode};

use crate::Origin;

/// In `index.html`.
const OTHER_STATIONS: &str = r#"name="other-stations" content=""#;

macro_rules! page_files {
    ($($name:literal),*) => {
        [$(($name, include_str!(concat!("../../../headset/public/", $name)))),*]
    };
}

const FILES: &[(&str, &str)] = &page_files![
    "index.html",
    "style.css",
    "client.js",
    "maintenance.js",
    "page.js",
    "painter.js",
    "panel.js",
    "scene.js",
    "visor.js"
];

pub(crate) fn file(path: &str, other_stations: &[Origin]) -> Option<Response> {
    let wanted = if path == "/" { "index.html" } else { path.strip_prefix('/')? };
    let &(name, body) = FILES.iter().find(|(name, _)| *name == wanted)?;
    Some(match name.rsplit('.').next() {
        Some("html") => {
            let list = Vec::from_iter(other_stations.iter().map(Origin::as_str)).join(" ");
            let body = body.replace(OTHER_STATIONS, &format!("{OTHER_STATIONS}{list}"));
            Response::new(StatusCode::OK, "text/html", body)
        }
        Some("css") => Response::new(StatusCode::OK, "text/css", body),
        _ => Response::new(StatusCode::OK, "text/javascript", body),
    })
}

/// The value of `Content-Security-Policy`. The client sends plain requests to a station, beside its WebSocket.
pub(crate) fn policy(other_stations: &[Origin]) -> String {
    let mut policy = String::from("default-src 'self'; img-src data:");
    if !other_stations.is_empty() {
        policy += "; connect-src 'self'";
    }
    for station in other_stations.iter().map(Origin::as_str) {
        // A policy cannot name an IPv6 address, so that leaves only the port.
        let station = match station.split_once('[').zip(station.split_once(']')) {
            Some(((scheme, _), (_, port))) => format!("{scheme}*{port}"),
            None => station.into(),
        };
        policy += &format!(" {station} {}", station.replacen("http", "ws", 1));
    }
    policy
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_page_may_connect_only_to_its_sites_stations() {
        assert_eq!(policy(&[]), "default-src 'self'; img-src data:");
        let stations =
            ["https://two.example:7443", "http://[::1]:7300"].map(|it| Origin::of_station(it).unwrap());
        let allowed =
            "connect-src 'self' https://two.example:7443 wss://two.example:7443 http://*:7300 ws://*:7300";
        assert_eq!(policy(&stations).rsplit("; ").next(), Some(allowed));
    }
}
