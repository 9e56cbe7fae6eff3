"""A voter's replay differs from the log, nothing shows who is right, and the session stops. An operator saves and restores it.

Neither command may pass over the disagreement, and the right state must be among those that are kept.
"""

import re

from harness import case, demand, need, wait_for
from one_wrong_follower_stops_a_session import SPARE, flip_before_the_source_seeds, repair_and_move, save_a_base


def stop_with_a_wrong_source():
    return flip_before_the_source_seeds(is_in_the_source=True)


def save_and_close(cluster, session):
    save = cluster.directory / "save"
    saved = cluster.attempt("session", "save", session, "--out", save)
    need((save / "session.summary").exists(), f"nothing was saved: {saved.text}")
    cluster.attempt("session", "close", session, "--force")
    return save, saved


def count_in(cluster):
    """What the restored app answers to one more input."""
    client = cluster.client("again")
    client.must_be_served()
    wait_for(client.outputs, "its output")
    return int.from_bytes(client.outputs()[-1], "little")


def demand_a_choice(cluster, save, saved, objector):
    for each in [save, *save.glob("host-*")]:
        restored = cluster.attempt("session", "restore", "again", "--from", each)
        demand(restored.status, f"a disputed state was restored, and counts {restored.status or count_in(cluster)} inputs")
        demand("diverged" in restored.text, f"the reason is not given: {restored.text}")
    demand(saved.status == 1 and f"replay on h{objector} " in saved.text, f"the save hid the divergence: {saved.text}")


def demand_the_right_state(cluster, client, save, *flags):
    restored = cluster.attempt("session", "restore", "again", "--from", save, *flags)
    demand(not restored.status, f"it cannot be restored: {restored.text}")
    taken = int(re.search(r"It has taken ([\d,]+) inputs", restored.text)[1].replace(",", ""))
    demand(taken >= client.acknowledged, f"only {taken} of {client.acknowledged} acknowledged inputs were restored")
    demand(count_in(cluster) <= taken + 1, "the damaged state was restored")


@case("R1680", seconds=55, cores=1)
def with_a_wrong_source():
    cluster, session, client, right = stop_with_a_wrong_source()
    save, saved = save_and_close(cluster, session)
    demand_a_choice(cluster, save, saved, right)
    demand_the_right_state(cluster, client, save, "--accept-divergence")


@case("R1680", seconds=55, cores=1)
def after_every_host_restarts():
    cluster, session, client, right = stop_with_a_wrong_source()
    crew = list(cluster.members(session))
    cluster.kill(*crew)
    cluster.start(*crew)
    save, saved = save_and_close(cluster, session)
    demand_a_choice(cluster, save, saved, right)
    demand_the_right_state(cluster, client, save, "--accept-divergence")


@case("R1680", seconds=55, cores=1)
def while_the_right_host_is_down():
    cluster, session, _, right = stop_with_a_wrong_source()
    cluster.kill(right)
    cluster.start(*(host for host in cluster.hosts if host != right and host not in cluster.processes))
    demand_a_choice(cluster, *save_and_close(cluster, session), right)


@case("R1680", seconds=55, cores=1)
def with_a_wrong_follower():
    cluster, session, client, faulty = flip_before_the_source_seeds(is_in_the_source=False)
    save, saved = save_and_close(cluster, session)
    demand_a_choice(cluster, save, saved, faulty)
    demand_the_right_state(cluster, client, save / f"host-{SPARE}", "--accept-divergence")


@case("R1680", seconds=40, cores=1)
def control():
    cluster, session, client, _, _ = repair_and_move(before_the_repair=save_a_base, first_input=bytes(2000))
    client.send(b"this reads the bit")
    client.must_be_served()
    save, saved = save_and_close(cluster, session)
    demand(not saved.status and not list(save.glob("host-*")), f"a sound session was not simply saved: {saved.text}")
    demand_the_right_state(cluster, client, save)
