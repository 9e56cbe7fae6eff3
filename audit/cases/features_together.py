"""Jobs, two services with long bodies and deadlines, and transient outputs, all in one app and under faults.

`SEED` and `FAULTS` in the environment give other runs, and longer ones.
"""

import array
import os
import random
import subprocess
import threading
import time
import zlib
from collections import defaultdict
from pathlib import Path
from typing import Any

from harness import Cluster, apps, case, demand, machine, need, wait
from harness.backends import TOKEN, Backend, entries, with_services, write_secret
from harness.changes import edit
from harness.clients import Client
from harness.power import Power

SEED, FAULTS = int(os.environ.get("SEED", "1")), int(os.environ.get("FAULTS", "8"))
DONE, CANCELLED, UNAVAILABLE, LOST_STATE = 0, 3, 4, 2
Said = dict[str, list[list[str]]]


class Watcher(Client):
    """It asks for track 0, and keeps each transient output with its number."""

    def __init__(self, token: str, terminal: tuple[str, int]) -> None:
        self.seen: list[tuple[int, bytes]] = []
        self.pieces = b""
        super().__init__(0, token, terminal)

    def say(self, **message: Any) -> None:
        if message["type"] == "open":
            self.pieces, message["tracks"] = b"", [0]
        super().say(**message)

    def on_control(self, message: dict[str, Any]) -> None:
        if message["type"] == "echo":
            self.say(**message)
        else:
            super().on_control(message)

    def on_output(self, frame: bytes) -> None:
        if any(frame[:8]):
            super().on_output(frame)
        elif frame[17]:
            self.seen.append((int.from_bytes(frame[8:16]), self.pieces + frame[18:]))
            self.pieces = b""
        else:
            self.pieces += frame[18:]


def build(part_handler: str = "statite_answer_part") -> Path:
    limits = "suspend_after_failures = 16\n[workers.w]\nunanswered_jobs = 256"
    app: Path = apps.with_manifest('clock = true\nservices = ["orders", "photos"]', limits)
    (app / "app.c").write_text((machine.FILES / "together.c").read_text().replace("statite_answer_part", part_handler))
    subprocess.run(["sh", machine.PROJECT / "sdk/c/build.sh", app / "app", app / "app.c"], check=True)
    edit(app / "statite.toml", 'name = "app"', 'name = "notes"')
    return app


def keep_sending(client: Client, stop: threading.Event) -> None:
    draw = random.Random(SEED)
    # No two effects have the same path.
    sizes = iter(draw.sample(range(4, 2_000_000), 200_000))
    while not stop.wait(0.005):
        (letter,) = draw.choices("tjkogp", [100, 60, 6, 16, 1, 1])
        client.send(f"{letter}{next(sizes)}".encode())


def strike(cluster: Cluster, power: Power, client: Client, app: Path, fault: str, draw: random.Random) -> None:
    source, brief = client.source, draw.uniform(0.04, draw.choice([0.2, 0.7]))
    print(f"{time.time():.3f}: {fault}, with source {source} and {client}", flush=True)
    if fault == "move":
        cluster.attempt("session", "move", "job")
    elif fault == "freeze":
        cluster.freeze(source)
        time.sleep(brief)
        cluster.thaw(source)
    elif fault == "cut":
        cluster.part(source)
        time.sleep(brief)
        cluster.lose(0)
    elif fault == "kill":
        cluster.wait_until_whole("job")
        cluster.restart(source, emptied=draw.random() < 0.5)
    elif fault == "power":
        cluster.wait_until_whole("job")
        power.cut(cluster.hosts, cluster.stations.names)
        cluster.stations.start(*cluster.stations.names)
        cluster.start(*cluster.hosts)
    elif fault == "trap":
        client.send(b"x1000000")
    elif fault == "upgrade":
        manifest = app / "statite.toml"
        manifest.write_text(manifest.read_text().partition("job_time")[0] + f'job_time = "{draw.randrange(10_000, 99_000)}ms"\n')
        cluster.attempt("session", "upgrade", "job", "--app", app)
    else:
        saved = machine.new_directory("save") / "saved"
        cluster.operate("session", "save", "job", "--out", saved)
        replay = machine.attempt("replay", saved)
        demand(replay.status == 0, f"a save does not replay: {replay.text}")
    demand(client.is_served(40, b"t1"), f"no service after the fault '{fault}': {client}")


def read(outputs: list[bytes]) -> Said:
    """The app's lines by their first word, once their digests have been checked."""
    digest, cells, said = 0, [0] * 256, defaultdict(list)
    for output in outputs:
        stated, kind, *words = output.decode().split()
        demand(int(stated) == digest, f"the app's state is not what its outputs lead to, at {output!r}")
        cell = (digest >> 8) % 256
        digest = cells[cell] = (digest * 31 + zlib.adler32(output) + cells[cell]) % 2**32
        said[kind].append(words)
    return said


def numbers(lines: list[list[str]]) -> list[int]:
    return [int(words[0]) for words in lines]


def check_jobs(said: Said) -> None:
    in_order = list(range(1, len(said["submitted"]) + 1))
    demand(numbers(said["submitted"]) == numbers(said["done"]) == in_order, "jobs do not have one result each, in order")
    previous = 0
    for (job, letter, value), done in zip(said["submitted"], said["done"], strict=True):
        _, status, got, before, flags = map(int, done)
        has_state = letter == "k" or before == previous or flags == LOST_STATE
        is_right = status == DONE and got == int(value) and has_state
        demand(is_right or status in (CANCELLED, UNAVAILABLE), f"job {job} of {value} after {previous} had {done}")
        previous = int(value)


def check_effects(said: Said, backend: Backend) -> None:
    called = {int(number): f"/{service}{path}" for number, service, path in said["called"]}
    answered, given_up = numbers(said["answered"]), numbers(said["gave-up"])
    demand(sorted(answered + given_up) == list(range(1, len(called) + 1)), "effects do not have one outcome each")
    demand(len(set(overdue := numbers(said["overdue"]))) == len(overdue), "an effect was overdue twice")
    demand(not said["gap"], f"an answer's parts have gaps: {said['gap']}")
    by_path = {path: number for number, path in called.items()}
    applied = [(by_path.get(each.path, 0), each) for each in backend.applied]
    for service in ("/orders", "/photos"):
        due = [number for number, path in called.items() if path.startswith(service) and number not in given_up]
        done = [number for number, each in applied if each.path.startswith(service) and number not in given_up]
        demand(done == due, f"{service} applied {done}, and not {due}")
        demand([each for each in answered if called[each].startswith(service)] == due, f"{service}'s answers are out of order")
    for number, each in applied:
        size = int(each.path[9:]) if each.path.startswith("/photos/p") else 0
        body = array.array("I", range(size, size + size // 4)).tobytes()
        demand((each.path, each.body) == (called.get(number), body), f"effect {number} arrived changed, at {each.path}")
    for effect, *answer in said["answered"]:
        size = int(called[int(effect)].partition("?")[2] or 0)
        due_answer = ["200", str(size), str(zlib.adler32(backend.noise[:size]))]
        demand(answer == due_answer if size else answer[0] == "200", f"effect {effect} had {answer}, and not {due_answer}")


def check_transients(client: Watcher) -> None:
    lines = (output.decode().split() for output in client.outputs() if b"showed" in output)
    shown = {int(number): (int(digest), int(value)) for digest, _, number, value in lines}
    order = [number for number, _ in need(client.seen, "no transient output came")]
    demand(order == sorted(set(order)), "transient outputs were repeated or reordered")
    for number, payload in client.seen:
        digest, value = shown.get(number, (0, 0))
        due = digest.to_bytes(4, "little") + bytes([value % 256]) * (value % 20000)
        demand(payload == due, f"transient output {number} is not the history's")


@case("together", seconds=30, cores=2, memory_gib=2)
def through_faults_upgrades_and_a_restore() -> None:
    cluster, app, draw, stop = Cluster(start=False, has_network=True), build(), random.Random(SEED), threading.Event()
    power, backend = Power(cluster), Backend(cluster.ground_ip)
    cluster.start(*cluster.hosts, "t0")
    write_secret(cluster, TOKEN)
    cluster.file.write_text(cluster.file.read_text() + entries(cluster.ground_ip))
    cluster.operate("cluster", "apply")
    backend.make_noise(2)
    terminal = cluster.address(cluster.stations.names[0] if SEED % 2 else "t0")
    client = Watcher(cluster.token(cluster.create("job", app)), terminal)
    client.must_be_served(b"k1")
    threading.Thread(target=keep_sending, args=(client, stop), daemon=True).start()

    faults = ["move", "freeze", "cut", "kill", "power", "trap", "upgrade", "save", "move", "freeze", "cut"]
    for fault in draw.sample((faults * FAULTS)[:FAULTS], FAULTS):
        time.sleep(draw.choice([0.1, 1.3]))
        strike(cluster, power, client, app, fault, draw)

    cluster.operate("session", "close", "job", "--save", cluster.directory / "saved")
    stop.set()
    demand(wait(lambda: client.ending, 30) == "closed", f"the close left {client}")
    cluster.operate("session", "restore", "again", "--from", cluster.directory / "saved")
    heir = cluster.client(cluster.show("again")["id"])
    heir.must_be_served(b"j1", b"g2000000", b"o1")

    def is_settled() -> bool:
        said = read(client.outputs() + heir.outputs())
        owed = len(said["called"] + said["submitted"]) - len(said["answered"] + said["gave-up"] + said["done"])
        return said["called"][-1][2] == "/o1" and owed <= 0

    wait(is_settled, 40, 0.5)
    said = read(client.outputs() + heir.outputs())
    print({kind: len(lines) for kind, lines in said.items()}, len(client.seen), "transient outputs came")
    check_jobs(said)
    check_effects(said, backend)
    check_transients(client)
    demand(not any("diverge" in cluster.log(host).lower() for host in cluster.hosts), "a copy has diverged")


@case("O422", seconds=5)
def an_answer_of_which_the_app_lacks_a_part_is_empty() -> None:
    cluster, backend = with_services()
    backend.make_noise(2)
    (session, trapping), (_, deaf) = cluster.serve("traps", build()), cluster.serve("deaf", build("unused"))
    for client in (trapping, deaf):
        client.send(b"g2000001", b"g70000")
    need(wait(lambda: cluster.state(session) == "suspended", 30, 0.2), "the part's turn did not fail")
    cluster.operate("session", "resume", session)

    def lengths() -> list[list[str]]:
        return [[words[2] for words in read(client.outputs())["answered"]] for client in (trapping, deaf)]

    wait(lambda: sum(map(len, lengths())) == 4, 30)
    demand(lengths() == [["0", "70000"], ["0", "0"]], f"the apps were told that they had had {lengths()} bytes")
