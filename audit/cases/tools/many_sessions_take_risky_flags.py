"""A command on many sessions must keep what the command on one keeps, and refuse the flags that accept a risk."""

import json
import time

from harness import Cluster, apps, case, demand, machine, need, wait_for

NAMES = ("first", "second", "third")
RISKS = (
    "close --force", "close --discard-unsaved", "close --accept-doubtful-effects", "upgrade --fail-unfinished",
    "save --out saves --unrecorded", "resume --accept-loss", "resume --bar 1", "resume --without-service",
    "resume --copy-will-never-run", "resume --accept-doubtful-effects", "resume --drop-event",
)


@case("O2240")
def risky_flags_are_refused() -> None:
    cluster = Cluster(3, start=False)
    told = {line: cluster.attempt("session", *line.split(), "--all", "--dry-run").text for line in RISKS}
    taken = [line for line, text in told.items() if "cannot be used with" not in text]
    demand(not taken, f"these are taken for many sessions: {taken}")


@case("tools", seconds=10)
def a_close_keeps_what_a_save_lacks() -> None:
    cluster = Cluster(3)
    clients = [cluster.serve(name, apps.notes())[1] for name in NAMES]
    cluster.operate("session", "save", "--all", "--out", machine.new_directory("saves") / "all")
    clients[1].must_be_served(apps.note("after the save"))
    close = cluster.attempt("session", "close", "--all", "--keep-going", "--wait", "3s")
    states = {each["name"]: each["state"] for each in cluster.sessions() if each["state"] != "closed"}
    demand(close.status == 1 and list(states) == ["second"], f"the close left {states}, and said: {close.text}")


@case("tools", seconds=20, cores=2)
def last_saves_have_every_input_despite_faults() -> None:
    """The command is killed once, and a source is paused and then killed while it is repeated."""
    cluster, saves = Cluster(4), machine.new_directory("saves") / "last"
    clients = dict(cluster.serve(name, apps.notes()) for name in NAMES)
    for client in clients.values():
        client.stream(100, apps.note("busy"))
    wait_for(lambda: all(each.acknowledged > 50 for each in clients.values()), "some inputs")
    words, source = ("session", "close", "--all", "--save", saves), [*clients.values()][-1].source

    first = cluster.operate_in_background(*words)
    wait_for(lambda: saves.exists() and any(saves.iterdir()), "the first save to begin", every=0.002)
    first.kill()
    second = cluster.operate_in_background(*words)
    for pause in (0.06, 0.12):
        cluster.freeze(source)
        time.sleep(pause)
        cluster.thaw(source)
        time.sleep(0.05)
    cluster.restart(source)
    second.wait()
    wait_for(lambda: cluster.attempt(*words).status == 0, "the close to succeed", every=0.5)

    for session, client in clients.items():
        found = [each for each in saves.iterdir() if each.name.endswith(session)]
        demand(len(found) == 1, f"{session} is closed with these saves: {found}")
        restored = json.loads(cluster.operate("session", "restore", f"again-{session}", "--from", found[0], "--json"))
        need(client.acknowledged > 50, "the client has forgotten its inputs")
        kept = restored["last_inputs"]["0"]
        demand(kept >= client.acknowledged, f"the save has {kept} inputs, and {client.acknowledged} were acknowledged")
