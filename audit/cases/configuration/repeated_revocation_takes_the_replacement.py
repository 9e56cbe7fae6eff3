"""`193c9407` revoked a token, and its client was given a replacement after the upgrade. A repeat must spare that replacement.

repeated_revocation_spares_an_earlier_renewal.py describes files/earlier-tokens.json.
"""

import json

from harness import Cluster, case, demand, machine, need, wait, wait_for

EARLIER, SESSION = machine.FILES / "earlier-tokens.json", "ab" * 16


def revoke_twice(first_as_earlier_release):
    cluster, earlier = Cluster(), json.loads(EARLIER.read_text())
    key, stolen = cluster.directory / "earlier.key", cluster.directory / "stolen.token"
    key.write_text(earlier["key"])
    stolen.write_text(earlier["token"])
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    cluster.operate("cluster", "authority", "add", key)
    cluster.reload("t0")
    cluster.operate("cluster", "revoke", "credential", earlier["fingerprint"] if first_as_earlier_release else stolen)
    replacement = cluster.token(SESSION, 1)

    def is_refused():
        client = cluster.client(None, 1, token=replacement)
        wait(lambda: client.ending, 5)
        client.leave()
        return client.ending == "bad_token"

    need(not is_refused(), "the replacement never worked")
    cluster.operate("cluster", "revoke", "credential", stolen)
    demand(not is_refused(), "repeating the revocation has revoked the replacement")


@case("O1605", seconds=20)
def after_the_upgrade():
    revoke_twice(first_as_earlier_release=True)


@case("O1605", seconds=20)
def control():
    revoke_twice(first_as_earlier_release=False)
