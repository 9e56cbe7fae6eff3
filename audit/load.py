"""The ground: two terminals, the sink, and sessions of two clients each, offering inputs on a fixed schedule."""

import json
import multiprocessing
import random
import select
import time

import editions
import model
from caches import Cache
from client import Client
from deployment import Program
from record import Record
from sink import Sink, SlowSink
from station_client import StationClient

SETTLE_S, GUEST_SHARE, LOOK_FOR_TOKENS_S = 25, 0.2, 0.2
# The reference load is 500 video packets and 3,500 of telemetry a second.
REFERENCE_RATE, VIDEO_SHARE = 4000, 1 / 8
# The least and the largest payloads, and those around the size of one packet.
EDGE_SIZES = [0, 1, 1199, 1400, 1500, 9000, 65535, 65536]


def has_seen_the_end(client):
    """After the final input the app sets no timer, so it falls silent once its effects are answered."""
    if client.inputs or not client.connection or time.time() - client.output_at < 1:
        return False
    report = client.last_output and model.parse(client.last_output)
    return report and report.state_crc and report.made == report.answered


def clock_for(deployment, options, name, wrong_by):
    """The environment of a host or terminal. Amid `clocks`, its wall clock is out by so much."""
    if options.plan in ("jumps", "disasters"):
        return deployment.jumping_clock(name)
    return deployment.wrong_clock(wrong_by) if wrong_by and "clocks" in options.amid else None


def cache_for(deployment, options, directory):
    return Cache(directory, deployment.directory, options.seed) if "power" in options.amid else None


class Ground:
    def __init__(self, deployment, out, options, terminal_binds, station_binds=(None, None)):
        """`terminal_binds` are the addresses of two terminals, and one to spare."""
        self.deployment, self.out, self.options = deployment, out, options
        self.spare_bind, self.pages, self.service = terminal_binds[2], options.state_mib * 16, "http://%s:%d" % options.sink
        self.hosts, self.programs = [], {}
        self.sink = (SlowSink if "conflicts" in options.amid else Sink)(options.sink, Record(out / "sink.jsonl"), options.seed)
        self.faults = Record(out / "faults.jsonl")
        self.addresses = [(options.listen[0], options.listen[1] + index) for index in range(2)]
        self.terminals = [
            Program(
                [deployment.statite, "terminal", "--cluster", deployment.installed, "--listen", f"{ip}:{port}"]
                + (["--bind", bind] if bind else []),
                out / f"terminal-{index}.log",
                clock_for(deployment, options, f"terminal-{index}", 3600 * index),
            )
            for index, ((ip, port), bind) in enumerate(zip(self.addresses, terminal_binds))
        ]
        self.station_addresses = [(options.listen[0], options.listen[1] + 10 + number) for number in (1, 2)]
        if options.at_stations == 2:
            self.addresses = self.station_addresses
        self.station_disks = out.resolve() / "data"
        self.stations = [
            deployment.start_station(
                number, listen, bind, out, self.station_disks / f"station-{number}/records",
                clock_for(deployment, options, f"station-{number}", -1800 * (number == 1)),
                cache_for(deployment, options, self.station_disks / f"station-{number}"),
            )
            for number, listen, bind in zip((1, 2), self.station_addresses, station_binds)
        ]
        self.programs |= {f"station {number}": station for number, station in enumerate(self.stations, 1)}
        self.sources = multiprocessing.Array("i", options.sessions, lock=False)
        self.terminal_of = multiprocessing.Array("i", [0, 1], lock=False)
        self.sessions, self.drivers = {}, []

    def cell_flags(self, cell):
        """Left to itself, `session create` would put so few sessions in one cell."""
        return ["--cell", cell] * (self.options.cells > 1)

    def process(self, host, cell):
        return host + cell * self.options.hosts if cell else host

    def start(self):
        """Creates the sessions, and returns when their load begins."""
        options, deployment = self.options, self.deployment
        if "upgrades" in options.amid or self.pages != model.FIRST_PAGES:
            self.app = editions.write(deployment, self.out / "app", self.service, 0, self.pages)
        else:
            self.app = deployment.write_app(self.out / "app", self.service)
        names = [f"audit-{options.seed}-{index}" for index in range(options.sessions)]
        self.sessions = {
            name: deployment.create_session(name, self.app, *self.cell_flags(index % options.cells))
            for index, name in enumerate(names)
        }
        self.sink.without_position.update(dict.fromkeys(list(self.sessions.values())[1::2], 404))
        tokens = self.issue_tokens()
        self.began = time.time() + 2
        run = {"seed": options.seed, "sessions": self.sessions, "windows": deployment.windows(), "pages": self.pages}
        (self.out / "run.json").write_text(json.dumps(run))
        for index, name in enumerate(names):
            self.drivers.append(multiprocessing.Process(target=self.drive, args=(index, name, tokens[index])))
            self.drivers[-1].start()
        time.sleep(self.began - time.time())

    def issue_tokens(self, *flags):
        """Clients that are running find theirs in a file."""
        issue = self.deployment.token
        tokens = [[issue(each, client, "--site", "farm", *flags) for client in range(2)] for each in self.sessions.values()]
        (self.out / "tokens.new").write_text(json.dumps(tokens))
        (self.out / "tokens.new").rename(self.out / "tokens.json")
        return tokens

    def drive(self, index, name, tokens):
        self.sink.socket.close()
        record, draw = Record(self.out / f"{name}.jsonl"), random.Random(name)
        clients = [Client(number, token, self.addresses[number], record) for number, token in enumerate(tokens)]
        for number in range(self.options.at_stations):
            clients[number] = StationClient(number, tokens[number], self.station_addresses[:: (-1) ** index], record)

        renew_at = 0

        def step_until(is_done, deadline):
            nonlocal renew_at
            while not is_done() and time.time() < deadline and not all(client.ending for client in clients):
                if time.time() > renew_at:
                    renew_at = time.time() + LOOK_FOR_TOKENS_S
                    for client, token in zip(clients, json.loads((self.out / "tokens.json").read_text())[index]):
                        client.renew(token)
                for client in clients:
                    client.roam(self.addresses[self.terminal_of[client.number]])
                    client.step()
                self.sources[index] = self.process(clients[0].source or 0, index % self.options.cells)
                select.select([each.connection.socket for each in clients if each.connection], [], [], 0.002)

        due, end = self.began, self.began + self.options.duration

        def offer_what_is_due():
            nonlocal due
            while due <= min(time.time(), end):
                luck = draw.random()
                size = draw.choice(EDGE_SIZES) if luck < 0.002 else 1000 if luck < 0.1 else draw.randint(20, 100)
                if self.options.reference:
                    size = 1200 if luck < VIDEO_SHARE else 80
                clients[draw.random() < GUEST_SHARE].offer(draw.randbytes(size), due)
                due += draw.expovariate(REFERENCE_RATE if self.options.reference else self.options.rate)
            return due > end

        step_until(offer_what_is_due, end + SETTLE_S)
        step_until(lambda: not any(client.inputs for client in clients), end + SETTLE_S)
        clients[0].offer(model.FINAL_INPUT, time.time())
        step_until(lambda: all(map(has_seen_the_end, clients)), end + SETTLE_S)
        record.close()

    def finish(self):
        self.sink.has_load_ended = True
        for driver in self.drivers:
            driver.join()

    def stop(self):
        for driver in self.drivers:
            driver.kill()
        for index, terminal in enumerate(self.terminals):
            terminal.kill()
            for status in terminal.crashes:
                self.faults.add("crashed", f"terminal {index}", status)
        for name, program in self.programs.items():
            program.kill()
            for status in program.crashes:
                self.faults.add("crashed", name, status)
        for _ in range(self.sink.conflicts):
            self.faults.add("reached", "a conflict")
        self.sink.record.close()
        self.faults.close()
