"""A newer catalogue in which two satellites fly 10 km higher leaves their session on an island, and must be refused."""

import json
import re
import time

from harness import Cluster, apps, case, demand, wait, wait_for

HOSTS = 8


def catalogue(raised=()):
    """One plane, of which two or three satellites are always over the site. Each stays for about 30 s."""
    record = lambda host: {
        "OBJECT_NAME": f"S{host}", "OBJECT_ID": "2026-001A", "EPOCH": "2027-01-04T09:00:00.000000",
        "MEAN_MOTION": 3.9964 if host in raised else 4.0, "ECCENTRICITY": 0.0001, "INCLINATION": 5.0, "RA_OF_ASC_NODE": 10.0,
        "ARG_OF_PERICENTER": 0.0, "MEAN_ANOMALY": 360 * host / HOSTS, "EPHEMERIS_TYPE": 0, "CLASSIFICATION_TYPE": "U",
        "NORAD_CAT_ID": 50000 + host, "ELEMENT_SET_NO": 999, "REV_AT_EPOCH": 1, "BSTAR": 0.0, "MEAN_MOTION_DOT": 0.0, "MEAN_MOTION_DDOT": 0.0,
    }
    return json.dumps([record(host) for host in range(HOSTS)])


def apply_newer_catalogue(raises):
    sky = (
        '[sky]\nspeedup = 300\nsites = ["farm"]\nplaces = [{ name = "farm", latitude = 0, longitude = 0 }]\n'
        f"elements = {{ text = '{catalogue()}', min_elevation = 10 }}\n"
    )
    cluster = Cluster(HOSTS, sky, keys="file_pool_mib = 8")
    session, client = cluster.serve("job", apps.notes())
    client.stream(20, apps.note("x"))
    first = client.source
    wait_for(lambda: client.source != first, "a handover")
    raised = [client.source, (client.source - 1) % HOSTS] if raises else []
    text = cluster.file.read_text()
    cluster.file.write_text(re.sub(r"(?m)^text = .*$", f"text = '{catalogue(raised)} '", text))
    applied = cluster.attempt("cluster", "apply")
    if applied.status:
        return demand(raises and "no link would lead" in applied.text, applied.text)
    began = time.time()
    wait(lambda: client.refusals(began), 60)
    demand(client.is_served(20), f"`apply` exited with 0, and the session is {cluster.state(session)} with hosts overhead")


@case("H37", seconds=40)
def two_satellites_are_raised():
    apply_newer_catalogue(True)


@case("H37", seconds=100, cores=1)
def control():
    apply_newer_catalogue(False)
