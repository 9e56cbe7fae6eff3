"""docs/live-data.md, through the JavaScript client: a technician sends telemetry and 5 Mbit/s of video, and an expert watches."""

import json
import subprocess
import time
from collections import defaultdict

from harness import Cluster, apps, case, demand, machine, wait, wait_for
from harness.headset import Radio, in_background

OVERLAYS, VIDEO = 0, 1
TECHNICIAN = {"tracks": [OVERLAYS], "telemetry": 3500, "frame_bytes": 18_000, "key_frame_bytes": 90_000}


class Viewer:
    """files/live.mjs. `events` has, by kind, each one's time and details."""

    def __init__(self, address, token, **settings):
        self.events = defaultdict(list)
        words = [machine.FILES / "live.mjs", f"ws://{address[0]}:{address[1]}/v1/session", token, json.dumps(settings)]
        self.process = subprocess.Popen(["node", "--no-warnings", "--experimental-websocket", *words], stdout=subprocess.PIPE)
        machine.programs.append(self.process)
        in_background(self.listen)
        wait_for(lambda: self.events["served"] or self.events["ended"], "an answer to a client")

    def listen(self):
        for line in self.process.stdout:
            for kind, *details in json.loads(line) if line.endswith(b"\n") else []:
                self.events[kind].append(details)

    def texts(self):
        return [text for _, _, text in self.events["output"]]

    def check(self):
        demand(self.process.poll() is None and not self.events["ended"], f"a client has ended: {self.events['ended']}")
        for kind in ("overlay", "frame"):
            last = 0
            for _, number, missed, *_ in self.events[kind]:
                demand(number == last + missed + 1, f"{kind} {number} came after {last}, with {missed} missed")
                last = number
        last = None
        for *_, frame, is_key, length in self.events["frame"]:
            demand(is_key or frame - 1 == last, f"frame {frame} came after {last}, and cannot be decoded")
            demand(length == TECHNICIAN["key_frame_bytes" if is_key else "frame_bytes"], f"frame {frame} has {length} bytes")
            last = frame


def start(limits=""):
    cluster, app = Cluster(), apps.with_manifest("clock = true\ntimers = true", limits)
    subprocess.run(["sh", machine.PROJECT / "sdk/c/build.sh", app / "app", machine.FILES / "apps/live.c"], check=True)
    session = cluster.create("turbine", app)
    cluster.wait_until_whole(session)
    return cluster, session


@case("live", seconds=25, cores=4)
def overlays_are_current_after_an_outage():
    cluster, session = start()
    radio = Radio(cluster)
    technician = Viewer(radio.address, cluster.token(session), **TECHNICIAN)
    wait_for(lambda: len(technician.events["overlay"]) > 60, "overlays")
    radio.fade()
    time.sleep(10)
    radio.is_faded, ended = False, time.time()
    time.sleep(3)
    current = [at for at, _, _, stamp, _ in technician.events["overlay"] if at > ended and at - stamp < 0.25]
    took = min(current, default=ended + 3) - ended
    print(f"overlays were current after {took:.3f} s")
    demand(took < 1, f"overlays were old for {took:.2f} s after the outage")
    demand(len(technician.events["dropped T"]) > 25_000, "the sender was not told of what was dropped")
    demand(technician.events["saved V"][-1][1] > ended, "the video did not resume")
    technician.check()


@case("live", seconds=20, cores=4)
def a_slow_expert_stays_current_through_moves_and_a_killed_source():
    cluster, session = start()
    radio = Radio(cluster)
    radio.bytes_a_second_down = 250_000
    expert = Viewer(radio.address, cluster.token(session, 1), tracks=[VIDEO])
    technician = Viewer(cluster.address(cluster.stations.names[0]), cluster.token(session), **TECHNICIAN)
    for host in (1, 2):
        time.sleep(3)
        cluster.operate("session", "move", session, "--to", host)
    time.sleep(2)
    killed_at = time.time()
    demand(not technician.events["dropped T"], "telemetry was dropped with no fault")
    cluster.kill(2)
    time.sleep(5)
    ages = {at: at - stamp for at, _, _, stamp, *_ in expert.events["frame"] if not killed_at < at < killed_at + 3}
    print(f"the expert had {len(ages)} frames, at worst {max(ages.values(), default=0):.3f} s old")
    demand(len(ages) > 20 and max(ages) > killed_at, f"the expert had only {len(ages)} frames, or none after the kill")
    demand(max(ages.values()) < 1, f"the expert was {max(ages.values()):.2f} s behind")
    demand(not technician.events["refused"] + expert.events["refused"], "a client was refused")
    technician.check()
    expert.check()


@case("live", seconds=25, cores=1)
def the_app_is_told_who_leaves_and_returns():
    cluster, session = start('client_expiry = "5s"')
    terminal, token = cluster.address("t0"), cluster.token(session, 1)
    witness, first = Viewer(cluster.address(cluster.stations.names[0]), cluster.token(session)), Viewer(terminal, token)

    def must_hear(*lines):
        demand(wait(lambda: witness.texts() == ["echo", *lines], 15), f"the app said {witness.texts()}, and not {lines}")

    wait_for(first.texts, "an answer to the first input")
    cluster.kill("t0")
    must_hear("1 left 0")
    cluster.start("t0")
    must_hear("1 left 0", "1 returned 0")
    first.process.kill()
    second = Viewer(terminal, token, afresh=True)
    demand([number for _, number in second.events["served"]] == [2], f"it did not carry on: {dict(second.events)}")
    demand(wait(lambda: second.texts()[-2:] == ["1 returned 1", "echo"], 10), f"the app's answers were {second.texts()}")
    demand(Viewer(terminal, token).events["ended"], "a client that did not ask to join afresh was served")
    second.process.kill()
    demand(wait(lambda: witness.texts()[-2:] == ["1 left 0", "1 left 1"], 15), f"the app said {witness.texts()}")

    third = Viewer(terminal, token, afresh=True)
    demand(wait(third.texts, 10), f"a client that had expired could not join afresh: {dict(third.events)}")
    (_, missed), (_, number, _) = third.events["afresh"][0], third.events["output"][0]
    had = second.events["output"][-1][1]
    demand(missed["reason"] == "expired" and missed["after"] <= had < number, f"it had {had}, missed {missed}, and got {number}")
    demand([number for _, number in third.events["served"]] == [3], f"it reused an input's number: {dict(third.events)}")
