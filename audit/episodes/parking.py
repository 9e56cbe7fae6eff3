"""Sessions that have no client, and are parked. These need `--amid parking`."""

import time
from collections.abc import Callable
from typing import TYPE_CHECKING

import disks
from episodes import losses, mixtures, recoveries, survivors
from episodes.common import HONEST, KEPT, SERVES, some

if TYPE_CHECKING:
    from disasters import Disasters

WAKES_WITHIN_S, NAP_S = 5, 30


def parked_through(world: "Disasters") -> str:
    """Another disaster finds the session parked."""
    others = [losses.unmounted, losses.second_disk, mixtures.one_bad_host, mixtures.many_bad_hosts, survivors.one_survivor]
    others += [recoveries.former_crew, recoveries.hidden_crew, recoveries.absent_clients, recoveries.only_newcomers]
    episode = world.draw.choice([*others, recoveries.jumping_clocks, survivors.false_loss])
    world.park()
    world.log(episode.__name__)
    due: str = episode(world)
    return due


def parked_repair(world: "Disasters") -> str:
    """Each of the three disks is lost in turn, and no client comes between."""
    world.park()
    for host in world.draw.sample(world.await_whole(), 3):
        world.start(*world.down)
        world.stop(host)
        world.spoil(host, "emptied")
        if world.draw.random() < 0.5:
            world.start(host)
        world.await_whole(without=world.down)
        world.await_parked()
    return SERVES


def earlier_parking(world: "Disasters") -> str:
    """Disks go back to when the session was parked before. The stations do too, unless that would hide the loss."""
    early, *late = world.clients[::-1]
    world.park()
    world.back_up(*world.everyone)
    world.back_up_stations()
    world.come_back(*late)
    world.is_served(30)
    world.park()
    crew = world.await_whole()
    old = some(world, crew)
    if len(old) > 1:
        world.allow_loss()
    stopped = old + [host for host in world.everyone if host not in crew and len(old) > 1]
    world.stop(*stopped)
    for host in stopped:
        world.spoil(host, "rolled back")
    if len(old) == 1:
        world.reboot_stations(dict.fromkeys(range(2), "rolled back"))
    world.start(*stopped)
    world.lasting(0, 3)
    world.come_back(early)
    world.lasting(5, 8)
    return [SERVES, KEPT, HONEST][len(old) - 1]


def strike(world: "Disasters", crew: list[int]) -> None:
    """A fault that harms no host's disk."""
    victims, kind = some(world, crew), world.draw.choice(["kill", "kill", "freeze", "part", "stations", "power"])
    if kind in ("kill", "power"):
        world.stop(*victims, *world.everyone * (kind == "power"))
    if kind in ("stations", "power"):
        world.reboot_stations(dict.fromkeys(range(2), "kept"))
    if kind == "freeze":
        world.pause(*victims)
    if kind == "part":
        world.part(victims, [host for host in world.everyone if host not in victims])
    world.lasting(0, 0.5, 3)
    world.bring_hosts_back()


def parked_timer(world: "Disasters") -> str:
    """A timer falls due after a fault. With no client there, only its effects show that it has fired."""
    due = time.time() + NAP_S
    world.park(NAP_S)
    crew = world.await_whole()
    faults: list[Callable[[], None]] = [
        lambda: strike(world, crew),
        lambda: strike(world, crew),
        lambda: world.stop(crew[0]),
        lambda: world.reboot_stations(dict.fromkeys(range(2), "emptied")),
    ]
    world.draw.choice(faults)()
    effects = world.effects()
    has_fired = world.scene.wait(lambda: world.effects() > effects, 3 * NAP_S)
    world.scene.expect("reopens", has_fired, f"a timer did not wake the session: {has_fired or world.show()}")
    if time.time() > due + 2 * WAKES_WITHIN_S:
        world.ground.faults.add("late", f"a parked session's timer fired {time.time() - due:.0f} s late")
    return SERVES


def fitful_sleep(world: "Disasters") -> str:
    """Faults and clients come at any step of parking and waking."""
    for _ in range(5):
        crew = world.await_whole()
        world.go_idle()
        if world.draw.random() < 0.5:
            time.sleep(world.draw.uniform(2, 5))
        else:
            world.await_parked()
        if world.draw.random() < 0.7:
            world.come_back(*some(world, world.clients))
            time.sleep(world.draw.expovariate(8))
        strike(world, crew)
        world.come_back(*world.clients)
        if not world.is_served(30):
            break
    return SERVES


def timely_waking(world: "Disasters") -> str:
    """A client returns while one copy is gone, silent or rotten."""
    world.park()
    host, fate = world.draw.choice(world.await_whole()), world.draw.choice(["well", "dead", "frozen", "emptied", "rotten"])
    world.log(f"host {host} is {fate}")
    if fate == "rotten":
        disks.rot(world.disk(host), "a base", world.draw)
    elif fate == "emptied":
        world.reboot(host, fate)
    elif fate != "well":
        (world.stop if fate == "dead" else world.pause)(host)
    began = time.time()
    world.come_back(world.draw.choice(world.clients))
    world.scene.expect("reopens", world.is_served(30), f"it did not wake while host {host} was {fate}")
    if (took := time.time() - began) > WAKES_WITHIN_S:
        world.ground.faults.add("late", f"waking took {took:.1f} s while host {host} was {fate}")
    return SERVES


def forgotten_while_parked(world: "Disasters") -> str:
    """The stations lose their disks. The session must keep its name, and no list without it may pass for whole."""
    name = world.scene.wait(lambda: world.show().get("name"))
    world.park()
    world.reboot_stations(dict.fromkeys(range(2), "emptied"))
    world.lasting(0, 1, 3)
    status, listed = world.scene.run("session", "list")
    world.scene.expect("honest refusal", status or world.session in str(listed), f"a whole list lacks it: {listed}")
    status, _ = world.scene.run("session", "create", name, "--app", world.scene.write_app({}))
    world.scene.expect("honest refusal", status, "a second session took its name")
    return SERVES
