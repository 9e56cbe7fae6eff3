"""Faults that must need no person, under clients that check every answer."""

import struct
import threading
import time
from collections import Counter

from constellation import Client, Constellation, NoRecord, Session, in_parallel, planes_of, wait

CLIENTS, INPUT_EVERY_S, DARK_S, SERVED_WITHIN_S = 80, 0.25, 10, 60


class Load:
    """One client for each of some sessions, with one input under way at a time. Each answer must count all earlier ones."""

    def __init__(self, sky: Constellation, sessions: list[Session]) -> None:
        def join(session: Session) -> Client:
            token = sky.operate("token", session.name, "--client", session.inputs).output
            return Client(session.inputs, token, sky.address(f"{session.site}/1"), NoRecord())

        self.sessions, self.clients = sessions, in_parallel(join, sessions, 16)
        self.offered_at, self.served_offer_at = [0.0] * len(sessions), [0.0] * len(sessions)
        self.longest_waits = [0.0] * len(sessions)
        self.wrong: list[str] = []
        self.is_offering = self.is_running = True
        self.thread = threading.Thread(target=self.run, daemon=True)
        self.thread.start()
        self.await_service()
        self.longest_waits = [0.0] * len(sessions)

    def run(self) -> None:
        while self.is_running:
            for number, (session, client) in enumerate(zip(self.sessions, self.clients, strict=True)):
                self.step(number, session, client)
            time.sleep(0.01)

    def step(self, number: int, session: Session, client: Client) -> None:
        client.step()
        now, offered_at = time.monotonic(), self.offered_at[number]
        if self.served_offer_at[number] == offered_at:
            if self.is_offering and now > offered_at + INPUT_EVERY_S:
                client.offer(b"count", time.time())
                self.offered_at[number], session.inputs = now, session.inputs + 1
        elif client.latest[0] == client.offered:
            if (count := struct.unpack("<II", client.last_output or bytes(8))[0]) != session.inputs:
                self.wrong.append(f"{session.name} counts {count} of {session.inputs} inputs")
            self.served_offer_at[number] = offered_at
            self.longest_waits[number] = max(self.longest_waits[number], now - offered_at)

    def await_service(self) -> float:
        """Returns how long it took until every session had answered a new input."""
        began = time.monotonic()
        wait(lambda: min(self.served_offer_at) > began, SERVED_WITHIN_S, 0.05)
        for session, client, served in zip(self.sessions, self.clients, self.served_offer_at, strict=True):
            if served <= began:
                self.wrong.append(f"{session.name} is not served: {client.ending or client.refusal}")
        return time.monotonic() - began

    def end(self) -> None:
        self.is_offering = False
        wait(lambda: self.served_offer_at == self.offered_at, 0 if self.wrong else SERVED_WITHIN_S)
        self.is_running = False
        self.thread.join()
        for client in self.clients:
            client.disconnect("done", 0)


def hosts_by_plane(sky: Constellation) -> list[list[int]]:
    size = len(sky.hosts) // planes_of(len(sky.hosts))
    return [sky.hosts[first : first + size] for first in range(0, len(sky.hosts), size)]


def crew_of(sky: Constellation, session: Session) -> set[int]:
    shown = sky.operate("session", "show", session.name, "--handovers", 0, "--json").json() or {}
    return {it["host"] for it in shown.get("holders", []) if it["role"] != "recovered"}


def cut_a_plane(sky: Constellation, load: Load) -> str:
    """The busiest plane loses its power, and one of its satellites never returns: one that shares a crew with another."""
    crews = in_parallel(lambda it: crew_of(sky, it), load.sessions, 16)
    plane = set(max(hosts_by_plane(sky), key=lambda hosts: sum(len(crew & {*hosts}) ** 2 for crew in crews))) - sky.dead
    struck = [crew & plane for crew in crews if crew & plane]
    stopped = [hosts for hosts in struck if len(hosts) > 1]
    [(dead, needed_by)] = Counter(host for hosts in stopped or struck for host in hosts).most_common(1)
    sky.kill(*plane)
    sky.dead.add(dead)
    time.sleep(DARK_S)
    sky.start(*plane - {dead})
    return f"{len(struck)} crews struck, {len(stopped)} in two hosts or more, {needed_by} by the one that stays dead"


def restart_in_turn(sky: Constellation) -> None:
    """One satellite of each plane at a time, with no drain, and the next as soon as those have started."""

    def starts(host: int) -> int:
        return (sky.directory / f"host-{host}.log").read_text(errors="replace").count("started host=")

    planes = hosts_by_plane(sky)
    for turn in range(len(planes[0])):
        # Neighbours in adjacent planes often share a crew.
        chosen = [plane[(turn + 7 * number) % len(plane)] for number, plane in enumerate(planes)]
        before = {host: starts(host) for host in chosen if host not in sky.dead}
        sky.kill(*before)
        sky.start(*before)
        wait(lambda: all(starts(host) > count for host, count in before.items()), SERVED_WITHIN_S)
        time.sleep(0.5)
