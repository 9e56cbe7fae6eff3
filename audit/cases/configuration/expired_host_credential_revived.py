"""An old copy of a host's credential must be useless once it has expired and its issuer has been retired.

Both are done as docs/changing-a-cluster.md says. The thief joins the old private key to the certificate that the host now
shows to any caller, and starts an ordinary host with that at another address.
"""

import base64
import re
import time

from harness import (
    Cluster, apps, case, changes, demand, disks, machine, need, quic, sleep_until, wait,
)

PREFIX, KEY_BYTES, SECRET = "statite1.", 32, b"the-customers-secret"


def with_certificate(credential, certificate):
    key = base64.urlsafe_b64decode(credential.removeprefix(PREFIX) + "==")[:KEY_BYTES]
    return PREFIX + base64.urlsafe_b64encode(key + certificate).decode().rstrip("=")


def start_thief(cluster, credential):
    home, (ip, port) = cluster.directory, cluster.address(98)
    (home / "thief.credential").write_text(credential)
    (home / "thief.toml").write_text(
        'id = 2\ncluster = "cluster.toml"\ncredentials = "thief.credential"\nlog_directory = "thief/log"\n'
        f'base_directory = "thief/bases"\n[bind]\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\n'
    )
    cluster.spawn("thief", "host", home / "thief.toml")


def check(takes_the_new_certificate):
    cluster = Cluster()
    session, path = cluster.create("turbine", apps.probe()), cluster.directory / "host-2.credential"
    machine.run("keys", "renew", "--key", cluster.key, "--expires", "10s", path)
    cluster.reload(2)
    stolen, expired_at = path.read_text().strip(), time.time() + 11
    changes.finish_replacing_key(cluster, changes.add_key(cluster))
    cluster.client(session).must_be_served(SECRET)
    sleep_until(expired_at)

    if takes_the_new_certificate:
        stolen = with_certificate(stolen, quic.certificate_of(cluster.address(2)))
    cluster.kill(2)
    start_thief(cluster, stolen)
    has_read = lambda: disks.holds(cluster.directory / "thief", SECRET)
    wait(lambda: has_read() or not cluster.is_running("thief"), 20, every=0.5)
    demand(
        not has_read(),
        "the holder of an expired credential of a retired key joined the crew, and has the session on its disk",
    )
    if not cluster.is_running("thief"):
        # Its own host may notice that the credential is no good, but must not stop for another reason.
        need(
            re.search("credential|certificate|cannot be used", cluster.log("thief")),
            f"the thief's host stopped: {cluster.log('thief')}",
        )
        return f"the thief's host would not start: {cluster.log('thief')}"


@case("S1", seconds=35)
def with_the_new_certificate():
    return check(takes_the_new_certificate=True)


@case("S1", seconds=35)
def control():
    return check(takes_the_new_certificate=False)
