"""An operator's commands, given while hosts fail."""

import re
import shutil
import signal
import threading
import time
from pathlib import Path

import disks
from deployment import Program
from episodes.common import SERVES, some
from history import EFFECT, PAD


def drain_in_recovery(world):
    """An operator replaces a host that `host drain` says may go, while a recovery waits for another that then comes back empty."""
    first, second, third = world.draw.sample(world.await_whole(), 3)
    world.stop(first, second, third)
    world.start(first, second)
    world.lasting(1, 3)
    if world.ask_to_drain(first, "5s"):
        world.reboot(first, "emptied")
    world.spoil(third, "emptied")
    return SERVES


def deposed_save(world):
    """A source wakes long after it was replaced, and is the only host that answers an operator's save."""
    source, *_ = world.await_whole()
    others = [host for host in world.everyone if host != source]
    world.part([source], others)
    world.part([source], "terminals")
    world.pause(source)
    world.is_served(10)
    world.lasting(0.5, 2)
    world.pause(*others)
    threading.Timer(world.draw.choice([0.05, 0.2, 0.8, 1.4]), world.wake, [source]).start()
    began, saved = time.time(), world.scene.save(world.session)
    world.heal()
    if saved and saved[1]:
        world.restore(saved[0], began)
    return SERVES


def documented_restore(world):
    """An operator types the commands that docs/saving.md gives for a restore, under load, and a host fails meanwhile."""
    page = (Path(__file__).parent / "../../docs/saving.md").read_text()
    lines = re.search(r"## Restoring\n.*?((?:    statite .*?\n)+)", page, re.S)[1].splitlines()
    scene, original, crew = world.scene, world.session, world.await_whole()
    names, restored = {"saved": scene.out / scene.unique("save")}, None
    scene.service.is_down = world.draw.random() < 0.3
    scene.send(world.clients[0], EFFECT)
    scene.record.add("closing", original, True)
    struck = world.draw.choice(lines)
    for line in lines:
        words = line.split("#")[0].split()[1:]
        if line == struck:
            world.reboot(world.draw.choice(crew), world.draw.choice(["kept", "emptied"]))
        names["turbine-7"] = scene.unique(f"restored-{scene.index}") if words[1] == "restore" else original

        def attempt():
            status, printed = scene.run(*(names.get(word, word) for word in words))
            if status and words[1] != "restore":
                scene.service.is_down = False
                time.sleep(1)
            return status == 0 and printed

        if not (printed := scene.wait(attempt)):
            break
        restored = printed.get("id") if words[1] == "restore" else None
        time.sleep(1)
    scene.service.is_down = False
    world.discard()
    world.adopt(restored, original, time.time())
    return SERVES


def careless_operator(world):
    """Commands with a name that no session has, a damaged save, and `status` while nothing can be committed."""
    scene, (source, *followers) = world.scene, world.await_whole()
    name = world.session[: world.draw.randint(1, 3)]
    status, _ = scene.run("session", "close", name, *["--force"] * world.draw.randrange(2), "--wait", "3s")
    scene.expect("only an operator discards", status != 0, f"no session is named {name}, and yet it was closed")
    if status == 0:
        scene.record.add("closing", world.session, True)
        return world.discard()
    if saved := scene.save(world.session):
        for path in sorted(saved[0].iterdir()):
            shutil.copytree(saved[0], damaged := scene.out / scene.unique("save"))
            if disks.anywhere(disks.flip, damaged / path.name, world.draw):
                scene.expect("no divergence", scene.run("replay", damaged)[0] != 0, f"a save with a flipped bit in {path.name} replays")
            shutil.rmtree(damaged)
    world.pause(*(host for host in world.everyone if host != source))
    world.lasting(0.6, 1, 3)
    scene.expect("honest refusal", scene.run("status")[0] != 0, "`status` succeeds while only one host runs")
    return SERVES


def interrupted_close(world):
    """A session is closed while its hosts or a terminal fail. A client that is told so must have seen the last turn."""
    scene, session, crew = world.scene, world.session, world.await_whole()
    terminal = world.draw.choice(world.ground.terminals).process
    fault = world.draw.choice([
        lambda: world.stop(*some(world, crew)),
        lambda: world.pause(*some(world, crew)),
        lambda: world.part(crew, "terminals"),
        lambda: terminal.send_signal(signal.SIGSTOP),
    ])
    for actor in world.clients:
        scene.send(actor, PAD, actor.client)
    timer = threading.Timer(world.draw.uniform(0, 0.1), fault)
    timer.start()
    scene.close(session)
    timer.join()
    world.lasting(0, 1)
    terminal.send_signal(signal.SIGCONT)
    world.heal()
    scene.wait(lambda: scene.close(session) or time.sleep(0.5))
    scene.wait(lambda: all(actor.ending for actor in world.clients), 10)
    turns = [(actor.ending, actor.report and actor.report.turn) for actor in world.clients]
    last = max(turn for _, turn in turns)
    scene.expect("honest refusal", all(turn == last for ending, turn in turns if ending in ("closed", "discarded")), f"clients ended at {turns}")
    world.discard()


def new_key(world):
    """The cluster's key is replaced. A host misses some of that, or forgets it, and a thief with the old key then tries every host."""
    scene, deployment, victim = world.scene, world.ground.deployment, world.draw.choice(world.await_whole())
    key, new, stale = (deployment.directory / name for name in ("cluster.key", "new.key", "stale.toml"))
    shutil.copy(deployment.cluster, stale)
    stolen = deployment.token(world.session, 99, "--site", "farm")
    world.back_up(victim)

    def add():
        scene.wait(lambda: scene.run("cluster", "authority", "add", new, "--key", key)[0] == 0 or time.sleep(0.5))
        deployment.install()
        for terminal in world.ground.terminals:
            terminal.reload()

    def renew():
        deployment.run("keys", "renew", *deployment.directory.glob("*.credential"), "--key", new)
        for host in set(world.everyone) - world.down:
            world.hosts[host].reload()
        for station in world.ground.stations:
            station.reload()
        with scene.lock:
            for actor in world.clients:
                actor.renew(deployment.token(world.session, actor.client, "--site", "farm", "--key", new))

    def retire():
        scene.wait(lambda: scene.run("cluster", "authority", "retire", "--force", "--key", new)[0] == 0 or time.sleep(0.5))
        new.rename(key)

    missed = world.draw.choice([add, renew, retire, None])
    for step in (add, renew, retire):
        if step == missed:
            world.stop(victim)
        step()
        time.sleep(1.5)
    world.reboot(victim, world.draw.choice(["kept", "rolled back", "emptied"]))
    listen = (world.ground.options.listen[0], world.ground.options.listen[1] + 2)
    command = [deployment.statite, "terminal", "--cluster", stale, "--listen", "%s:%d" % listen, "--bind", world.ground.spare_bind]
    scene.expect("reopens", world.move_to(victim), f"host {victim} cannot take the session after the change of key")
    terminal = Program(command, scene.out / "terminal-stale.log")
    thief = scene.join(world.session, 99, "thief", terminal=listen, token=stolen)
    scene.send(thief)
    scene.settle(thief, seconds=4)
    scene.expect("only an operator discards", not thief.served, "a token of the retired key was served")
    scene.leave(thief)
    terminal.kill()
    return SERVES
