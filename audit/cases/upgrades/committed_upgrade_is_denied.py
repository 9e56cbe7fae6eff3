"""An upgrade commits, and every host goes back to an old disk before the command has heard. It must not deny the upgrade."""

import json
import shutil
import signal
import time

from harness import Cluster, apps, case, demand, machine, wait_for

SLOW = "(loop (br_if 0 (i32.lt_u (local.tee $work (i32.add (local.get $work) (i32.const 1))) (i32.const 2000000000))))"


def version(work: str) -> str:
    return f"""(module (memory 1) (func (export "statite_input") (param i32 i32)) (func (export "statite_export"))
     (func (export "statite_import") (param i32) (local $work i32) {work}))"""


def put_back_and_demand_no_denial(is_closed_first: bool) -> None:
    cluster, old = Cluster(3), machine.new_directory("old") / "data"
    session, client = cluster.serve("job", apps.from_text(version("")))
    client.must_be_served()
    cluster.freeze(*cluster.hosts)
    shutil.copytree(cluster.directory / "data", old)
    cluster.thaw(*cluster.hosts)

    words = ("session", "upgrade", session, "--app", apps.from_text(version(SLOW)), "--wait", "40s", "--json")
    used = lambda: sum(machine.processor_seconds(cluster.processes[host]) for host in cluster.hosts)
    before, command = used(), cluster.operate_in_background(*words)
    wait_for(lambda: used() > before + 0.2, "the import to begin", every=0.01)
    command.send_signal(signal.SIGSTOP)
    wait_for(lambda: any("Upgraded" in cluster.log(host) for host in cluster.hosts), "the upgrade")
    client.must_be_served()
    if is_closed_first:
        cluster.operate("session", "close", session)

    cluster.kill(*cluster.hosts)
    for host in cluster.hosts:
        shutil.rmtree(cluster.data(host))
        shutil.copytree(old / str(host), cluster.data(host))
    cluster.start(*cluster.hosts)
    time.sleep(3)
    command.send_signal(signal.SIGCONT)
    command.wait()
    told = cluster.log("operator")
    demand(json.loads(told[told.index("{") :])["upgraded"] is not False, f"the command denies an upgrade that committed: {told}")


@case("O2243", seconds=20, cores=2)
def all_disks_go_back() -> None:
    put_back_and_demand_no_denial(is_closed_first=False)


@case("O2243", seconds=30, cores=2)
def all_disks_go_back_after_a_close() -> None:
    put_back_and_demand_no_denial(is_closed_first=True)
