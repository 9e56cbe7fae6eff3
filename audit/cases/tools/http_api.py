"""What docs/api.md promises, checked with a client that is generated from the API's description."""

import json
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from harness import Cluster, api, apps, case, changes, demand, machine, wait, wait_for
from harness.api import expect, request


def set_up(**settings: Any) -> tuple[Cluster, api.Server]:
    cluster = Cluster(**settings)
    api.offer(cluster, "echo", apps.echo())
    return cluster, api.Server(cluster)


@case("api")
def a_request_gives_one_session_however_it_is_repeated() -> None:
    cluster, one = set_up()
    two = api.Server(cluster, 1)
    with ThreadPoolExecutor(6) as pool:
        ids = set(pool.map(lambda server: server.create("job"), [one, two] * 3))
    demand(two.listed() == list(ids) and len(ids) == 1, f"one request gave {ids}")
    (session,) = ids
    one.served_client(session, 0)
    two.served_client(session, 1, "t0")

    cluster.kill(one.name)
    one.start()
    demand(expect(one.call("create_session", **request("job")), 200).id == session, "a restart made another session")
    for other in (request("job", "another key"), request("job", args="other")):
        expect(one.call("create_session", **other), 409, code="name_taken")
    demand(cluster.attempt("session", "create", "job", "--app", apps.echo()).status == 2, "the command took the name")

    one.close(session)
    for station in cluster.stations.names:
        cluster.stations.restart(station, emptied=True)
        wait_for(lambda: set(cluster.stations.states().values()) == {"up"}, "the station to copy the other", every=0.2)
    late = expect(two.call("create_session", **request("job")), 200)
    demand((late.id, late.state, two.listed()) == (session, "closed", []), f"a repeat after the close gave {late}")
    expect(one.ask_for_token(session), 409, code="session_closed")
    expect(two.call("create_session", **request("job", "another key")), 409, code="name_taken")
    newer = two.create("job", "a third key")
    two.close(session)
    demand(one.create("job") == session and one.listed() == [newer], "a late repeat reached the newer session")


@case("api", seconds=20)
def a_request_that_was_cut_short_is_completed_by_its_repeat() -> None:
    cluster, server = set_up()
    server.create("first")

    def has_name() -> bool:
        return any(b"cut-short" in file.read_bytes() for file in cluster.stations.data("farm/1").glob("*.records"))

    with ThreadPoolExecutor(1) as pool:
        attempt = pool.submit(server.once, "create_session", **request("cut-short"))
        wait_for(lambda: attempt.done() or has_name(), "a station to record the name", every=0)
        cluster.kill(server.name)
    server.start()
    session = server.create("cut-short")
    demand(len(server.listed()) == 2, f"two requests left {server.listed()}")
    server.served_client(session, 0)


@case("api", seconds=20)
def an_app_is_given_by_name() -> None:
    cluster, server = set_up()
    first = server.create("first")
    second_version = api.offer(cluster, "echo", apps.probe())
    listed = expect(server.call("list_apps"), 200).apps
    demand([(it.name, it.version) for it in listed] == [("echo", second_version)], f"the apps are {listed}")
    demand(server.create("first") == first, "a repeat after a change of the app made another session")
    cluster.restart(0, emptied=True)
    second = expect(server.call("create_session", **request("second")), 200, 201)
    demand(second.app == second_version, f"the session runs {second.app}")
    cluster.wait_until_whole(second.id)
    expect(server.call("create_session", **request("third", app=second_version)), 422, code="unusable_app")

    cluster.kill(*cluster.hosts)
    expect(server.once("list_sessions"), 503, code="unavailable")
    expect(server.once("show_session", id=first), 503, code="unavailable")


@case("api", seconds=20)
def an_unused_app_is_kept_while_it_is_listed() -> None:
    cluster, server = set_up(keys='keep_unused_bundles = "5s"')
    cluster.operate("deploy", apps.probe())
    wait_for(lambda: all("deleted a bundle" in cluster.log(host) for host in cluster.hosts), "the unlisted app to go")
    server.served_client(server.create("job"), 0)


@case("api", seconds=30)
def a_revoked_headset_is_cut_off_and_stays_out() -> None:
    cluster, server = set_up()
    session = server.create("job")
    kept, lost, away = (server.served_client(session, number) for number in range(3))
    spare_tokens = [expect(server.ask_for_token(session, number), 201).token for number in (1, 7)]
    away.leave()

    def states() -> dict[int, str]:
        return {it.client: it.state for it in expect(server.call("list_clients", id=session), 200).clients}

    demand(wait(lambda: states() == {0: "connected", 1: "connected", 2: "away"}, 10, 0.2), f"the clients are {states()}")
    lost.stream(50)
    for number in (1, 1, 7):
        expect(server.call("revoke_client", id=session, client_path=number), 200)
    saved = expect(server.call("list_clients", id=session), 200).clients[1].saved_through
    demand(wait(lambda: "barred" in lost.refusals(), 5), f"the headset was not cut off: {lost}")
    expect(server.ask_for_token(session, 1), 409, code="client_revoked")

    def stays_out(after: str) -> None:
        kept.must_be_served(after.encode())
        for token, terminal in zip(spare_tokens, ("farm/2", "t0"), strict=True):
            thief = cluster.client(session, 1, token=token, terminal=terminal)
            thief.send(b"let me in")
            demand(wait(lambda it=thief: "barred" in it.refusals(), 10) and not thief.served, f"after {after}: {thief}")
        clients = expect(server.call("list_clients", id=session), 200).clients
        revoked = [(it.client, it.saved_through) for it in clients if it.state == "revoked"]
        demand(revoked == [(1, saved), (7, 0)], f"after {after}, the revoked clients are {revoked}")

    cluster.wait_until_whole(session)
    cluster.operate("session", "move", session)
    stays_out("a handover")
    cluster.restart(*cluster.hosts)
    for station in cluster.stations.names:
        cluster.stations.restart(station)
    stays_out("a restart of everything")
    server.served_client(session, 3)


@case("api")
def bad_requests_are_refused_and_text_stays_text() -> None:
    cluster, server = set_up()
    for bad, status, code in (
        (request(""), 400, "bad_request"),
        (request("0" * 32), 400, "bad_request"),
        (request("é" * 513), 400, "bad_request"),
        (request("job", "k" * 256), 400, "bad_request"),
        (request("job", args="a" * 65537), 400, "bad_request"),
        (request("job", app=str(apps.echo())), 422, "unusable_app"),
        (request("job", site="moon"), 422, "unknown_site"),
    ):
        expect(server.call("create_session", **bad), status, code=code)
    expect(server.call("create_session", **request("job", args="a" * (1 << 19))), 413)
    demand(not server.listed(), "a bad request created a session")

    name = '<b>"../é\r\nX: y\x1b[0m'
    session = server.create(name, args="\0" * 65536)
    demand(expect(server.call("show_session", id=session), 200).name == name, "the name has changed")
    expect(server.call("create_session", **request(name, "another key")), 409)
    demand("\x1b" not in (log := cluster.log(server.name)) and "\nX: y" not in log, f"the log has a caller's text: {log}")
    expect(server.call("close_session", id="job"), 400)
    expect(server.call("revoke_client", id=session, client_path=-1), 400)
    for operation in ("show_session", "close_session", "list_clients"):
        expect(server.call(operation, id="0" * 32), 404)
    expect(server.ask_for_token("0" * 32), 404)
    for fields in ({"client": -1}, {"expires_in_s": 0}, {"expires_in_s": 31 * 86400}):
        problem = expect(server.ask_for_token(session, **fields), 400)
        demand(all(field in problem.message for field in fields), f"the field is not named: {problem.message}")
    http = server.client.get_httpx_client()
    for method, path, body, status in (
        ("POST", "/v1/sessions", json.dumps({"name": "no key", "site": "farm", "app": "echo"}), 400),
        ("POST", f"/v1/sessions/{session}/tokens", '{"client": 0, "expires": 5}', 400),
        ("POST", f"/v1/sessions/{session}/tokens", "{", 400),
        ("DELETE", f"/v1/sessions/{session}?force=true", None, 400),
        ("DELETE", "/v1/sessions", None, 405),
        ("GET", "/v1/hosts", None, 404),
        ("GET", "/v1/openapi.json", None, 200),
    ):
        answer = http.request(method, path, content=body)
        demand(answer.status_code == status and answer.json(), f"{method} {path} gave {answer.status_code}: {answer.text}")
    http.headers["Authorization"] = "Bearer " + "x" * 64
    expect(server.call("close_session", id=session), 401, code="unauthorized")
    del http.headers["Authorization"]
    expect(server.call("close_session", id=session), 401, code="unauthorized")
    demand(cluster.state(session) == "serving", f"the session is {cluster.state(session)}")

    refusal = machine.attempt("api", cluster.directory / "operator.credential", "--cluster", cluster.file)
    demand(refusal.status == 2 and "an operator" in refusal.text, f"a server took an operator's credential: {refusal.text}")
    refusal = machine.attempt("api", server.credential, "--cluster", cluster.file, "--listen", "0.0.0.0:0")
    demand(refusal.status == 2 and "unencrypted" in refusal.text, f"a server listened beyond loopback: {refusal.text}")


@case("api", seconds=20)
def its_credential_outlasts_the_clusters_key_and_can_be_revoked() -> None:
    cluster, server = set_up()
    session, first = server.create("job"), cluster.directory / "first"
    first.write_text(server.credential.read_text())
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key, [server.name])
    changes.finish_replacing_key(cluster, new_key)
    server.secrets.write_text("n" * 32)
    cluster.reload(server.name)
    expect(server.call("list_sessions"), 401)
    server.client = server.client_with("n" * 32)
    demand(server.create("job") == session, "a repeat under the new key made another session")
    client = server.served_client(session, 0)

    cluster.operate("cluster", "revoke", "credential", first)
    client.stream(10, b"more")
    wait_for(lambda: client.ending or not client.served, "the revoked credential's token to be refused")
    demand(not client.is_served(1, b"late"), "a token outlived the revocation of its issuer")
    expect(server.once("issue_token", id=session, body=api.model("NewToken", client=1)), 503, code="unavailable")


@case("O554")
def a_closed_session_stays_closed_while_its_hosts_restart() -> None:
    cluster, server = set_up(hosts=5)
    session = server.create("job")
    server.served_client(session, 0).leave()
    members = cluster.members(session)
    absent = sorted(members, key=lambda host: members[host]["role"] != "source")[:2]
    server.close(session)
    cluster.kill(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host not in absent))
    answer = server.once("list_sessions")
    demand(answer.status_code == 503 or not answer.parsed.sessions, f"a closed session is listed: {answer.content}")
    shown = expect(server.call("show_session", id=session), 200)
    demand(shown.state == "closed", f"a closed session is shown as {shown.state}")
    expect(server.ask_for_token(session), 409, code="session_closed")
