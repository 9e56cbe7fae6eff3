"""Disks that are damaged, missing or emptied."""

import time

import disks
from episodes.common import HONEST, KEPT, PART, SERVES, some
from history import LONG

# A crew is said to repair itself, and a small one has had time for that after this long.
REPAIRED_S = 8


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
            is_hit, place = disks.damage_input(world.disk(host), mark, world.draw), "an input"
        else:
            is_hit = disks.rot(world.disk(host), place := world.draw.choice(disks.ROT_PLACES[:5]), world.draw)
        world.log(f"damage to {place} on {host}")
        is_hit and world.ground.faults.add("reached", f"damage to {place}")
    world.start(*world.everyone)
    world.come_back(*others)
    world.lasting(4, 7)
    return PART


def rotten_garbage(world):
    """Bits flip on several hosts, but only in what is left of a session that has been deleted."""
    scene, crew = world.scene, world.await_whole()
    for host in set(world.everyone) - set(crew):
        world.ask_to_drain(host, "0s")
    other = scene.create(memory_mib=world.ground.options.state_mib + 64)
    mark = world.write(other)
    scene.settle(other)
    scene.finish(other)
    scene.wait(lambda: scene.close(other.session) or time.sleep(0.5))
    world.fill_log(world.draw.choice([0, 35]))
    scene.wait(lambda: not scene.run("session", "show", other.session)[1].get("holders") or time.sleep(0.5), 15)
    world.stop(*world.everyone)
    world.allow_loss()
    for host in world.draw.choice([crew, crew, crew[:2], crew[1:]]):
        if disks.damage_input(world.disk(host), mark, world.draw):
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
