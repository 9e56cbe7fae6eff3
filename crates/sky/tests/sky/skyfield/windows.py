"""Writes windows.json: when Skyfield sees real satellites rise and set over a few places.

    pip install skyfield==1.55 && python windows.py > windows.json

Skyfield's own search for events is good to half a second, so this bisects its elevations instead.
"""

import json
from pathlib import Path

import numpy as np
from skyfield.api import load, wgs84
from skyfield.iokit import parse_tle_file

MIN_ELEVATION = 25
DURATION_S = 2 * 86_400
PLACES = [
    {"name": "north-sea", "latitude": 53.9, "longitude": 1.8},
    {"name": "mekong", "latitude": 9.2, "longitude": 105.8},
    {"name": "cape-cod", "latitude": 41.1, "longitude": -70.5},
    {"name": "bass-strait", "latitude": -38.8, "longitude": 147.0},
    {"name": "svalbard", "latitude": 78.2, "longitude": 15.4},
]


def windows(satellite, place, zero):
    """Whole windows only, in seconds from `zero`."""
    seen_from = satellite - wgs84.latlon(place["latitude"], place["longitude"])

    def is_up(seconds):
        return seen_from.at(zero + seconds / 86_400).altaz()[0].degrees >= MIN_ELEVATION

    seconds = np.arange(0.0, DURATION_S, 2.0)
    up = np.concatenate([is_up(part) for part in np.array_split(seconds, 20)])
    changes = np.flatnonzero(up[1:] != up[:-1])
    if len(changes) == 0:
        return []
    before, after = seconds[changes], seconds[changes + 1]
    for _ in range(12):
        middle = (before + after) / 2
        same = is_up(middle) == up[changes]
        before, after = np.where(same, middle, before), np.where(same, after, middle)
    edges = [round(float(edge), 2) for edge in after[int(up[0]) :]]
    return list(zip(edges[::2], edges[1::2]))


def case(path):
    with path.open("rb") as file:
        satellites = list(parse_tle_file(file, load.timescale()))
    zero = max((satellite.epoch for satellite in satellites), key=lambda epoch: epoch.tt)
    rows = [
        {"file": path.name, "host": host, "place": place, "windows": windows(satellite, place, zero)}
        for host, satellite in enumerate(satellites)
        for place in PLACES
    ]
    return [row | {"min_elevation": MIN_ELEVATION, "duration_s": DURATION_S} for row in rows]


rows = [row for path in sorted(Path(__file__).parent.glob("*.tle")) for row in case(path)]
print("[\n" + ",\n".join(map(json.dumps, rows)) + "\n]")
