"""A site is removed as the manual says, by editing the sky, and its stations are switched off. Nothing may wait for them."""

from harness import Cluster, apps, case, changes, demand, still_sky


def without_north(is_book_edited=False):
    cluster = Cluster(sky=still_sky(3, sites=("farm", "north")))
    _, client = cluster.serve("job", apps.notes(), "--site", "north")
    client.must_be_answered(apps.note("kept"))
    cluster.operate("session", "close", "job", "--save", cluster.directory / "saved")
    changes.edit(cluster.file, ', "north"]', "]")
    if is_book_edited:
        changes.edit(cluster.file, ', "north/1", "north/2"', "")
    cluster.operate("cluster", "apply")
    cluster.stations.kill("north/1", "north/2")
    # The refusals below advise this.
    for name in ("north/1", "north/2"):
        cluster.attempt("cluster", "revoke", "station", name, "--will-never-run", "--discard-records")
    return cluster


def restore_at_the_farm(cluster):
    done = cluster.attempt("session", "restore", "job", "--from", cluster.directory / "saved", "--site", "farm")
    demand(done.status == 0, f"the restore was refused: {done.text}")


def change_the_sky_with_a_host_down(cluster):
    cluster.kill(2)
    changes.edit(cluster.file, "101000", "101500")
    done = cluster.attempt("cluster", "apply")
    demand(done.status == 0, f"the change was refused: {done.text}")


@case("T1577")
def restore():
    restore_at_the_farm(without_north())


@case("T1577", seconds=20)
def one_host_down():
    change_the_sky_with_a_host_down(without_north())


@case("T1577")
def control():
    cluster = without_north(is_book_edited=True)
    restore_at_the_farm(cluster)
    change_the_sky_with_a_host_down(cluster)
