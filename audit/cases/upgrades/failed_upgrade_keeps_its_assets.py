"""An upgrade to a version with large assets fails in its import. The followers keep those assets in memory, so they have no room
for the mended version's, which would fit."""

import os

from harness import Cluster, apps, case, demand, need

ASSET_MIB, HOST_MIB = 40, 70
# The hosts look for unused bundles four times within this.
USUAL, SHORT = "24h", "20s"
APP = """(module (memory 1)
 (func (export "statite_input") (param i32 i32))
 (func (export "statite_export"))
 (func (export "statite_import") (param i32) IMPORT))"""


def version(asset_mib, *, can_import=True):
    app = apps.from_text(APP.replace("IMPORT", "" if can_import else "unreachable"), 'assets = "assets"')
    (app / "assets/model").write_bytes(os.urandom(asset_mib << 20))
    return app


def upgrade(*, fails_first, bundles_are_kept_for=USUAL):
    cluster = Cluster(keys=f'keep_unused_bundles = "{bundles_are_kept_for}"', tables=f"[limits]\nmemory_mib = {HOST_MIB}")
    session, client = cluster.serve("job", version(0))
    if fails_first:
        failed = cluster.attempt("session", "upgrade", session, "--app", version(ASSET_MIB, can_import=False))
        need("while importing the data" in failed.text, failed.text)
    mended = cluster.attempt("session", "upgrade", session, "--app", version(ASSET_MIB), "--wait", "40s")
    client.must_be_served()
    demand(mended.status == 0, f"the upgrade to the mended version never ran: {mended.text}")


@case("T2941", seconds=45)
def and_blocks_the_next():
    upgrade(fails_first=True)


@case("T2941")
def control():
    upgrade(fails_first=False)


@case("T2941")
def until_the_hosts_look_for_unused_bundles():
    upgrade(fails_first=True, bundles_are_kept_for=SHORT)
