"""An app traps on a timer that would release a brake. An operator gives it up with `resume --drop-event`, and the hosts lose
power for a moment. If that command says that the timer is dropped, the service must never get the order."""

import subprocess
import time

from dropped_event_runs_anyway import version
from harness import Cluster, Service, case, demand, disks, machine, need, one_line, wait, wait_for
from harness.power import Power

SYNC_MS = 200


def drop_and_cut_the_power(after_s):
    cluster = Cluster(start=False)
    power, service = Power(cluster), Service(cluster)
    # That only makes it easy to cut the power between the source's answer and its commit.
    cluster.environment["LD_PRELOAD"] = f"{machine.library('sync_takes_time')} {cluster.environment['LD_PRELOAD']}"
    cluster.environment["SYNC_MS"] = str(SYNC_MS)
    cluster.start(*cluster.hosts, "t0")
    session, client = cluster.serve("job", version(service, on_timer="unreachable"))
    client.must_be_served(b"T")
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    time.sleep(1)
    source = cluster.show(session)["source"]
    last_write = lambda: max(path.stat().st_mtime_ns for path in disks.segments(cluster, source))
    before = last_write()

    words = [machine.statite(), "session", "resume", "job", "--drop-event", "--cluster", cluster.file]
    command = subprocess.Popen(words, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
    need("is dropped, unless" in command.stdout.readline(), "the command did not name the event")
    wait_for(lambda: last_write() > before, "the source to be asked", every=0.002)
    time.sleep(after_s)
    power.cut(cluster.hosts, [])
    cluster.start(*cluster.hosts)
    said = one_line(command.communicate()[0], 200)
    need(command.returncode == 0, f"the command failed, and so promised nothing: {said}")

    wait_for(lambda: cluster.state(session) in ("suspended", "serving"), "the recovery", every=0.2)
    cluster.operate("session", "upgrade", "job", "--app", version(service), "--wait", "30s")
    cluster.operate("session", "resume", "job")
    client.must_be_served()
    demand(not wait(lambda: service.applied(session), 3), f"the dropped timer released the brake. It said: {said}")


@case("O1792", seconds=25)
def before_the_commit():
    """A source that has run no batch yet refuses the first request, and takes the next 0.1 s later."""
    drop_and_cut_the_power(after_s=0.17)


@case("O1792", seconds=25)
def control():
    drop_and_cut_the_power(after_s=2)
