"""A close is repeated just as its session is deleted. It must not say that the session is open."""

import signal
import time

from harness import Cluster, apps, case, demand, wait_for


@case("O1453", seconds=25)
def while_it_is_deleted():
    cluster = Cluster(4)
    session, _ = cluster.serve("job", apps.notes())
    bystander = min({*cluster.hosts} - {*cluster.members(session)})
    cluster.operate("session", "close", session)
    # The command waits a while for this host, after the others have said what they hold.
    cluster.freeze(bystander)
    repeat = cluster.operate_in_background("session", "close", session, "--save", cluster.directory / "saved")
    time.sleep(1)
    repeat.send_signal(signal.SIGSTOP)
    cluster.thaw(bystander)
    wait_for(lambda: not cluster.members(session), "the session to be deleted", 0.3)
    repeat.send_signal(signal.SIGCONT)
    demand(repeat.wait(), "a deleted session was saved")
    demand("is not closed" not in cluster.log("operator"), cluster.log("operator"))
