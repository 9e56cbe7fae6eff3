"""Moves guest.c between two QEMU processes, over a link of limited capacity."""

import json
import queue
import socket
import subprocess
import threading
import time
from contextlib import ExitStack
from pathlib import Path

HOP_S = 0.0036
BEATS_PER_S = 2000
# Less than this cannot be had, and more would not be low downtime.
DOWNTIME_LIMIT_MS = 10

# The capabilities that each way of migrating turns on.
MODES = {
    "pre-copy": [],
    "auto-converge": ["auto-converge"],
    "xbzrle": ["xbzrle"],
    "post-copy": ["postcopy-ram", "postcopy-preempt"],
}


def build_guest(directory, rate):
    kernel = directory / f"guest-{rate}"
    flags = "-m32 -O2 -ffreestanding -nostdlib -static -fno-pie -no-pie -fno-toplevel-reorder -mgeneral-regs-only"
    link = "-Wl,-e,start,-Ttext=0x100000,-n,--build-id=none,--no-warn-rwx-segments"
    source = Path(__file__).with_name("guest.c")
    subprocess.run(["cc", *flags.split(), link, f"-DRATE={rate}u", source, "-o", kernel], check=True)
    return kernel


def connect(path):
    deadline = time.monotonic() + 10
    while True:
        stream = socket.socket(socket.AF_UNIX)
        try:
            stream.connect(str(path))
            return stream
        except OSError:
            stream.close()
            if time.monotonic() > deadline:
                raise
            time.sleep(0.02)


def background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Machine:
    """A QEMU process, its monitor, and the times at which its guest's beats arrived."""

    def __init__(self, stack, path, accelerator, kernel, *more):
        command = ["qemu-system-x86_64", "-accel", accelerator, "-m", "260", "-nodefaults", "-display", "none"]
        command += ["-kernel", kernel, "-qmp", f"unix:{path}.qmp,server=on,wait=off"]
        command += ["-debugcon", f"unix:{path}.beats,server=on,wait=off", *more]
        process = subprocess.Popen(command, stderr=subprocess.DEVNULL)
        stack.callback(process.wait)
        stack.callback(process.kill)
        self.monitor = stack.enter_context(connect(f"{path}.qmp").makefile("rw"))
        self.monitor.readline()
        self.ask("qmp_capabilities")
        self.beats = []
        background(self.listen, connect(f"{path}.beats"))

    def listen(self, stream):
        with stream:
            while beats := stream.recv(4096):
                self.beats += [time.monotonic()] * len(beats)

    def ask(self, command, arguments=None):
        print(json.dumps({"execute": command, "arguments": arguments or {}}), file=self.monitor, flush=True)
        while "event" in (answer := json.loads(self.monitor.readline())):
            pass
        if "error" in answer:
            raise RuntimeError(f"QEMU refused {command}: {answer['error']['desc']}")
        return answer["return"]


class Link:
    """Delays every connection by one hop each way. They share the capacity of each direction."""

    def __init__(self, stack, entrance, destination, mbit):
        self.bytes_per_s, self.idle_at, self.carried = mbit * 1e6 / 8, [0.0, 0.0], 0
        self.lock = threading.Lock()
        listener = stack.enter_context(socket.socket(socket.AF_UNIX))
        listener.bind(str(entrance))
        listener.listen()
        background(self.accept, listener, destination)

    def accept(self, listener, destination):
        while True:
            ends = [listener.accept()[0], connect(destination)]
            for direction in (0, 1):
                # Bounded by what the link can hold in flight.
                flying = queue.SimpleQueue()
                background(self.take, ends[direction], direction, flying)
                background(self.deliver, ends[1 - direction], flying)

    def take(self, stream, direction, flying):
        slack_s = 0.002
        try:
            while data := stream.recv(int(self.bytes_per_s / 1000)):
                with self.lock:
                    now = time.monotonic()
                    sent = self.idle_at[direction] = max(self.idle_at[direction], now) + len(data) / self.bytes_per_s
                    self.carried += len(data)
                flying.put((sent + HOP_S, data))
                if sent - now > slack_s:
                    time.sleep(sent - now - slack_s)
        except OSError:
            pass
        flying.put((0, b""))

    def deliver(self, stream, flying):
        try:
            for due, data in iter(flying.get, (0, b"")):
                if (early := due - time.monotonic()) > 0:
                    time.sleep(early)
                stream.sendall(data)
            stream.shutdown(socket.SHUT_WR)
        except OSError:
            pass


def move(directory, mode, rate, mbit, timeout_s, accelerator):
    kernel = build_guest(directory, rate)
    with ExitStack() as stack:
        source = Machine(stack, directory / "source", accelerator, kernel)
        target = Machine(stack, directory / "target", accelerator, kernel, "-incoming", "defer")
        for machine in (source, target):
            capabilities = [{"capability": name, "state": True} for name in MODES[mode]]
            machine.ask("migrate-set-capabilities", {"capabilities": capabilities})
        # Paced a little under the link, so that nothing queues ahead of the last pages.
        pace = int(0.95 * mbit * 1e6 / 8)
        tuning = {"downtime-limit": DOWNTIME_LIMIT_MS, "max-bandwidth": pace, "max-postcopy-bandwidth": pace}
        tuning |= {"xbzrle-cache-size": 512 << 20, "cpu-throttle-initial": 50, "cpu-throttle-increment": 20}
        source.ask("migrate-set-parameters", tuning)
        target.ask("migrate-incoming", {"uri": f"unix:{directory}/in"})
        link = Link(stack, directory / "out", directory / "in", mbit)

        booted_by = time.monotonic() + 60
        while len(source.beats) < BEATS_PER_S:
            if time.monotonic() > booted_by:
                raise RuntimeError("the guest did not start")
            time.sleep(0.1)
        began, switched = time.monotonic(), False
        source.ask("migrate", {"uri": f"unix:{directory}/out"})
        while (state := source.ask("query-migrate"))["status"] != "completed":
            if state["status"] == "failed":
                raise RuntimeError(f"the migration failed: {state.get('error-desc')}")
            if time.monotonic() > began + timeout_s:
                break
            # As QEMU's documentation advises, one pass is made before the switch.
            if mode == "post-copy" and not switched and state.get("ram", {}).get("dirty-sync-count", 0) > 1:
                source.ask("migrate-start-postcopy")
                switched = True
            time.sleep(0.02)
        ended = time.monotonic()
        time.sleep(1)

        beats = [at for at in source.beats + target.beats if at >= began]
        fewest = min(sum(start <= at < start + 1 for at in beats) for start in range(int(began) + 1, int(ended) + 1))
        result = {"finished": state["status"] == "completed", "total_s": ended - began, "mib": link.carried / 2**20}
        result["work_in_worst_second"] = fewest / BEATS_PER_S
        if result["finished"]:
            result["pause_ms"] = 1000 * (target.beats[0] - source.beats[-1])
            result["own_downtime_ms"] = state["downtime"]
        return result
