"""A host that has had SIGTERM is going to stop, so `host drain --undo` must not make it keep or take sessions."""

import signal

from harness import Cluster, apps, case, demand, wait_for


@case("H29")
def while_no_other_host_can_take_its_place():
    cluster = Cluster(keys='drain_time = "10m"')
    cluster.serve("turbine", apps.probe())
    is_draining = lambda: cluster.metric(0, "statite_draining")
    cluster.signal(signal.SIGTERM, 0)
    wait_for(is_draining, "the host to drain")
    undo = cluster.attempt("host", "drain", 0, "--undo")
    demand(undo.status != 0 and is_draining(), f"a host that is about to stop takes sessions again: {undo}")
    demand("is stopping" in str(undo), f"the refusal does not say why: {undo}")
