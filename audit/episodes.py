"""The disasters of disasters.py. Each draws its details from the seed, and returns what is due once everything is back.

Whatever that is, the session must have one history, and never carry on without an input that it acknowledged.
"""

import re
import shutil
import signal
import threading
import time
from pathlib import Path

import disks
from deployment import Program
from history import EFFECT, LONG, PAD

SERVES = "it serves every client again, with no operator"
KEPT = "it may refuse, but then a save has every acknowledged input"
HONEST = "data may be gone, and it must then refuse"
# A crew is said to repair itself, and a small one has had time for that after this long.
REPAIRED_S = 8


def some(world, items, least=1):
    return world.draw.sample(items, world.draw.randint(least, len(items)))


def leave_crew(world):
    """The session moves to three other hosts. One of its former crew is down meanwhile, and so never hears of that."""
    former = world.draw.sample(world.await_whole(), 3)
    world.back_up(*former)
    world.lasting(0, 1)
    world.stop(former[0])
    for host in former[1:]:
        world.ask_to_drain(host, "20s")
    return former, world.await_whole(without=former)


def revive(world, former):
    """The former crew's hosts come back with disks that know nothing of the move, all after one outage or each after its own."""
    fates = [(former[2], world.draw.choice(["rolled back", "emptied", "emptied"])), (former[1], "rolled back"), (former[0], "kept")]
    if world.draw.random() < 0.5:
        world.stop(*former)
        world.draw.shuffle(fates)
    for host, disk in fates:
        world.reboot(host, disk)
        # It must not be taken into the crew before the next is struck.
        world.scene.wait(lambda: world.ask_to_drain(host, "0s") or time.sleep(0.2), 2)
        world.lasting(0, 0.5, 3)


def former_crew(world):
    """Faults on hosts that the session has left, and a client that has been away since before that."""
    away = some(world, world.clients[1:])
    world.leave(*away)
    world.lasting(0.5, 2.5)
    former, crew = leave_crew(world)
    with world.meddling():
        revive(world, former)
        world.lasting(1, 4)
        if world.draw.random() < 0.5:
            world.come_back(*away)
            world.lasting(2, 5)
        world.draw.choice([world.pause, world.stop, lambda *_: world.part(crew, "terminals"), lambda *_: None])(*crew)
        world.come_back(*away)
        world.lasting(3, 6)
    return SERVES


def hidden_crew(world):
    """The same, but the real crew is out of reach from before the former one comes back."""
    away = some(world, world.clients[1:])
    world.leave(*away)
    world.lasting(0.5, 2.5)
    former, crew = leave_crew(world)
    others = [host for host in world.everyone if host not in crew]
    if world.draw.random() < 0.7:
        world.leave(*(actor for actor in world.clients if actor not in away))
    world.draw.choice([world.pause, world.stop, lambda *_: (world.part(crew, others), world.part(crew, "terminals"))])(*crew)
    revive(world, former)
    world.come_back(*away)
    world.lasting(5, 12)
    return SERVES


def closed_crew(world):
    """A session is closed after it has moved, and then its former crew comes back, with a client that never heard of the close."""
    away, session = world.clients[-1], world.session
    world.leave(away)
    time.sleep(1)
    former, crew = leave_crew(world)
    if world.draw.random() < 0.5:
        world.reboot(world.draw.choice(crew), "kept")
    if not world.scene.wait(lambda: world.scene.close(session) or time.sleep(0.5)):
        return SERVES
    world.scene.wait(lambda: world.clients[0].ending, 8)
    world.lasting(0, 12)
    revive(world, former)
    offered = away.offered
    world.come_back(away)
    time.sleep(8)
    world.scene.expect("one emitter", away.acknowledged <= offered, f"{session} served a client after it was closed")
    world.heal()
    world.discard()


def absent_clients(world):
    """The crew restarts, again and again in mid-recovery, with one bad disk. The clients that know most are away."""
    crew = world.await_whole()
    bad = world.draw.choice(crew)
    early, *late = world.draw.sample(world.clients, len(world.clients))
    world.leave(early)
    world.back_up(bad)
    if world.draw.random() < 0.5:
        world.stop(world.draw.choice([host for host in crew if host != bad]))
    world.lasting(0.3, 1.5)
    world.leave(*late)
    stopped = world.draw.choice([crew, world.everyone])
    with world.meddling():
        world.stop(*stopped)
        world.spoil(bad, world.draw.choice(["kept", "rolled back", "emptied"]))
        for _ in range(world.draw.randint(1, 3)):
            world.start(*stopped)
            if world.draw.random() < 0.6:
                world.come_back(early)
            world.lasting(0.3, 0.8, 1.5, 4)
            world.stop(*some(world, crew))
        world.start(*stopped)
        world.come_back(early)
        world.lasting(1, 4)
    return SERVES


def two_recoveries(world):
    """The crew recovers and serves. It then restarts again, with one disk from before the first recovery."""
    crew = world.await_whole()
    old = world.draw.choice(crew)
    early, *late = world.draw.sample(world.clients, len(world.clients))
    world.leave(early)
    world.back_up(old)
    world.stop(*crew)
    world.start(*crew)
    world.is_served(20)
    world.lasting(0, 0.5, 3)
    world.leave(*late)
    world.stop(*world.everyone)
    world.spoil(old, "rolled back")
    world.come_back(early)
    for host in world.draw.sample(world.everyone, len(world.everyone)):
        world.start(host)
        world.lasting(0, 0, 1.5)
    world.lasting(1, 4)
    return SERVES


def rotten_log(world):
    """Two hosts acknowledge inputs while the third is down. One of them loses its disk, and a bit flips on the other."""
    source, holder, absent = world.await_whole()
    if world.draw.random() < 0.5:
        holder, absent = absent, holder
    writer, *others = world.clients
    world.leave(*others)
    world.lasting(0.3, 1)
    # With nobody to replace it, the two are the only ones that hold what follows.
    world.stop(*(host for host in world.everyone if host not in (source, holder)))
    marks = [world.write(writer) for _ in range(3) if not world.lasting(0.3, 0.6)]
    world.scene.settle(writer, seconds=5)
    world.leave(writer)
    world.stop(source, holder)
    world.allow_loss()
    fate = world.draw.choice(["emptied", "emptied", "flipped"])
    if fate == "emptied":
        world.spoil(source, "emptied")
    for host, mark in zip([holder] + [source] * (fate == "flipped"), world.draw.sample(marks, 2)):
        if world.draw.random() < 0.7:
            is_hit, place = disks.flip_input(world.disk(host), mark, world.draw), "an input"
        else:
            is_hit = disks.rot(world.disk(host), place := world.draw.choice(disks.ROT_PLACES[:5]), world.draw)
        world.log(f"damage to {place} on {host}")
        is_hit and world.ground.faults.add("reached", f"damage to {place}")
    world.start(*world.everyone)
    world.come_back(*others)
    world.lasting(4, 7)
    return HONEST


def rotten_garbage(world):
    """Bits flip on several hosts, but only in what is left of a session that has been deleted."""
    scene, crew = world.scene, world.await_whole()
    for host in set(world.everyone) - set(crew):
        world.ask_to_drain(host, "0s")
    other = scene.create()
    mark = world.write(other)
    scene.settle(other)
    scene.finish(other)
    scene.wait(lambda: scene.close(other.session) or time.sleep(0.5))
    world.fill_log(world.draw.choice([0, 35]))
    scene.wait(lambda: not scene.run("session", "show", other.session)[1].get("holders") or time.sleep(0.5), 15)
    world.stop(*world.everyone)
    world.allow_loss()
    for host in world.draw.choice([crew, crew, crew[:2], crew[1:]]):
        if disks.flip_input(world.disk(host), mark, world.draw):
            world.ground.faults.add("reached", "damage to a deleted session's input")
    return KEPT


def unmounted(world):
    """Hosts start once without a directory, and then with it. No byte has been lost."""
    crew = world.await_whole()
    if world.draw.random() < 0.3:
        world.leave(*world.clients)
    with world.meddling():
        world.start_unmounted(world.draw.choice([crew, some(world, crew)]), world.draw.choice([disks.LOG, disks.LOG, disks.BASES]))
    return SERVES


def take_long_turn(world, seconds):
    actor, millions = world.clients[0], 100
    began = time.time()
    world.scene.send(actor, LONG, millions)
    world.scene.settle(actor)
    world.scene.send(actor, LONG, int(millions * seconds / (time.time() - began)))
    time.sleep(0.5)


def long_turn(world):
    """Two followers' disks are emptied, well apart, while the app is in one long turn and other hosts are free."""
    _, *followers = world.await_whole()
    take_long_turn(world, 2 * REPAIRED_S)
    for host in world.draw.sample(followers, 2):
        world.reboot(host, "emptied")
        time.sleep(REPAIRED_S)
    return SERVES


def second_disk(world):
    """A second disk is emptied before the repair of the first can have ended. The third has all that was acknowledged."""
    crew = world.await_whole()
    first, second = world.draw.sample(crew, 2)
    world.allow_loss()
    if world.draw.random() < 0.5:
        world.part(world.everyone, world.everyone, only_bulk=True)
    with world.meddling():
        world.reboot(first, "emptied")
        # Only the other two can have acknowledged this, so both hold all before it.
        is_on_both = world.is_served(10)
        world.lasting(0, 0.3, 1, 3)
        world.reboot(second, "emptied")
        world.lasting(0, 2)
    return KEPT if is_on_both else HONEST


def thin_repair(world):
    """No base can travel, and disks are emptied one by one. Each goes only if an input has been acknowledged since the last."""
    source, *followers = world.await_whole()
    world.allow_loss()
    world.part(world.everyone, world.everyone, only_bulk=True)
    for host in followers + [source]:
        world.reboot(host, "emptied")
        world.lasting(2, 5)
        if not world.is_served(8):
            break
    return KEPT


def old_disks(world):
    """Two disks of the crew are put back. The third has everything, and the clients that know it may be away."""
    crew = world.await_whole()
    old = world.draw.sample(crew, 2)
    early, *late = world.draw.sample(world.clients, len(world.clients))
    world.leave(early)
    world.back_up(*old)
    world.lasting(1, 3)
    world.leave(*late)
    time.sleep(1)
    world.stop(*world.everyone)
    world.allow_loss()
    for host in old:
        world.spoil(host, "rolled back")
    world.come_back(early)
    with world.meddling():
        world.start(*old, *(host for host in world.everyone if host not in crew))
        world.lasting(0, 5)
        world.start(*crew)
        world.lasting(1, 4)
    return KEPT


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
    """An operator types the commands that docs/operating.md gives for a restore, under load, and a host fails meanwhile."""
    page = (Path(__file__).parent / "../docs/operating.md").read_text()
    lines = re.search(r"### Restoring\n.*?((?:    statite .*?\n)+)", page, re.S)[1].splitlines()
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
            if disks.flip_anywhere(damaged / path.name, world.draw):
                scene.expect("no divergence", scene.run("replay", damaged)[0] != 0, f"a save with a flipped bit in {path.name} replays")
            shutil.rmtree(damaged)
    world.pause(*(host for host in world.everyone if host != source))
    world.lasting(0.6, 1, 3)
    scene.expect("honest refusal", scene.run("status")[0] != 0, "`status` succeeds while only one host runs")
    return SERVES


def jumping_clocks(world):
    """Clocks jump while the crew recovers."""
    crew = world.await_whole()
    world.stop(*some(world, crew))
    threading.Timer(1, world.start, crew).start()
    names = [f"host-{host}" for host in some(world, crew)]
    world.jump(names, world.draw.choice([3600, -3600, 86400] if len(names) > 1 else [3600, -(10**9), 10**9]))
    return SERVES


def starved_recovery(world):
    """Memory runs out while the crew recovers."""
    crew = world.await_whole()
    world.stop(*crew)
    world.start(*crew)
    world.lasting(0.2, 0.5, 1)
    world.starve(some(world, crew))
    return SERVES


def only_newcomers(world):
    """Two hosts restart after all the clients have left, and a new client comes. The third has run throughout."""
    crew = world.await_whole()
    world.leave(*world.clients)
    time.sleep(3)
    world.stop(*(restarted := world.draw.sample(crew, 2)))
    world.start(*restarted)
    world.lasting(0, 2, 2)
    world.newcomer()
    world.scene.expect("reopens", world.is_served(20), f"a new client is not served: it waits for {world.show().get('waits_for')}")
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
    scene.expect("honest refusal", all(turn == last for ending, turn in turns if ending == "closed"), f"clients ended at {turns}")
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
    has_moved = scene.wait(lambda: scene.run("session", "move", world.session, "--to", victim, "--wait", "3s")[0] == 0 or time.sleep(1), 20)
    scene.expect("reopens", has_moved or world.show().get("source") == victim, f"host {victim} cannot take the session after the change of key")
    terminal = Program(command, scene.out / "terminal-stale.log")
    thief = scene.join(world.session, 99, "thief", terminal=listen, token=stolen)
    scene.send(thief)
    scene.settle(thief, seconds=4)
    scene.expect("only an operator discards", not thief.served, "a token of the retired key was served")
    scene.leave(thief)
    terminal.kill()
    return SERVES


def at_random(world, unreliable, may_leave):
    """Anything may happen to any host, at any time, but only these can lose what is on their disks."""
    draw, everyone = world.draw, world.everyone

    def host():
        return draw.choice(draw.choice([everyone, crew, crew]))

    def spoil(host):
        world.stop(host)
        if (disk := draw.choice(["emptied", "rolled back", "rolled back", "rotten"])) == "rotten":
            world.log(f"damage to {(place := draw.choice(disks.ROT_PLACES))} on {host}")
            disks.rot(world.disk(host), place, draw)
        else:
            world.spoil(host, disk)
        draw.random() < 0.7 and world.start(host)

    steps = [
        lambda: world.stop(host()),
        lambda: world.stop(*some(world, crew)),
        lambda: world.start(*some(world, everyone)),
        lambda: world.start(*everyone),
        lambda: world.pause(*{host()} - world.down),
        lambda: world.wake(*world.frozen),
        lambda: world.part([host()], some(world, everyone)),
        lambda: world.part([host()], everyone, only_bulk=True),
        world.mend_links,
        lambda: world.back_up(*set(unreliable) - world.down - world.frozen),
        lambda: spoil(draw.choice(unreliable)),
        lambda: spoil(draw.choice(unreliable)),
        lambda: threading.Thread(target=world.ask_to_drain, args=(host(), "0s")).start(),
        lambda: world.fill_log(30) if world.clients[0].is_present and len(world.clients[0].inputs) < 100 else None,
    ]
    steps += [lambda: world.leave(*some(world, world.clients)), lambda: world.come_back(*some(world, world.clients))] * may_leave
    crew = world.await_whole()
    world.back_up(*unreliable)
    with world.meddling():
        for _ in range(40):
            draw.choice(steps)()
            world.lasting(0, 0.05, 0.3, 0.6, 1.5)
            crew = [*{*crew[-2:], *(actor.source for actor in world.clients)} - {None}] if draw.random() < 0.2 else crew


def one_bad_host(world):
    """Kills, freezes, partitions, drains and absent clients at random, while one host's disk goes bad again and again."""
    at_random(world, [world.draw.choice(world.await_whole())], may_leave=True)
    return SERVES


def many_bad_hosts(world):
    """The same with any disk, and with clients that stay."""
    world.allow_loss()
    at_random(world, world.everyone, may_leave=False)
    return HONEST


def unseen_rollback(world):
    """Every disk is put back, and the only client that returns has been away since before then. By name only."""
    early, *late = world.clients[::-1]
    world.leave(early)
    time.sleep(1)
    world.back_up(*world.everyone)
    time.sleep(2)
    world.leave(*late)
    world.stop(*world.everyone)
    world.allow_loss()
    for host in world.everyone:
        world.spoil(host, "rolled back")
    world.start(*world.everyone)
    world.come_back(early)
    time.sleep(8)
    return HONEST


NAMES = """former_crew former_crew hidden_crew closed_crew absent_clients two_recoveries rotten_log rotten_log rotten_garbage unmounted long_turn
second_disk thin_repair old_disks drain_in_recovery deposed_save documented_restore careless_operator jumping_clocks starved_recovery only_newcomers
interrupted_close new_key one_bad_host one_bad_host many_bad_hosts""".split()
