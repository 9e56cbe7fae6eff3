"""Disks really fill and are freed again, at random, amid kills, freezes and absent clients. One host's disk may be emptied.

Every input is a note, and is answered with the count of notes. So no count may come twice, and none may be missing.
`SEED` in the environment draws other faults.
"""

import os
import random
import shutil
import threading
import time

from harness import Cluster, apps, case, demand, disks, machine, say, wait

STEPS = 60


def keep_writing(clients, is_over):
    while not is_over.wait(0.008):
        for client in clients:
            if not client.is_away and client.offered - client.acknowledged < 20:
                client.send(apps.note("a note").ljust(client.draw.choice([80, 20_000, 60_000]), b"x"))


def check(seed):
    draw = random.Random(seed)
    cluster = Cluster(draw.choice([3, 4, 4, 5]), start=False, keys=f"protocol.least_log_mib = {draw.choice([1, 16])}")
    hosts, down, frozen, mounts = cluster.hosts, set(), set(), {}
    for host in hosts:
        mounts[host] = [cluster.data(host) / each for each in ("log", "bases")] if draw.random() < 0.5 else [cluster.data(host)]
        for mount in mounts[host]:
            machine.mount(mount, 250)
    cluster.start(*hosts, "t0")
    sessions = {}
    for name in "ab":
        session, first = cluster.serve(name, apps.notes(draw.choice([2, 9])))
        sessions[session] = [first, cluster.client(session, 1)]
    clients, unreliable, is_over = sum(sessions.values(), []), draw.choice(hosts), threading.Event()
    threading.Thread(target=keep_writing, args=(clients, is_over), daemon=True).start()

    def stop(*some):
        cluster.kill(*set(some) - down)
        down.update(some), frozen.difference_update(some)

    def start(*some):
        cluster.start(*set(some) & down)
        down.difference_update(some)

    def freeze(host):
        if host not in down:
            cluster.freeze(host), frozen.add(host)

    def thaw(*_):
        cluster.thaw(*frozen), frozen.clear()

    def fill(host):
        disks.fill(draw.choice(mounts[host]))

    def free(*some):
        for mount in (mount for host in some for mount in mounts[host]):
            (mount / "filler").unlink(missing_ok=True)

    def restart(*some):
        stop(*some), start(*some)

    def empty(_):
        stop(unreliable)
        for path in (path for mount in mounts[unreliable] for path in list(mount.iterdir())):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
        start(unreliable)

    def come_or_go(_):
        client = draw.choice(clients)
        client.come_back() if client.is_away else client.leave()

    for _ in range(STEPS):
        step = draw.choice([stop, start, start, freeze, thaw, thaw, fill, fill, fill, free, restart, restart, empty, come_or_go])
        some = draw.sample(hosts, draw.randint(1, len(hosts)) if step in (start, free, restart) else 1)
        say(step.__name__, some, [client.acknowledged for client in clients])
        step(*some)
        time.sleep(draw.choice([0, 0.1, 0.5, 1, 3]))
    is_over.set()
    free(*hosts), thaw(), start(*hosts)
    for client in clients:
        client.come_back()
    for session, pair in sessions.items():
        answers = [client.answer_to(45, b"hello") for client in pair]
        counts = sorted(apps.note_count(each) for client in pair for each in client.outputs()[: client.offered - 1])
        demand(len(counts) == len(set(counts)), f"{session} gave two notes the same number")
        demand(all(answers), f"every host and client is back, but {cluster.show(session)}: {[str(each) for each in pair]}")
        demand(counts == list(range(1, len(counts) + 1)) and apps.note_count(answers[-1]) == len(counts), f"{session} lacks notes")
        demand(wait(lambda: len(cluster.with_a_base(session)) >= 3, 45, 0.3), f"the crew is not repaired: {cluster.show(session)}")
    return f"seed {seed}: {sum(client.acknowledged for client in clients)} inputs"


@case("H10", seconds=80, memory_gib=4)
def amid_kills():
    return check(int(os.environ.get("SEED", 1)))
