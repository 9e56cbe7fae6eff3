"""docs/services.md: an ordinary server gets each call at most once, and the app is told what is known of it."""

import base64
import json
import ssl
import subprocess
import time

from harness import Cluster, apps, case, demand, machine, moving_sky, need, orders, wait, wait_for
from harness.clients import Client
from harness.orders import NOT_SENT, TOKEN, UNKNOWN, Orders, give_up, order, results, statuses

INVALID, TOO_LARGE = -3, -1


def serve(cluster: Cluster, entry: str = "", limits: str = "") -> tuple[Orders, Client]:
    orders.name_service(cluster, entry)
    return Orders(cluster), cluster.serve("orders", orders.app(limits))[1]


def open_calls(cluster: Cluster) -> list[str]:
    return [call["state"] for call in cluster.show("orders")["calls"]]


@case("services", seconds=45, cores=1)
def a_call_of_25_s_is_answered_across_handovers() -> None:
    cluster = Cluster(6, moving_sky(6))
    server, client = serve(cluster)
    client.send(order("/held"), order("/next"))
    wait_for(server.paths, "the call to arrive")
    term = cluster.show("orders")["term"]
    time.sleep(25)
    need(wait(lambda: cluster.show("orders").get("term", 0) >= term + 2, 60), "the session did not move twice")
    server.release.set()
    got = statuses(client, 2)
    demand(got == [201, 201] and server.paths() == ["/held", "/next"], f"the app got {got} for {server.paths()}")


def kill_the_sender(entry: str) -> tuple[Cluster, Orders, Client]:
    cluster = Cluster()
    server, client = serve(cluster, entry)
    client.send(order("/held"), order("/next"))
    wait_for(server.paths, "the call to arrive")
    cluster.kill(cluster.show("orders")["source"])
    server.release.set()
    return cluster, server, client


@case("services", seconds=20)
def a_killed_source_leaves_its_call_unknown() -> None:
    cluster, server, client = kill_the_sender("")
    demand(statuses(client, 1) == [UNKNOWN], f"the app got {results(client)}")
    demand(wait(lambda: "give up call 1" in cluster.attempt("status").text, 15), "`status` does not say what is held up")
    demand(server.paths() == ["/held"] and open_calls(cluster) == ["unknown", "queued"], f"the server got {server.paths()}")
    client.send(give_up(1))
    demand(statuses(client, 2) == [UNKNOWN, 201] and server.paths() == ["/held", "/next"], f"the server got {server.paths()}")


@case("services", seconds=20)
def a_service_that_honours_keys_is_called_again() -> None:
    _, server, client = kill_the_sender("honours_keys = true")
    demand(statuses(client, 2) == [201, 201], f"the app got {results(client)}")
    first, repeat, following = (each.headers["idempotency-key"] for each in server.stored)
    demand(first == repeat != following, f"the keys were {first}, {repeat} and {following}")


@case("services")
def a_gateways_error_and_a_deadline_are_unknown() -> None:
    server, client = serve(Cluster())
    client.send(order("/status/504"), order("/behind", timeout_ms=500))
    demand(sorted(statuses(client, 2)) == [UNKNOWN, NOT_SENT], f"the app got {results(client)}")
    client.send(give_up(1), order("/held", timeout_ms=5000))
    demand(statuses(client, 3)[2:] == [UNKNOWN], f"the app got {results(client)}")
    client.send(give_up(3), order("/status/500"), order("/status/307"))
    demand(statuses(client, 5)[3:] == [500, 307], f"the app got {results(client)}")
    demand(server.paths() == ["/status/504", "/held", "/status/500", "/status/307"], f"the server got {server.paths()}")


@case("services")
def a_call_waits_for_its_secret_and_its_server() -> None:
    cluster = Cluster()
    refusal = cluster.attempt("session", "create", "orders", "--app", orders.app())
    demand(refusal.status != 0 and "[services.orders]" in refusal.text, f"without the service: {refusal.text}")
    orders.name_service(cluster)
    _, client = cluster.serve("orders", orders.app())
    (cluster.directory / "secrets/orders-token").unlink()
    client.send(order("/first"))
    demand(wait(lambda: "orders-token" in cluster.attempt("status").text, 15), "`status` does not name the missing file")
    orders.write_secret(cluster, TOKEN)
    demand(wait(lambda: "refused" in cluster.attempt("status").text, 15), "`status` does not say that the server is down")
    server = Orders(cluster)
    demand(statuses(client, 1) == [201] and server.paths() == ["/first"], f"the app got {results(client)}")


@case("services", seconds=20)
def a_close_gives_a_last_turn_and_names_unknown_calls() -> None:
    cluster = Cluster()
    server, client = serve(cluster, limits='closing_time = "20s"')
    cluster.operate("session", "close", "orders", "--wait", "30s")
    demand(statuses(client, 1) == [201] and server.paths() == ["/last/20"], f"the app got {results(client)}")

    def close(name: str) -> tuple[bool, list[str]]:
        said = json.loads(cluster.attempt("session", "close", name, "--wait", "30s", "--json").output)
        return said["closed"], [call["state"] for call in said["calls"]]

    server.status = 504
    cluster.serve("unknown", orders.app())
    demand((said := close("unknown")) == (True, ["unknown"]), f"with an unknown call: {said}")

    # A call that was never sent exists nowhere else, so its session is kept.
    _, client = cluster.serve("held-up", orders.app())
    client.send(order("/first"))
    need(statuses(client, 1) == [UNKNOWN], f"the app got {results(client)}")
    demand((said := close("held-up")) == (False, ["unknown", "not_sent"]), f"with a call behind it: {said}")
    demand(server.paths() == ["/last/20", "/last/30", "/first"], f"the server got {server.paths()}")


@case("services", seconds=20, memory_gib=2)
def a_photograph_of_8_mib_fits_and_text_stays_text() -> None:
    server, client = serve(Cluster(), "headers.X-Tenant = '7'")
    size = (8 << 20) * 4 // 3 + 100
    client.send(order("/photo", method="PUT", size=size, note="${token}"))
    demand(statuses(client, 1) == [201], f"the app got {results(client)}")
    (method, _, headers, body), letters = server.stored[0], bytes(range(97, 120)) * size
    demand(body == b'"' + letters[1 : size - 1] + b'"', f"the server got {len(body)} other bytes")
    demand((method, headers["x-note"], headers["x-tenant"]) == ("PUT", "${token}", "7"), f"the server got {headers}")
    client.send(order("/a", size=(12 << 20) + 1), order("/../a"), order("@other/"), order("/a", note="b\r\nHost: c"))
    demand(statuses(client, 5)[1:] == [TOO_LARGE, *[INVALID] * 3] and len(server.stored) == 1, f"got {results(client)}")


@case("services", seconds=20)
def a_secret_is_in_no_file_and_no_output() -> None:
    cluster = Cluster(start=False)
    cluster.environment["STATITE_LOG"] = "trace"
    cluster.start(*cluster.hosts, "t0")
    server, client = serve(cluster)
    client.send(order("/echo"))
    answer = results(client, 1)[0]
    need(answer.status == 201 and "***" in answer.body and "***" in answer.headers, f"the server did not echo it: {answer}")
    server.token = "a-newer-token"
    client.send(order("/refused"))
    demand(statuses(client, 2)[1] == 401, f"the app got {results(client)}")
    orders.write_secret(cluster, server.token)
    client.send(order("/held"))
    demand(wait(lambda: server.paths() == ["/echo", "/held"], 15), "the new secret was not used")

    save = machine.new_directory("save")
    said = [cluster.attempt(*words).text for words in (["status"], ["session", "show", "orders"], ["cluster", "show", "--json"])]
    said += [cluster.operate("session", "save", "orders", "--out", save), str(results(client))]
    files = [path for top in (cluster.directory, save) for path in top.rglob("*") if path.is_file()]
    places = {str(path): path.read_bytes() for path in files if path.parent.name != "secrets"} | {"commands": str(said).encode()}
    need(any(b"***" in data for place, data in places.items() if "/data/" in place), "the logs' answers cannot be searched")
    forms = [form for token in (TOKEN, server.token) for form in (token.encode(), base64.b64encode(token.encode())[:-4])]
    found = [place for place, data in places.items() if any(form in data for form in forms)]
    demand(not found, f"the secret is in {found}")


@case("services")
def the_operator_names_the_trusted_certificate() -> None:
    cluster, directory = Cluster(), machine.new_directory("service")
    key, certificate = directory / "key.pem", directory / "certificate.pem"
    words = ["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", "/CN=orders"]
    words += ["-keyout", key, "-out", certificate]
    words += ["-addext", f"subjectAltName=IP:{cluster.ground_ip}", "-addext", "basicConstraints=critical,CA:FALSE"]
    subprocess.run(words, check=True, capture_output=True)
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(certificate, key)
    server = Orders(cluster, tls)
    orders.name_service(cluster, scheme="https")
    _, client = cluster.serve("orders", orders.app())
    client.send(order("/first"))
    demand(wait(lambda: "certificate" in cluster.attempt("status").text, 15), "`status` does not speak of the certificate")
    entry = f'[services.orders]\ncertificates = """{certificate.read_text()}"""'
    cluster.file.write_text(cluster.file.read_text().replace("[services.orders]", entry))
    cluster.operate("cluster", "apply")
    demand(statuses(client, 1) == [201] and server.paths() == ["/first"], f"the app got {results(client)}")


JAVASCRIPT = """
const first = await statite.call("orders", "/loading");
export async function input(client, path) {
  const result = await statite.call("orders", statite.text(path), { json: { part: "bolt" }, headers: { "X-Note": 7 } });
  if (result.outcome === "unknown") result.giveUp();
  statite.send(client, JSON.stringify([first.status, result.outcome, result.headers?.location, result.ok && result.json().path]));
}
export async function closing(withinMs) {
  statite.broadcast(JSON.stringify((await statite.call("orders", `/last/${withinMs}`, { method: "DELETE" })).status));
}
"""


@case("services", seconds=25, online=True)
def in_javascript() -> None:
    cluster, app = Cluster(), apps.javascript(has_named_service=True)
    (app / "src/main.js").write_text(JAVASCRIPT)
    orders.name_service(cluster, app_name="notes")
    server, (_, client) = Orders(cluster), cluster.serve("orders", app)
    client.send(b"/status/502", b"/second")
    wait(lambda: client.output_count >= 2, 30)
    cluster.operate("session", "close", "orders", "--wait", "30s")
    wait(lambda: client.output_count >= 3, 30)
    got = [json.loads(output) for output in client.outputs()]
    demand(got == [[201, "unknown", None, False], [201, "answered", "/api/elsewhere", "/api/second"], 201], f"it said {got}")
    sent = [(each.method, each.body, each.headers.get("x-note")) for each in server.stored]
    demand(sent == [("GET", b"", None), *[("POST", b'{"part":"bolt"}', "7")] * 2, ("DELETE", b"", None)], f"it sent {sent}")
    demand(server.paths()[-1] == "/last/30000", f"it called {server.paths()}")
