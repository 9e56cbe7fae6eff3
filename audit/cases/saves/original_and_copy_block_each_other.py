"""A suspended original has given its state to a copy, and every host is then put back on a backup. The stations are sound, and
show that both sessions went further. `resume --accept-loss` must reopen the copy, which owns the state on every disk."""

from harness import case, demand, disks, wait_for
from new_stations_shut_an_original_out import restored


def roll_back(original_moves):
    cluster, _ = restored()
    client = cluster.client("copy", 5)
    client.must_be_served()
    cluster.wait_until_whole("copy")

    def move():
        follower = next(host for host, it in cluster.members("job").items() if it["role"] != "source")
        cluster.operate("session", "move", "job", "--to", follower)

    def is_behind(name):
        return "went on beyond" in (cluster.show(name).get("waits_for") or "")

    disks.back_up(cluster, *cluster.hosts)
    if original_moves:
        move()
        move()
    client.must_be_served()
    client.leave()
    cluster.kill(*cluster.hosts)
    disks.put_back(cluster, *cluster.hosts)
    cluster.start(*cluster.hosts)
    wait_for(lambda: is_behind("copy"), "the copy's loss to be shown", 0.2)
    wait_for(lambda: is_behind("job") if original_moves else cluster.state("job") == "suspended", "the original's recovery", 0.2)
    results = [cluster.attempt("session", "resume", name, "--accept-loss") for name in ("copy", "job", "copy")]
    demand(cluster.state("copy") == "serving", f"neither can be resumed: {[it.errors for it in results[:2]]}")


@case("T1714", seconds=25)
def after_the_original_has_moved():
    """Under a moving sky it does so every few minutes."""
    roll_back(original_moves=True)


@case("T1714", seconds=25)
def control():
    roll_back(original_moves=False)
