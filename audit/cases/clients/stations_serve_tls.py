"""Stations, terminals and the API serve TLS themselves, and take a renewed certificate without dropping anybody."""

import os
import signal
import socket
import ssl
import time

from harness import Cluster, api, apps, case, demand, machine, wait, wait_for
from harness.certificates import NAME, Authority
from harness.headset import Headset, Radio

STATION = "farm/1"


def set_up() -> tuple[Cluster, Authority]:
    cluster = Cluster(start=False)
    authority = Authority(cluster.ground_ip)
    os.environ.update(authority.trusting_environment())
    cluster.stations.flags[STATION] = authority.flags
    cluster.start(*cluster.hosts, "t0")
    return cluster, authority


def headset_at_station(cluster: Cluster, session: str) -> tuple[Headset, Radio]:
    radio = Radio(cluster)
    radio.terminal = cluster.stations.address(STATION)
    headset = Headset(radio, cluster.token(session, 1), scheme="wss")
    headset.send("hello")
    wait_for(lambda: headset.acknowledged, "the headset to be served")
    return headset, radio


def answer_to(connection: socket.socket, *lines: str) -> bytes:
    connection.sendall("\r\n".join([*lines, "", ""]).encode())
    return connection.recv(4096)


@case("tls")
def a_renewal_drops_nobody_and_a_bad_one_changes_nothing() -> None:
    cluster, authority = set_up()
    address = cluster.stations.address(STATION)
    headset, _ = headset_at_station(cluster, cluster.create("job", apps.echo()))
    headset.stream(20, "x" * 20_000)

    def renew(chain: bytes, key: bytes) -> str:
        authority.install(chain, key)
        before = len(cluster.stations.log(STATION))
        cluster.stations.reload(STATION)
        return cluster.stations.log(STATION)[before:]

    good, good_key = authority.issue(is_rsa=True)
    renew(good, good_key)
    demand(authority.is_served(good, address), "the renewed certificate is not served")
    chain, key = authority.issue()
    for bad, reason in (
        ((chain, good_key), "not the key"),
        ((chain[:-100], key), "cut short"),
        ((chain[: chain.rindex(b"-----BEGIN") + 8], key), "cut short"),
        ((chain, key[:-40]), "cut short"),
        ((b"", key), "not in PEM"),
        ((key, chain), "no certificate"),
        (authority.issue((-2, -1)), "has expired"),
        (authority.issue((1, 2)), "not valid yet"),
    ):
        said = renew(*bad)
        demand("previous TLS certificate stays" in said and reason in said, f"expected `{reason}`, and it said: {said}")
        demand(authority.is_served(good, address), f"a bad renewal was taken: {reason}")
    # As an editor may save them.
    renew(*(b"\xef\xbb\xbf" + (it + b"# Renewed in May\n\n").replace(b"\n", b"\r\n") for it in (chain, key)))
    demand(authority.is_served(chain, address), "a good renewal after bad ones is not served")

    target = headset.offered + 20
    demand(wait(lambda: min(headset.acknowledged, headset.outputs) >= target, 20), f"the headset is not served: {headset}")
    demand(not headset.departures and not headset.ending, f"the headset was dropped {headset.departures} times: {headset}")


@case("tls")
def a_headset_that_is_behind_gets_every_output_and_is_still_heard() -> None:
    cluster, _ = set_up()
    session, sender = cluster.serve("job", apps.probe())
    headset, radio = headset_at_station(cluster, session)
    radio.bytes_a_second_down = 2_000_000
    sender.must_be_served(*[apps.broadcast(10, 60_000)] * 20)
    headset.stream(20, "more")
    demand(wait(lambda: headset.outputs > 200 and headset.acknowledged > 20, 60), f"the headset lacks outputs: {headset}")
    demand(not headset.departures and not headset.ending, f"the headset was dropped {headset.departures} times: {headset}")


@case("tls")
def only_tls_is_spoken_and_a_stalled_handshake_is_ended() -> None:
    cluster, authority = set_up()
    address = cluster.stations.address(STATION)
    stalled = socket.create_connection(address, 20)
    stalled.sendall(b"\x16\x03\x01\x10\x00")
    plain = answer_to(socket.create_connection(address, 10), "GET / HTTP/1.1", "Host: localhost")
    demand(b"HTTP" not in plain, f"it answered without TLS: {plain!r}")

    for newest in (ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3):
        connection = authority.connect(address, newest)
        page = answer_to(connection, "GET /client.js HTTP/1.1", f"Host: {NAME}") + connection.makefile("rb").read()
        demand(page.endswith((machine.PROJECT / "headset/public/client.js").read_bytes()), "the page is not whole")
    upgrade = ["GET /v1/session HTTP/1.1", f"Host: {NAME}", "Upgrade: websocket", "Connection: Upgrade"]
    upgrade += ["Sec-WebSocket-Version: 13", "Sec-WebSocket-Key: " + "A" * 22 + "=="]
    for origin, status in ((NAME, b"101"), ("other.example", b"403")):
        answer = answer_to(authority.connect(address), *upgrade, f"Origin: https://{origin}")
        demand(answer.split()[1] == status, f"a page of {origin} got {answer!r}")

    def is_open() -> bool:
        try:
            return stalled.send(b"\0") > 0
        except OSError:
            return False

    began = time.monotonic()
    while is_open():
        demand(time.monotonic() - began < 20, "a handshake that trickles in is waited for without end")
        time.sleep(0.2)


@case("tls")
def a_terminal_and_the_api_serve_it_too() -> None:
    cluster = Cluster()
    authority, credential = Authority(cluster.ground_ip), cluster.directory / "api.credential"
    machine.run("keys", "api", "--key", cluster.key, "--out", credential)
    for words, port in ((["terminal"], 7443), (["api", credential], api.FIRST_PORT)):
        name, address = f"{words[0]}-with-tls", (cluster.ground_ip, port)
        command = [*words, "--cluster", cluster.file, "--listen", f"0.0.0.0:{port}", *authority.flags]
        authority.install(authority.issue()[0], authority.issue()[1])
        refusal = machine.attempt(*command)
        demand(refusal.status == 2 and "key.pem" in refusal.text, f"it took a wrong key: {refusal.text}")

        authority.install(*authority.issue((-2, -1)))
        cluster.spawn(name, *command)
        wait_for(lambda it=name: "https://" in cluster.log(it), f"{name} to start")
        demand(wait(lambda it=name: "has expired" in cluster.log(it), 5), "there is no warning of an expired certificate")
        chain, key = authority.issue()
        authority.install(chain, key)
        cluster.signal(signal.SIGHUP, name)
        wait_for(lambda it=name: "reloaded" in cluster.log(it), f"{name} to reload")
        demand(authority.is_served(chain, address), f"{name} does not serve the renewed certificate")
    secret = (cluster.directory / "api.secret").read_text().strip()
    connection = authority.connect((cluster.ground_ip, api.FIRST_PORT))
    for _ in range(2):
        answer = answer_to(connection, "GET /v1/apps HTTP/1.1", f"Host: {NAME}", f"Authorization: Bearer {secret}")
        demand(answer.endswith(b'{"apps":[]}\n'), f"the API answered {answer!r}")
