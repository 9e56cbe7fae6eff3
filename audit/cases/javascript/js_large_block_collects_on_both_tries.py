"""A JavaScript app with 80 MiB of readings and no garbage sets a buffer aside, far below its limit of 256 MiB.

The buffer takes milliseconds to make. The input must not be given a collection, which outlasts `turn_time`, on both its tries.
"""

from harness import Cluster, apps, case, demand, one_line
from js_large_block_repeats_a_collection import MAIN, READINGS_PER_MIB


def make_a_buffer(state_mib):
    cluster, app = Cluster(engines=["winch"]), apps.javascript()
    manifest = (app / "statite.toml").read_text().replace("memory_mib = 64", "memory_mib = 256")
    (app / "statite.toml").write_text(f'{manifest}turn_time = "250ms"\nstart_time = "60s"\n')
    (app / "src/main.js").write_text(MAIN.replace("READINGS", str(state_mib * READINGS_PER_MIB)).replace("BUFFER", "48"))
    _, client = cluster.serve("job", app)
    for _ in range(2):
        client.must_be_served(b"buffer")
        if client.offered not in client.failed:
            return
    demand(False, f"the buffer failed twice in a row: {one_line(client.record.of('failed')[-1][3]['message'], 200)}")


@case("H1260", seconds=40, cores=3, memory_gib=3, online=True)
def of_over_half_the_heap():
    make_a_buffer(state_mib=80)


@case("H1260", seconds=40, cores=3, memory_gib=3, online=True)
def control():
    """The same buffer beside more readings, so that it is under half of the heap."""
    make_a_buffer(state_mib=130)
