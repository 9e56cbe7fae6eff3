"""Faults of every kind, in no order."""

import threading

import disks
from episodes.common import HONEST, SERVES, some


def at_random(world, unreliable, may_leave):
    """Anything may happen to any host, at any time, but only these can lose what is on their disks."""
    draw, everyone = world.draw, world.everyone

    def host():
        return draw.choice(draw.choice([everyone, crew, crew]))

    def spoil(host):
        world.stop(host)
        if (disk := draw.choice(["emptied", "rolled back", "rolled back", "rotten", "half"])) == "half":
            world.spoil_half(host, draw.choice([disks.LOG, disks.BASES]), draw.choice(["emptied", "rolled back"]))
        elif disk == "rotten":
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
