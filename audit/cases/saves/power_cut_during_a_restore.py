"""A restore that a power cut interrupts, and that then exits with 0, must leave a session that serves."""

import time

from harness import Cluster, apps, case, demand, say, wait_for


@case("R94", seconds=10)
def at_the_founding():
    """The power is cut while the first source loads the state."""
    cluster = Cluster()
    cluster.serve("job", apps.notes(128))
    saved = cluster.directory / "saved"
    cluster.operate("session", "close", "job", "--save", saved)
    restore = cluster.operate_in_background("session", "restore", "copy", "--from", saved)
    foundings = lambda: sum(cluster.log(host).count("fenced_from: None") for host in cluster.hosts)
    wait_for(lambda: foundings() > 1, "the founding", every=0.002)
    time.sleep(0.03)
    cluster.restart(*cluster.hosts)
    say(restore.wait(), cluster.log("operator"))
    is_served = cluster.client("copy").is_served(25)
    demand(is_served, f"the restore exited with {restore.wait()}, and the session waits for {cluster.show('copy').get('waits_for')}")
