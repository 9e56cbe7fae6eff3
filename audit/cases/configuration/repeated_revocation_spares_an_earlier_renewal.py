"""`193c9407` revoked a token without its renewals. CHANGELOG.md says that this build revokes those too.

files/earlier-tokens.json is from a throw-away cluster of `193c9407`. It has that cluster's key, two tokens for one client,
and the one fingerprint that `revoke credential` added for the first.
"""

import json

from harness import Cluster, case, demand, machine, wait, wait_for

EARLIER = machine.FILES / "earlier-tokens.json"


def revoke(was_revoked_before):
    cluster, earlier = Cluster(), json.loads(EARLIER.read_text())
    key, stolen = cluster.directory / "earlier.key", cluster.directory / "stolen.token"
    key.write_text(earlier["key"])
    stolen.write_text(earlier["token"])
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    cluster.operate("cluster", "authority", "add", key)
    cluster.reload("t0")
    if was_revoked_before:
        cluster.operate("cluster", "revoke", "credential", earlier["fingerprint"])

    cluster.operate("cluster", "revoke", "credential", stolen)
    client = cluster.client(None, 1, token=earlier["renewal"])
    demand(wait(lambda: client.ending == "bad_token", 15), "`revoke credential` succeeded, and the renewal is still accepted")


@case("S1586", seconds=20)
def revoked_again_after_the_upgrade():
    revoke(was_revoked_before=True)


@case("S1586")
def control():
    revoke(was_revoked_before=False)
