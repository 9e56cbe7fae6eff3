"""A host must leave other programs' files in its log directory alone, even if their names end in .log."""

from harness import Cluster, case, demand

RECORDS = "somebody's records\n" * 100
FILES = {"turbine-service.log": RECORDS, "statite.log": RECORDS, "empty.log": ""}


@case("R10")
def at_start():
    cluster = Cluster(start=False)
    directory = cluster.data(0) / "log"
    directory.mkdir(parents=True)
    for name, text in FILES.items():
        (directory / name).write_text(text)
    cluster.start(*cluster.hosts, may_refuse=True)
    gone = [name for name in FILES if not (directory / name).exists()]
    demand(not gone, f"the host deleted {gone}")
