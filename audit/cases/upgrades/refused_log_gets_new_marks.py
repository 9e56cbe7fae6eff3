"""docs/formats.md: a host that refuses a record of its log changes no file, so the earlier release can still be run."""

import shutil

from data_of_every_release import unpacked
from harness import Cluster, case, demand, need, wait_for
from harness.releases import install


@case("O1306")
def in_directories_of_version_4():
    cluster = Cluster(4, start=False)
    install(cluster, unpacked(4)[0])
    own, others = cluster.data(1) / "log", cluster.data(2) / "log"
    for file in set(own.iterdir()) - set(own.glob("*.owner")):
        file.unlink()
    shutil.copytree(others, own, ignore=shutil.ignore_patterns("*.owner"), dirs_exist_ok=True)
    before = set(cluster.data(1).rglob("*"))
    cluster.start(1, may_refuse=True)
    wait_for(lambda: not cluster.is_running(1), "the host to exit")
    need("that host 2 wrote" in cluster.log(1), cluster.log(1))
    changed = before ^ set(cluster.data(1).rglob("*"))
    demand(not changed, f"the host has exited, and changed {[it.name for it in changed]}")
