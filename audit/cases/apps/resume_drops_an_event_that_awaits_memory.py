"""A timer waits for its hosts' memory, and an operator resumes the session with no flag. The app has no `statite_retry`.

Unless that command says that the timer may be dropped, it must run once there is memory.
"""

import time

from harness import case, demand, one_line, wait
from machines_lack_memory import limit, short_for_good


def outlast_the_shortage(resumes):
    cluster, _, client = short_for_good()
    said = cluster.attempt("session", "resume", "s").text if resumes else ""
    time.sleep(3)
    limit(cluster, cluster.hosts, is_short=False)
    has_run = lambda: int.from_bytes(client.must_be_answered(b"pages"), "little") > 1
    demand("dropped" in said or wait(has_run, 12, 0.2), f"the timer is gone, and `resume` said: {one_line(said)}")


@case("O1727", seconds=25, cores=1, memory_gib=2)
def before_the_memory_is_back():
    outlast_the_shortage(resumes=True)


@case("O1727", cores=1, memory_gib=2)
def control():
    outlast_the_shortage(resumes=False)
