"""A power cut leaves all three logs, and one base. Since that base the app has sent 48 MiB, in answer to a few short inputs.

The host with the base must replay all of that, and give the others its state.
"""

import os

from harness import Cluster, apps, case, demand, disks, need, wait_for

BLOCK = 1 << 16

# An input of one byte is answered with 64 KiB, and any other with nothing.
APP = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param $client i32) (param $len i32)
  (if (i32.eq (local.get $len) (i32.const 1))
   (then (drop (call $send (local.get $client) (i32.const 0) (i32.const {BLOCK})))))))"""


def lose_two_bases(output_mib):
    cluster = Cluster(3)
    session, client = cluster.serve("turbine", apps.from_text(APP))
    bases = lambda host: sorted((cluster.data(host) / "bases").glob("*.base"))
    for _ in range(20):
        client.must_be_served(*(os.urandom(BLOCK) for _ in range(16)))
    wait_for(lambda: all(it["log_start"] for it in cluster.members(session).values()), "every log to be trimmed")
    wait_for(lambda: disks.bases(cluster) == [1, 1, 1], "a base on every host")
    kept = bases(0)
    for _ in range(output_mib):
        client.must_be_served(*[b"?"] * 16)

    cluster.kill(*cluster.hosts)
    need(bases(0) == kept, "a base was cut among the outputs")
    for base in bases(1) + bases(2):
        base.unlink()
    cluster.start(*cluster.hosts)
    demand(client.is_served(30, b"?"), f"after 30 s the session is {cluster.state(session)}: {client}")


@case("R1001", seconds=30, cores=2)
def after_48_mib():
    lose_two_bases(48)


@case("R1001", cores=1)
def control():
    lose_two_bases(8)
