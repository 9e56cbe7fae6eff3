"""`statite up` "never overwrites the files of a cluster that it did not make". Both pages use the directory `fleet`."""

from harness import case, demand, machine, say


def check(was_tried_there):
    fleet = machine.new_directory("home") / "fleet"
    up = lambda: machine.attempt("up", machine.PROJECT / "scenarios/smoke.toml", "--dir", fleet, "--duration", "2s")
    if was_tried_there:
        up()
    machine.run("keys", "new", fleet, "--hosts", "10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400")
    files = {path: path.read_text() for path in map(fleet.joinpath, ("cluster.key", "cluster.toml", "operator.credential"))}
    say(up().status)
    gone = [path.name for path, text in files.items() if not path.exists() or path.read_text() != text]
    demand(not gone, f"`statite up` destroyed the real cluster's {gone}")


@case("O54")
def after_a_trial():
    check(True)


@case("O54")
def control():
    check(False)


@case("O54")
def by_a_credential():
    fleet = machine.new_directory("home") / "fleet"
    machine.run("keys", "new", fleet, "--hosts", "10.0.0.1:7400,10.0.0.2:7400,10.0.0.3:7400")
    key = fleet / "cluster.key"
    before = key.read_text()
    say(machine.attempt("keys", "operator", "--key", key, "--out", key).text)
    demand(key.read_text() == before, "`statite keys operator` overwrote the cluster's key")
