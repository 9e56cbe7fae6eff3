"""What any client of the terminal's protocol must do, against real hosts and stations. README.md says how to check yours."""

import functools
import itertools
import os
import random
import signal
import time
from base64 import b64decode
from collections.abc import Callable

from harness import Cluster, apps, case, demand, machine, need, wait_for
from harness.certificates import Authority
from harness.drivers import DRIVERS, Command, Driver
from harness.headset import RADIO_PORT, Radio
from harness.slow_link import Air, SlowRadio


class Site:
    """One session, and a radio link to each of its site's stations."""

    def __init__(self, command: Command, has_tls: bool = False, is_slow: bool = False) -> None:
        self.command, self.cluster, self.draw = command, Cluster(start=False), random.Random(1)
        self.is_slow = is_slow
        self.scheme, stations = "wss" if has_tls else "ws", self.cluster.stations
        if has_tls:
            self.authority = Authority(self.cluster.ground_ip)
            stations.flags.update(dict.fromkeys(stations.names, self.authority.flags))
        self.cluster.start(*self.cluster.hosts)
        self.session = self.cluster.create("job", apps.from_text((machine.FILES / "mirror.wat").read_text()))
        self.cluster.wait_until_whole(self.session)
        air, ports = (Air(), Air()), [RADIO_PORT, RADIO_PORT + 1]
        self.radios = [SlowRadio(self.cluster, port, air) if is_slow else Radio(self.cluster, port) for port in ports]
        for radio, station in zip(self.radios, stations.names, strict=True):
            radio.terminal, radio.piece = stations.address(station), 1024

    def trust(self) -> "Site":
        """Clients that start from now on accept the stations' certificate, if there is one."""
        if self.scheme == "wss":
            os.environ.update(self.authority.trusting_environment())
        return self

    def start(self, *flags: str, stations: int = 1, token: str | None = None) -> Driver:
        addresses = ["{}://{}:{}/v1/session".format(self.scheme, *radio.address) for radio in self.radios[:stations]]
        return Driver(self.command, addresses, token or self.cluster.token(self.session), *flags)

    def served(self, stations: int = 1, token: str | None = None) -> Driver:
        client = self.start(stations=stations, token=token)
        client.send(b"hello")
        client.must_catch_up()
        return client

    def noise(self, size: int, first: bytes = b"n") -> bytes:
        return first + self.draw.randbytes(size - 1)

    def stream(self, client: Driver, seconds: float) -> None:
        """Inputs of many sizes, some of which come back whole. They take about half of a slow link."""
        rate, sizes = (4, [1, 80, 80, 80, 80, 2100]) if self.is_slow else (50, [1, 80, 80, 80, 3000, 9000])
        for _ in range(int(seconds * rate)):
            client.send(self.noise(self.draw.choice(sizes), self.draw.choice([b"n", b"R"])))
            time.sleep(1 / rate)

    def load_both_ways(self, client: Driver) -> None:
        for _ in range(6):
            for _ in range(20):
                client.send(b"B\2", *(self.noise(20_000, b"R") for _ in range(4)), *(self.noise(20) for _ in range(20)))
            client.must_catch_up()


FAST, SLOW, BOTH = [False], [True], [False, True]


def check(seconds: int = 10, links: list[bool] = FAST, needs_tls: bool = False) -> Callable[[Callable[[Site], None]], None]:
    """Declares the function as a case for each client and link, with TLS and without. With `needs_tls` it must call `trust`."""

    def declare(function: Callable[[Site], None]) -> None:
        for name, has_tls, is_slow in itertools.product(DRIVERS, [True] if needs_tls else [False, True], links):

            @functools.wraps(function)
            def run(form: tuple = (DRIVERS[name], has_tls, is_slow)) -> None:
                function(Site(*form) if needs_tls else Site(*form).trust())

            suffix = "_over_tls" * (has_tls and not needs_tls) + "_at_24_kbit" * is_slow
            globals()[f"{name}_{function.__name__}{suffix}"] = case(f"{name}-client", seconds=seconds + 10 * is_slow)(run)

    return declare


@check()
def carries_every_size_and_reports_a_failure(site: Site) -> None:
    client = site.start()
    client.send(b"", site.noise(65536, b"R"), b"T", site.noise(2049, b"R"), b"last")
    client.must_catch_up()
    demand(client.numbers("failed") == [3], f"the failed inputs are {client.numbers('failed')}")


@check(20, BOTH)
def loses_nothing_with_its_connections(site: Site) -> None:
    client, radio = site.served(), site.radios[0]
    # So that acknowledgements and parts of outputs are on their way at each cut.
    radio.delay_down_s, radio.bytes_a_second_down = 0.03, 200_000
    for cut in range(8):
        site.stream(client, 0.6)
        radio.cut()
        if cut == 3:
            site.cluster.operate("session", "move", site.session)
    site.cluster.stations.restart("farm/1")
    site.stream(client, 0.5)
    client.must_catch_up()


@check(15, BOTH)
def notices_a_silent_link_and_says_so(site: Site) -> None:
    client, radio = site.served(), site.radios[0]
    radio.fade()
    site.stream(client, 0.5)
    client.must(lambda: ["unreachable"] in client.said("refused"), "report the outage", 5)
    radio.is_faded = False
    client.must_catch_up()
    news = [line[0] for line in client.lines if line[0] in ("refused", "serving")]
    demand(news[-1] == "serving", "it did not say that it is served again")


@check(15, BOTH)
def leaves_a_dead_station_and_a_frozen_one(site: Site) -> None:
    client, stations = site.served(stations=2), site.cluster.stations
    stations.kill("farm/1")
    site.stream(client, 0.5)
    client.must_catch_up()
    stations.start("farm/1")
    wait_for(lambda: set(stations.states().values()) == {"up"}, "the station to return", every=0.2)
    stations.signal(signal.SIGSTOP, "farm/2")
    site.stream(client, 0.5)
    client.must_catch_up()


@check(10, BOTH)
def stays_with_its_station_while_the_other_is_dead(site: Site) -> None:
    client = site.served(stations=2)
    site.cluster.stations.kill("farm/2")
    site.cluster.freeze(*site.cluster.hosts)
    site.stream(client, 1)
    client.must(lambda: client.said("refused"), "pass the refusal on")
    site.cluster.thaw(*site.cluster.hosts)
    client.must_catch_up()
    demand(site.radios[0].upgrades == 1, f"it connected {site.radios[0].upgrades} times to a station that works")


@check(25)
def takes_a_large_output_at_48_kbit(site: Site) -> None:
    client, radio = site.served(), site.radios[0]
    radio.bytes_a_second_down = 6000
    client.send(b"B\1", b"after it")
    client.must_catch_up()
    demand(radio.upgrades == 1, f"it connected {radio.upgrades} times")


@check(25, SLOW)
def takes_a_large_output_with_both_stations(site: Site) -> None:
    """It needs 22 s of the link, and begins again on each new connection."""
    client = site.served(stations=2)
    client.send(b"B\1", b"after it")
    client.must_catch_up()


@check(25)
def confirms_outputs_past_its_own_backlog(site: Site) -> None:
    """The session stops at 4 MiB unconfirmed. A client that gives its socket all its inputs cannot be heard for 50 s."""
    client, radio = site.served(), site.radios[0]
    radio.bytes_a_second_up = 100_000
    client.send(*[b"B\x0a"] * 20, *(site.noise(20_000) for _ in range(250)))
    client.must(lambda: len(client.said("output")) > 200, "confirm its outputs", 25)
    radio.bytes_a_second_up = None
    client.must_catch_up()


@check(30)
def sends_whole_frames_while_it_answers_pings(site: Site) -> None:
    """A ping follows each part of an output. A WebSocket library may mix its answers up with the frames that it is given."""
    client = site.served()
    site.load_both_ways(client)
    demand(site.radios[0].upgrades == 1, f"it connected {site.radios[0].upgrades} times on a sound link")


@check(20)
def keeps_within_the_window(site: Site) -> None:
    client = site.served()
    site.cluster.freeze(*site.cluster.hosts)
    client.send(*(site.noise(65536) for _ in range(200)))
    client.must(lambda: client.said("refused") or client.said("ended"), "pass the refusal on")
    site.cluster.thaw(*site.cluster.hosts)
    client.must_catch_up()


@check(20)
def drops_stale_live_inputs_whole_and_lets_others_pass(site: Site) -> None:
    """Frames come at five times what the link carries, and every fifth is a key frame."""
    client, frames = site.served(), range(1, 101)
    site.radios[0].bytes_a_second_up = 60_000
    for frame in frames:
        parts = [(b"f %d %d " % (frame, part)).ljust(5000) for part in range(3)]
        client.tell("live", 400, 1, int(frame % 5 != 1), *parts)
        time.sleep(0.05)
    client.send(b"urgent")
    client.must(lambda: b"urgent" in client.outputs(), "let an ordinary input pass", 8)
    at = max(place for place, line in enumerate(client.lines) if line[0] == "sent")
    ahead = int(client.lines[at][1]) - 1 - max(int(line[1]) for line in client.lines[:at] if line[0] == "acknowledged")
    demand(ahead <= 12, f"an ordinary input waited behind {ahead} parts, which is over a second of the link")
    client.must(lambda: len(client.said("live-sent") + client.said("live-dropped")) >= len(frames), "account for each frame")
    sent, dropped = client.numbers("live-sent"), client.numbers("live-dropped")
    demand(sorted(sent + dropped) == list(frames), f"it sent {sent}, and dropped {dropped}")
    demand(len(dropped) > 50 and max(sent, default=0) > 50, f"it sent {sent}")
    demand(all(frame % 5 == 1 or frame - 1 in sent for frame in sent), f"it sent a frame that depends on a dropped one: {sent}")
    client.must(lambda: len(client.said("output")) >= 2 + 3 * len(sent), "deliver what it sent")
    arrived = [tuple(map(int, it.split()[1:])) for it in client.outputs() if it.startswith(b"f ")]
    demand(arrived == [(frame, part) for frame in sent for part in range(3)], f"the app got {arrived}")


@check()
def joins_transient_outputs_and_counts_the_missed(site: Site) -> None:
    client, frames = site.served(), [site.noise(30_000, b"V") for _ in range(40)]
    for place, frame in enumerate(frames):
        client.send(frame)
        time.sleep(0.05)
        if place == 10:
            site.radios[0].cut()
    client.must_catch_up()

    def has_later_frame() -> bool:
        frames.append(site.noise(30_000, b"V"))
        client.send(frames[-1])
        return sum(int(words[1]) > 40 for words in client.said("transient")) >= 20

    client.must(has_later_frame, "go on taking transient outputs", 20)
    last = 0
    for track, number, missed, payload in client.said("transient"):
        demand(track == "1" and b64decode(payload) == frames[int(number) - 1], f"transient output {number} is wrong")
        demand(int(missed) == int(number) - last - 1, f"it counts {missed} as missed between {last} and {number}")
        last = int(number)


@check(10, BOTH)
def carries_on_from_its_stored_position_or_afresh(site: Site) -> None:
    client = site.served()
    site.radios[0].delay_down_s = 0.05
    for _ in range(3):
        site.stream(client, 0.6)
        client.tell("restart")
    client.must_catch_up()
    client.process.kill()

    forgetful = site.start()
    forgetful.must(lambda: forgetful.said("ended") == [["out_of_step"]], "end without its record")
    heir = site.start("afresh")
    heir.must(lambda: heir.said("afresh"), "join afresh")
    acknowledged, outputs = map(int, heir.said("afresh")[0])
    heir.send(b"again")
    heir.must(lambda: heir.outputs()[-1:] == [b"again"], "carry on")
    demand(heir.numbers("sent") == [acknowledged + 1] == [len(client.sent) + 1], f"it sent input {heir.numbers('sent')}")
    demand(heir.outputs() == [*client.outputs()[outputs:], b"again"], "it lacks an output that was never confirmed")


@check(20, BOTH)
def carries_on_after_its_program_was_suspended(site: Site) -> None:
    """As when a headset is taken off. The terminal has hung up by the time that it wakes."""
    client = site.served()
    site.stream(client, 0.5)
    client.must_catch_up()
    client.process.send_signal(signal.SIGSTOP)
    time.sleep(12)
    client.process.send_signal(signal.SIGCONT)
    site.stream(client, 0.5)
    client.must_catch_up()


@check(10, BOTH)
def gives_way_to_a_newer_connection(site: Site) -> None:
    token = site.cluster.token(site.session)
    older = site.served(token=token)
    newer = site.start("afresh", token=token)
    older.must(lambda: older.said("ended") == [["displaced"]], "end when it was displaced")
    newer.must(lambda: newer.said("afresh"), "take over")
    newer.send(b"mine now")
    newer.must(lambda: newer.outputs()[-1:] == [b"mine now"], "carry on")


@check(20, BOTH)
def renews_its_token(site: Site) -> None:
    expiry = time.time() + 10
    client = site.served(token=site.cluster.token(site.session, 0, "--expires", "10s"))
    client.tell("renew", site.cluster.token(site.session))
    need(time.time() < expiry - 1, "the token expired during the set-up")
    site.stream(client, expiry + 3 - time.time())
    client.must_catch_up()
    demand(site.radios[0].upgrades == 1, "it lost its connection")
    site.radios[0].cut()
    client.send(b"on a new connection")
    client.must_catch_up()


@check(15, BOTH)
def keeps_its_position_from_other_tokens(site: Site) -> None:
    """It has never reached a station, so nothing but its first token says whose its waiting input is."""
    other = site.cluster.create("other", apps.echo())
    site.radios[0].fade()
    client = site.start()
    client.send(b"mine")
    client.tell("restart", site.cluster.token(other))
    client.tell("restart", site.cluster.token(site.session, 1))
    client.must(lambda: len(client.said("declined")) == 2, "decline another session's token and another client's", 10)
    client.tell("restart", site.cluster.token(site.session))
    site.radios[0].is_faded = False
    client.must_catch_up()
    demand(len(client.said("declined")) == 2, "it declined a renewed token of its own")


@check(15)
def ends_when_it_is_told_to(site: Site) -> None:
    stranger = site.start(token='not "a" token')
    stranger.must(lambda: stranger.said("ended") == [["bad_token"]], "report a bad token")
    client = site.served()
    site.radios[0].bytes_a_second_down = 200_000
    client.send(b"B\5")
    client.must(lambda: client.acknowledged() == 2, "have its input acknowledged")
    said = site.cluster.operate("session", "close", site.session, "--wait", "60s")
    client.must(lambda: client.said("ended") == [["closed"]], "report the close")
    demand(len(client.outputs()) == 6 and "unconfirmed" not in said, f"it has {len(client.outputs())} outputs: {said}")
    time.sleep(1)
    demand(site.radios[0].upgrades == 2, "it connected again after its end")


@check(15, needs_tls=True)
def speaks_tls_only_to_a_station_that_it_trusts(site: Site) -> None:
    doubter = site.start()
    doubter.must(lambda: doubter.said("refused"), "report that it is not served")
    doubter.process.kill()
    demand("opened" not in site.cluster.stations.log("farm/1"), "it gave its token to a station that it cannot verify")
    client = site.trust().served()
    site.load_both_ways(client)
