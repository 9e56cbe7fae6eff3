"""Only a refusal as `lost` may name inputs as saved that are gone."""

import shutil
import time

from forwarder import FIRST_HOST, FIRST_TERMINAL
from harness import Cluster, apps, case, demand, wait_for


@case("O123")
def after_an_accepted_loss():
    cluster = Cluster(keys="file_pool_mib = 8")
    data, backup = cluster.directory / "data", cluster.directory / "backup"
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(apps.note("kept"))
    time.sleep(2)
    cluster.freeze(*cluster.hosts)
    shutil.copytree(data, backup)
    cluster.thaw(*cluster.hosts)
    client.must_be_answered(*[apps.note("lost")] * 10)
    client.leave()
    cluster.kill(*cluster.hosts)
    shutil.rmtree(data)
    backup.rename(data)
    cluster.start(*cluster.hosts)
    wait_for(lambda: cluster.attempt("session", "resume", "job", "--accept-loss").status == 0, "the resumption", every=0.3)
    cluster.operate("cluster", "revoke", "client", session, 0)
    client.come_back()
    wait_for(lambda: client.ending, "the refusal")
    told = client.record.of("refused")[-1][-1]
    demand(told["saved_through"] <= 1 or told["reason"] == "lost", f"the log has one of its inputs, and it is told {told}")


@case("O123")
def a_host_that_does_not_serve_the_session_names_no_inputs():
    cluster = Cluster()
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(*[apps.note("kept")] * 3)
    client.leave()
    cluster.operate("cluster", "revoke", "client", session, 0)
    cluster.kill(*cluster.hosts)
    cluster.start(0)
    client.come_back()
    wait_for(lambda: client.ending, "the refusal")
    told = client.record.of("refused")[-1][-1]
    demand((told["reason"], told["saved_through"]) == ("barred", 0), f"one disk cannot say what is saved, and it is told {told}")


@case("O123")
def the_source_names_the_inputs_that_are_saved():
    """The terminal hears only the source, since any other host that answered first would name none."""
    cluster = Cluster(has_network=True, start=False)
    cluster.start(*cluster.hosts)
    listen, bind = "{}:{}".format(*cluster.address("t0")), f"127.{cluster.net}.0.{FIRST_TERMINAL}"
    cluster.spawn("t0", "terminal", "--cluster", cluster.file, "--listen", listen, "--bind", bind)
    session, client = cluster.serve("job", apps.notes())
    client.must_be_answered(*[apps.note("kept")] * 3)
    cluster.network.impose([(FIRST_HOST + host, FIRST_TERMINAL) for host in cluster.hosts if host != client.source], loss=1)
    cluster.operate("cluster", "revoke", "client", session, 0)
    wait_for(lambda: client.ending, "the refusal")
    told = client.record.of("refused")[-1][-1]
    demand((told["reason"], told["saved_through"]) == ("barred", 3), f"three inputs are saved, and it is told {told}")
