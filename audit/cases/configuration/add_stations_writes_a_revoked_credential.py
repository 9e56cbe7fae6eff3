"""`add-stations` is repeated after the credential that it first wrote has gone astray. It must write one that works."""

from harness import Cluster, case, demand, machine, wait_for


def repeat(is_revoked):
    cluster, add = Cluster(), ("cluster", "add-stations", "--stations", 3, "--wait")
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    cluster.attempt(*add, "0s")
    credential, log = (cluster.stations.file("farm/3", kind) for kind in ("credential", "log"))
    if is_revoked:
        cluster.operate("cluster", "revoke", "credential", credential)
    cluster.attempt(*add, "0s")
    address = (cluster.ground_ip, 7499)
    words = ["station", credential, "--cluster", cluster.file, "--listen", "{}:{}".format(*address)]
    station = machine.spawn([machine.statite(), *words], log)
    wait_for(lambda: station.poll() is not None or machine.is_listening(address), "the station to start or exit")
    demand(station.poll() is None, f"the new credential does not work: {log.read_text()}")


@case("T1583")
def after_a_revocation():
    repeat(is_revoked=True)


@case("T1583")
def control():
    repeat(is_revoked=False)
