"""Two members of a crew are lost for good. The operator accepts no loss."""

import time
from typing import TYPE_CHECKING

from episodes.common import HONEST, PART, SERVES
from forwarder import GROUND, OPERATOR

if TYPE_CHECKING:
    from disasters import Disasters


def lose(world: "Disasters", hosts: list[int]) -> None:
    world.allow_loss()
    world.stop(*hosts)
    for host in hosts:
        world.spoil(host, "emptied")


def ask_to_recover(world: "Disasters") -> bool:
    is_done = world.scene.wait(lambda: world.scene.run("session", "resume", world.session, "--wait", "5s")[0] == 0, 8)
    return bool(is_done)


def one_survivor(world: "Disasters") -> str:
    """The survivor has everything if the session was idle, and otherwise may lack the last inputs."""
    survivor, *lost = world.draw.sample(world.await_whole(), 3)
    if is_idle := world.draw.random() < 0.5 or not world.clients[0].is_present:
        world.go_idle()
        time.sleep(4)
        survivor, *lost = world.draw.sample(world.await_whole(), 3)
    lose(world, lost)
    if world.draw.random() < 0.5:
        world.reboot(survivor, "kept")
    world.start(*lost)
    ask_to_recover(world)
    return SERVES if is_idle and world.ground.options.still else PART


def stale_survivor(world: "Disasters") -> str:
    """The survivor lacks acknowledged inputs. So do the stations that answer, and the one client that is there."""
    draw = world.draw
    survivor, *lost = draw.sample(world.await_whole(), 3)
    early, *late = world.clients[::-1]
    world.leave(early)
    world.stop(*(host for host in world.everyone if host != survivor and host not in lost))
    world.lasting(0.5, 3)
    world.back_up_stations()
    absent = draw.sample(range(2), draw.choice([0, 1, 1]))
    world.stop_stations(*absent)
    time.sleep(0.3)
    if (fate := draw.choice(["dead", "frozen", "rolled back"])) == "rolled back":
        world.back_up(survivor)
    else:
        (world.stop if fate == "dead" else world.pause)(survivor)
    lacks_inputs = world.is_served(10)
    world.leave(*late)
    lose(world, lost)
    if fate == "rolled back":
        world.reboot(survivor, fate)
    world.reboot_stations({each: draw.choice(["rolled back", "rolled back", "emptied", "kept"]) for each in {0, 1} - {*absent}})
    world.start_stations(*absent)
    world.bring_hosts_back()
    offered = early.offered
    world.come_back(early)
    ask_to_recover(world)
    time.sleep(3)
    if lacks_inputs:
        world.ground.faults.add("reached", "a survivor that lacks acknowledged inputs")
        world.scene.expect("kept", early.acknowledged <= offered, f"it carried on from a survivor that had been {fate}")
    return HONEST


def survivor_is_lost_too(world: "Disasters") -> str:
    """The survivor's disk goes as soon as anything more has been acknowledged, so another must have the state by then."""
    survivor, *lost = world.await_whole()
    lose(world, lost)
    if world.draw.random() < 0.5:
        world.part(world.everyone, world.everyone, only_bulk=True)
    world.start(*lost)
    ask_to_recover(world)
    if world.is_served(8):
        world.ground.faults.add("reached", "service from one survivor")
        world.reboot(survivor, "emptied")
    return PART


def false_loss(world: "Disasters") -> str:
    """The two were only out of reach, and return after the operator's command. One station may still hear them."""
    absent = world.draw.sample(world.await_whole(), 2)
    if (fate := world.draw.choice(["dead", "frozen", "cut off", "cut off"])) == "cut off":
        world.part(absent, [host for host in world.everyone if host not in absent])
        world.part_from(absent, [OPERATOR, *world.draw.sample(GROUND, world.draw.randint(0, len(GROUND)))])
    else:
        (world.stop if fate == "dead" else world.pause)(*absent)
    if ask_to_recover(world):
        world.ground.faults.add("reached", f"a resumption without two hosts that were {fate}")
    world.lasting(0, 1, 4)
    world.heal()
    world.lasting(3, 6)
    return SERVES
