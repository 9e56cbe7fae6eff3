"""`retire` exits with 0 only once a majority has stored the version that retires the key, and can be repeated until then."""

import signal

from harness import Cluster, case, changes, demand, wait, wait_for


@case("O1302")
def when_it_is_sent_again():
    cluster = Cluster(terminals=0)
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    retire = lambda *flags: cluster.attempt("cluster", "authority", "retire", "--key", new_key, "--force", *flags)
    cluster.kill(*cluster.hosts)
    retire("--without-majority")
    cluster.start(0)
    cluster.signal(signal.SIGHUP, 0)
    wait_for(lambda: "1 of 3 hosts answer" in cluster.attempt("status").text, "host 0 to serve operators", every=0.2)
    for _ in range(2):
        alone = retire()
        demand(alone.status == 1 and "not confirmed" in alone.text, f"one host of three has it, and it says: {alone.text}")
    cluster.start(1, 2)
    demand(wait(lambda: retire().status == 0, 15, 0.2), "it is not confirmed with every host back")
