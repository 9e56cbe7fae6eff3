"""Two restores of different saves under one name must not both succeed."""

from harness import Cluster, apps, case, demand


def check(at_once):
    cluster = Cluster(4)
    for name in "ab":
        cluster.serve(name, apps.probe())
        cluster.operate("session", "close", name, "--save", cluster.directory / name)
    restores = []
    for name in "ab":
        restores.append(cluster.operate_in_background("session", "restore", "job", "--from", cluster.directory / name))
        at_once or restores[-1].wait()
    demand([it.wait() for it in restores] != [0, 0], f"both succeeded: {cluster.attempt('session', 'show', 'job').text}")


@case("O59")
def at_once():
    check(True)


@case("O59")
def control():
    check(False)
