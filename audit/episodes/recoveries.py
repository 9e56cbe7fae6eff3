"""Crews that restart or come back, while the clients that know better are away."""

import threading
import time

from episodes.common import HONEST, KEPT, SERVES, some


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
    world.heal()
    # A moving sky would bring the session back to these hosts.
    if world.ground.options.still and world.is_served(30):
        has_moved = world.move_to(former[0])
        world.scene.expect("reopens", has_moved, f"the session cannot move to host {former[0]}, which held its former crew")
    return SERVES


def forgetful_crew(world):
    """The former crew comes back while one host of the real crew is down, and the other two have lost their disks."""
    away = some(world, world.clients[1:])
    world.leave(*away)
    world.lasting(0.5, 2.5)
    former, crew = leave_crew(world)
    world.leave(*world.clients)
    world.stop(*crew)
    world.allow_loss()
    for host in world.draw.sample(crew, 2):
        world.reboot(host, "emptied")
    revive(world, former)
    world.come_back(*away)
    world.lasting(5, 12)
    return HONEST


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
