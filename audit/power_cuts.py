#!/usr/bin/env python3
"""Promise 17: one session goes through power cut after power cut, with no operator.

A cut that both destroys a disk and restarts a station must instead ask for the operator's word, which then reopens the session.

It takes audit.py's arguments, with `--plan power`. Each host and station has a volume of volumes.py, so run it as root and
under `unshare --mount`, which unmounts them at the end.
"""

import itertools
import json
import signal
import time
import traceback
from typing import Any

import audit
import history
from deployment import Program, in_range
from disasters import RATE, Disasters, Stage, Unattended
from faults import LARGE_MIB
from scene import Actor
from volumes import Volume

REOPENS_WITHIN_S, GIVE_UP_S = 5, 40
# The sky is left to offer a live host for so long after the power is back.
OVERHEAD_FOR_S = 8
LONG_SHARE, EMPTIED_SHARE = 0.12, 0.25


class Powered(Stage):
    def __init__(self, deployment: Any, out: Any, options: Any, *rest: Any) -> None:
        names = [*map(str, range(options.hosts)), "station-1", "station-2"]
        self.volumes = [Volume(out.resolve() / "data" / name) for name in names]
        super().__init__(deployment, out, options, *rest)


class PowerCuts(Disasters):
    """Machines are numbered with the hosts first, and then the two stations."""

    def inflict(self, plan: str, until: float) -> None:
        self.scene, self.numbers = Unattended(self.ground, 0, "session"), itertools.count(1)
        self.machines: list[Program] = [*self.hosts, *self.ground.stations]
        self.places, self.windows = self.ground.addresses + self.ground.station_addresses, self.ground.deployment.windows()
        self.cuts: list[dict[str, Any]] = []
        self.away: list[Actor] = []
        mib = self.ground.options.state_mib
        try:
            self.scene.engines, self.scene.rate = "cranelift", self.ground.options.rate
            self.scene.arguments = ["--args", mib] * (mib > LARGE_MIB)
            self.regular = self.scene.create(start_time="60s", memory_mib=mib + 64)
            self.session, self.clients = self.regular.session, [self.regular]
            while time.time() < until and self.suffer_a_cut():
                pass
            self.scene.finish(self.regular)
        except Exception:
            self.scene.expect("record", False, traceback.format_exc())
        self.scene.record.close()
        (self.ground.out / "run.json").write_text(json.dumps({"seed": self.ground.options.seed, "stories": [self.scene.name]}))
        (self.ground.out / "cuts.json").write_text(json.dumps(self.cuts, indent=1))

    def visit(self) -> Actor:
        return self.scene.join(self.session, next(self.numbers), rate=RATE, terminal=self.draw.choice(self.places))

    def suffer_a_cut(self) -> bool:
        """Returns whether the session was served again."""
        draw, stations = self.draw, [len(self.hosts), len(self.hosts) + 1]
        visitors, newcomer = [self.visit() for _ in range(2)], self.prepare_newcomer()
        self.fill_log(draw.choice([0, 0, 20]))
        self.scene.wait(lambda: all(each.acknowledged for each in visitors))
        emptied = draw.sample(self.await_whole(), 1) if draw.random() < EMPTIED_SHARE else []
        time.sleep(draw.random())
        # The crew may change at any moment, so all that hold anything of the session count as its crew.
        crew = sorted(each["host"] for each in self.show()["holders"] if each["role"] != "recovered")
        hosts = draw.choice([self.everyone] * 4 + [sorted({*emptied, *draw.sample(crew, 2)})])
        struck = hosts + draw.choice([stations] * 3 + [stations[:1], stations[1:], []])
        is_long = hosts == self.everyone and not self.ground.options.still and draw.random() < LONG_SHARE
        self.note("multiple", f"power cut of {struck}, with the disk of {emptied} lost")
        changed = self.cut_power(struck, emptied)

        self.leave(self.regular, *visitors)
        # One that had been away for longer would have so many outputs to take that the time would be this program's.
        self.away = self.away[-2:] + visitors
        first = draw.choice([self.regular, newcomer, newcomer, draw.choice(self.away)])
        self.lasting(0, 0.5, 1.5)
        give_up = time.time() + GIVE_UP_S
        while is_long and set(crew) & set(in_range(self.windows, time.time())) and time.time() < give_up:
            time.sleep(0.1)
        dead = self.draw_the_dead([host for host in hosts if host not in crew])
        has_set = not set(crew) & set(in_range(self.windows, time.time()))
        who = {newcomer: "newcomer", self.regular: "regular"}.get(first, "visitor")
        cut: dict[str, Any] = {"at": time.time(), "struck": struck, "crew": crew, "has_set": has_set, "dead": dead}
        cut |= {"emptied": emptied, "files_changed": changed, "first": who}
        self.cuts.append(cut)
        for machine in {*struck} - {*dead}:
            self.machines[machine].start()
        if emptied and set(struck) & set(stations):
            self.give_word(cut)
        is_served = self.time_reopening(first, cut)
        for host in dead:
            self.hosts[host].start()
        if first is not self.regular:
            self.leave(first)
        self.bring_back(self.regular)
        return self.is_served(GIVE_UP_S) and is_served

    def prepare_newcomer(self) -> Actor:
        """It has its token, and has never connected."""
        return self.scene.join(self.session, next(self.numbers), rate=RATE, is_present=False)

    def bring_back(self, actor: Actor) -> None:
        if not actor.is_present:
            vars(actor).update(terminal=self.draw.choice(self.places), due=time.time(), is_present=True)

    def cut_power(self, machines: list[int], emptied: list[int]) -> list[int]:
        """Returns the machines on which the cut changed the name or size of a file."""
        volumes = {machine: self.ground.volumes[machine] for machine in machines}
        for machine in machines:
            self.machines[machine].process.send_signal(signal.SIGSTOP)
        for machine in machines:
            self.machines[machine].kill()
        before = {machine: volume.sizes() for machine, volume in volumes.items()}
        for volume in volumes.values():
            volume.lose_power()
        for machine, volume in volumes.items():
            volume.unmount()
            if machine in emptied:
                volume.format()
            volume.mount()
            self.scene.expect("record", volume.has_dropped_writes(), f"the volume of {machine} kept a write that was not synced")
        return [machine for machine, volume in volumes.items() if machine not in emptied and volume.sizes() != before[machine]]

    def draw_the_dead(self, bystanders: list[int]) -> list[int]:
        dead = [host for host in bystanders if self.draw.random() < 0.6]
        for tenth in range(10 * OVERHEAD_FOR_S):
            if set(overhead := in_range(self.windows, time.time() + tenth / 10, -1)) <= set(dead):
                dead.remove(self.draw.choice(overhead))
        return dead

    def give_word(self, cut: dict[str, Any]) -> None:
        """The time that the command takes is not counted. A disk that had just left the crew is not missed."""
        if told := self.ground.deployment.await_request_for_word(GIVE_UP_S):
            self.scene.expect("reopens", "without one of its hosts' disks" in told, f"after {cut} it waits for {told}")
            began = time.time()
            self.ground.deployment.operate("cluster", "add-stations", "--disks-are-current")
            cut["word_s"] = time.time() - began

    def time_reopening(self, first: Actor, cut: dict[str, Any]) -> bool:
        """The time runs from when the processes are started, which is before they are up."""
        self.bring_back(first)
        number = self.scene.send(first)

        def is_served() -> bool:
            return bool(first.acknowledged >= number and (first.receipt or 0) >= number)

        self.scene.wait(lambda: is_served() or first.ending, GIVE_UP_S)
        cut["reopened_s"] = round(time.time() - cut["at"] - cut.get("word_s", 0), 2)
        self.ground.faults.add("healed")
        self.scene.expect("reopens", is_served(), f"not served after {cut}: {is_served() or self.show()}")
        if cut["reopened_s"] > REOPENS_WITHIN_S:
            self.ground.faults.add("late", f"ordinary faults need nobody: {cut}")
        return is_served()


if __name__ == "__main__":
    vars(audit).update(Ground=Powered, checker=history, faults_for=lambda options: PowerCuts)
    audit.main()
