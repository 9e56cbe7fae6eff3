"""Named services, against an ordinary JSON server that demands a token.

The app is files/caller, in any of three languages. An input is `METHOD SERVICE PATH NOTE`, and anything shorter is ignored.
The note goes in a header, a POST sends JSON, and a PUT sends the last answer's body. A path with `hurry` has a timeout
of 1 s, and one with `drop` is then given up. An output is `PATH STATUS LENGTH CUT|X-SEEN|BODY`, or `PATH overdue` or `declined`.
"""

import subprocess
import threading
import time
from pathlib import Path

from harness import Cluster, case, demand, machine, need, wait
from harness.backends import TOKEN, Backend, caller, entries, with_services, write_secret
from harness.clients import Client


def told(client: Client) -> list[str]:
    return [output.decode().partition("|")[0] for output in client.outputs()]


def expect(client: Client, *starts: str, within: float = 30) -> None:
    """Demands that the client's outputs end with these."""

    def has_them() -> bool:
        last = told(client)[-len(starts) :]
        return len(last) == len(starts) and all(map(str.startswith, last, starts))

    demand(wait(has_them, within), f"the app was to be told {starts}, and was told {told(client)[-9:]}")


def move(cluster: Cluster, session: str, client: Client) -> None:
    target = (client.source + 1) % 3
    cluster.operate("session", "move", session, "--to", target)
    need(wait(lambda: client.source == target, 10), "the client did not follow the move")


def uses_every_feature(language: str) -> None:
    cluster, backend = with_services()
    session, client = cluster.serve("job", caller(language))
    client.send(b"POST orders /new ${token} %0d%0a", b"GET orders /x a\r\nHost: b", b"GET orders /../photos -")
    client.send(b"GET orders /moved -")
    expect(client, "/moved 307")
    demand(sorted(each.split()[1] for each in told(client)) == ["200", "307", "declined", "declined"], str(told(client)))
    order = backend.applied[0]
    demand((order.body, order.headers["X-Note"]) == (b'{"part":7}', "${token} %0d%0a"), f"the server got {order}")
    demand(backend.requests == ["/orders/new", "/orders/moved"], f"the server was asked for {backend.requests}")

    release = threading.Event()
    backend.work = lambda path: "hurry" in path and release.wait()
    client.send(b"POST orders /hurry -", b"POST orders /behind -", b"POST photos /hurry-drop -", b"POST photos /next -")
    expect(client, "/hurry overdue", "/hurry-drop overdue", "/next 200")
    move(cluster, session, client)
    demand("/orders/behind" not in backend.requests, "a call overtook one that was only overdue")
    release.set()
    expect(client, "/next 200", "/hurry 200", "/behind 200")

    backend.make_noise(5)
    client.send(b"GET photos /get?5000001 -")
    expect(client, "/get?5000001 200 5000001 0")
    client.send(b"PUT photos /put -")
    expect(client, "/put 200")
    demand(backend.applied[-1].body == backend.noise[:5000001], "the body came back with other bytes")

    demand(b"|Bearer ****" in client.outputs()[-1], f"the header's echo came as {client.outputs()[-1]}")
    cluster.operate("session", "save", session, "--out", cluster.directory / "saved")
    machine.run("replay", cluster.directory / "saved")
    files = [each for each in cluster.directory.rglob("*") if each.is_file() and each.parent.name != "secrets"]
    leaks = [each for each in files if TOKEN[-8:].encode() in each.read_bytes()]
    demand(not leaks and TOKEN[-8:].encode() not in b"".join(client.outputs()), f"the token is in {leaks or 'outputs'}")


@case("O176", memory_gib=2)
def from_rust() -> None:
    uses_every_feature("rust")


@case("O176", memory_gib=2)
def from_c() -> None:
    uses_every_feature("c")


@case("O176", online=True, memory_gib=2, seconds=40)
def from_javascript() -> None:
    uses_every_feature("js")


@case("O149", seconds=30)
def each_service_has_its_effects_once_and_in_order_through_moves_and_a_kill() -> None:
    cluster, backend = with_services()
    session, client = cluster.serve("job", caller("c"))
    backend.work = lambda path: time.sleep(0.1 if "orders" in path else 0.15)
    paths = {service: [f"/{service[0]}{number}" for number in range(60)] for service in ("orders", "photos")}
    client.send(*(f"POST {service} {own[number]} -".encode() for number in range(60) for service, own in paths.items()))
    for step in range(1, 6):
        need(wait(lambda step=step: len(backend.applied) >= 8 * step, 20), "the calls have stopped")
        move(cluster, session, client)
    cluster.kill(client.source)
    wait(lambda: client.output_count >= 120, 40)
    for service, own in paths.items():
        demand(backend.paths(f"/{service}") == own, f"{service} applied {backend.paths('/' + service)}")
        answers = [each.split()[:2] for each in told(client) if each[1] == service[0]]
        demand(answers == [[path, "200"] for path in own], f"the app got {answers}")


@case("services", seconds=40, cores=2, memory_gib=4)
def the_longest_bodies_outlast_a_move_a_kill_and_a_slow_server() -> None:
    cluster, backend = with_services()
    session, client = cluster.serve("job", caller("rust"))
    backend.make_noise(65)
    client.send(f"GET photos /get?{65 << 20} -".encode())
    need(wait(lambda: backend.applied, 10), "the server was never called")
    time.sleep(1)
    move(cluster, session, client)
    expect(client, f"/get?{65 << 20} 200 {64 << 20} 1", within=120)

    backend.seconds_a_mib = 0.11
    client.send(b"PUT photos /put -")
    need(wait(lambda: "/photos/put" in backend.requests, 20), "the upload never began")
    cluster.kill(client.source)
    client.send(b"POST orders /meanwhile -")
    expect(client, "/meanwhile 200", "/put 200", within=60)
    demand(backend.applied[-1].body == backend.noise[: 64 << 20], "the body came back with other bytes")
    demand(backend.paths("/photos")[1:] == ["/put"], f"the server applied {backend.paths()}")


@case("services", memory_gib=2)
def a_long_body_is_refused_early_or_sent_by_a_close_and_answered_after_a_restore() -> None:
    cluster, backend = with_services()
    session, client = cluster.serve("job", caller("rust"))
    backend.make_noise(12)
    for line, answer in [(b"GET photos /a?12000000 -", "/a?"), (b"PUT photos /too-large -", "/too-large 413")]:
        client.send(line)
        expect(client, answer)
    client.send(b"GET photos /b?12000000 -")
    expect(client, "/b?")
    backend.work = lambda path: wait(lambda: cluster.state(session) != "serving", 20)
    client.must_be_served(b"PUT photos /put -", b"POST orders /last -")
    cluster.operate("session", "close", session, "--save", cluster.directory / "saved")
    calls = len(backend.requests)
    cluster.operate("session", "restore", "again", "--from", cluster.directory / "saved")
    client = cluster.client(cluster.show("again")["id"])
    wait(lambda: client.output_count >= 2, 20)
    demand(sorted(each[:8] for each in told(client)) == ["/last 20", "/put 200"], f"the restored app got {told(client)}")
    demand(len(backend.applied) == 4 and len(backend.requests) > calls, f"the server applied {backend.paths()}")
    demand(backend.noise[:12000000] in [each.body for each in backend.applied], "the body came with other bytes")


@case("services", seconds=25)
def a_call_waits_for_the_operator_if_the_token_is_stale_or_the_app_is_not_listed() -> None:
    cluster, backend = with_services()
    app = caller("c")
    session, client = cluster.serve("job", app)
    backend.token = "the-next-token"
    client.send(b"POST orders /a -")
    is_shown = wait(lambda: (cluster.show(session)["stuck_call"] or {}).get("service") == "orders", 20, 0.5)
    demand(is_shown and not told(client), f"the call is not shown as stuck, or the app was told {told(client)}")
    write_secret(cluster, backend.token, TOKEN)
    expect(client, "/a 200")

    def list_app(old: str, new: str) -> None:
        cluster.file.write_text(cluster.file.read_text().replace(f'["{old}"]', f'["{new}"]'))
        cluster.operate("cluster", "apply")

    list_app("notes", "other")
    refusal = cluster.attempt("session", "create", "second", "--app", app)
    demand(refusal.status != 0 and "services.orders.apps" in refusal.text, str(refusal))
    client.must_be_served(b"POST orders /b -")
    need(wait(lambda: "services.orders.apps" in cluster.log(client.source) or len(backend.applied) > 1, 10), "no call was tried")
    demand("/orders/b" not in backend.requests, "an app that is not listed has called the service")
    list_app("other", "notes")
    expect(client, "/b 200")


@case("services", cores=2, memory_gib=2)
def an_author_tries_it_with_dev() -> None:
    app, ip = caller("c"), f"127.{machine.claim_net()}.0.200"
    backend = Backend(ip)
    Path(app, "services.toml").write_text(entries(ip))
    Path(app, "secrets").mkdir()
    Path(app, "secrets/token").write_text(TOKEN)
    command = [machine.statite(), "dev", app, "--no-build", "--services", app / "services.toml"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as dev:
        print("POST orders /typed -", file=dev.stdin, flush=True)
        is_applied = wait(lambda: backend.paths() == ["/orders/typed"], 60)
        dev.terminate()
    demand(is_applied, f"the server was asked for {backend.requests}")
