"""After an upgrade, a base must be no larger than the app's state. Every later handover sends it."""

import subprocess

from harness import Cluster, apps, case, demand, machine, wait_for

MIB = 16
APP = f"""#include <stdlib.h>
#include <string.h>
#include "statite.h"

static uint32_t noise[{MIB} << 18];

void statite_start(size_t len) {{
    for (uint32_t at = 0, x = 1; at < sizeof noise / 4; at++) noise[at] = x = x * 1664525 + 1013904223;
}}
void statite_input(uint32_t client, size_t len) {{ statite_send(client, noise + sizeof noise / 4 - 1, 4); }}
void statite_export(void) {{ statite_export_data(noise, sizeof noise); }}
void statite_import(size_t len) {{
    void *data = malloc(len);
    statite_payload(data, len);
    memcpy(noise, data, len);
    free(data);
}}"""


def version(memory_mib):
    app = apps.with_manifest(limits=f"memory_mib = {memory_mib}")
    (app / "app.c").write_text(APP)
    subprocess.run(["sh", machine.PROJECT / "sdk/c/build.sh", app / "app", app / "app.c"], check=True)
    return app


@case("T1814", seconds=5)
def bases_after_an_upgrade():
    cluster = Cluster()
    session, client = cluster.serve("job", version(64))
    before = client.must_be_answered(b"?")
    cluster.operate("session", "upgrade", "job", "--app", version(65))
    upgraded = cluster.show(session)["holders"][0]["committed"]
    demand(client.must_be_answered(b"?") == before, "the state has changed")
    is_new = lambda holder: holder["base"] and holder["base"]["index"] >= upgraded
    wait_for(lambda: all(map(is_new, cluster.show(session)["holders"])), "the new version's bases")
    largest = max(base.stat().st_size for base in cluster.directory.glob("data/*/bases/*.base")) >> 20
    demand(largest < 1.5 * MIB, f"a base of {MIB} MiB of state has {largest} MiB")
