"""What docs/api.md promises, checked with a client that is generated from the API's description."""

import json
from concurrent.futures import ThreadPoolExecutor

from harness import Cluster, api, apps, case, changes, demand, machine, wait_for
from harness.outcomes import SET_UP_S


def set_up(**settings):
    cluster = Cluster(**settings)
    app = json.loads(cluster.operate("deploy", apps.echo(), "--json"))["app"]
    server = api.Server(cluster)

    def request(name, key="key", **rest):
        return {"idempotency_key": key, "body": api.model("NewSession", **{"name": name, "site": "farm", "app": app, **rest})}

    return cluster, server, request


def expect(answer, *statuses, code=None):
    demand(answer.status_code in statuses, f"expected {statuses}, and got {answer.status_code}: {answer.content}")
    demand(code is None or answer.parsed.code == code, f"expected {code}, and got {answer.content}")
    return answer.parsed


def create(server, request):
    return expect(server.call("create_session", **request), 200, 201)


def listed(server):
    return [each.id for each in expect(server.call("list_sessions", site="farm"), 200).sessions]


def ask_for_token(server, session, client=0, **rest):
    return server.call("issue_token", id=session, body=api.model("NewToken", client=client, **rest))


def served_client(cluster, server, session, number, terminal="farm/1"):
    client = cluster.client(session, number, token=expect(ask_for_token(server, session, number), 201).token, terminal=terminal)
    demand(client.answer_to(SET_UP_S, b"hello") == b"hello", f"a token of the API does not work at {terminal}: {client}")
    return client


def close(server, session):
    wait_for(lambda: expect(server.call("close_session", id=session), 200, 202).state == "closed", "the close")


@case("api")
def a_request_gives_one_session_however_it_is_repeated():
    cluster, one, request = set_up()
    two = api.Server(cluster, 1)
    with ThreadPoolExecutor(6) as pool:
        ids = {each.id for each in pool.map(create, [one, two] * 3, [request("job")] * 6)}
    demand(listed(two) == list(ids) and len(ids) == 1, f"one request gave {ids}")
    (session,) = ids
    served_client(cluster, one, session, 0)
    served_client(cluster, two, session, 1, "t0")

    cluster.kill(one.name)
    one.start()
    demand(expect(one.call("create_session", **request("job")), 200).id == session, "a restart made another session")
    for other in (request("job", "another key"), request("job", args="other")):
        expect(one.call("create_session", **other), 409, code="name_taken")

    close(one, session)
    late = expect(two.call("create_session", **request("job")), 200)
    demand((late.id, late.state, listed(two)) == (session, "closed", []), f"a repeat after the close gave {late}")
    expect(ask_for_token(one, session), 409, code="session_closed")
    newer = create(two, request("job", "another key")).id
    close(two, session)
    demand(create(one, request("job")).id == session and listed(one) == [newer], "a late repeat reached the newer session")


@case("api", seconds=20)
def a_request_that_was_cut_short_is_completed_by_its_repeat():
    cluster, server, request = set_up()
    create(server, request("first"))

    def has_name():
        return any(b"cut-short" in file.read_bytes() for file in cluster.stations.data("farm/1").iterdir() if file.is_file())

    with ThreadPoolExecutor(1) as pool:
        attempt = pool.submit(server.once, "create_session", **request("cut-short"))
        wait_for(lambda: attempt.done() or has_name(), "a station to record the name", every=0)
        cluster.kill(server.name)
    server.start()
    session = create(server, request("cut-short")).id
    demand(len(listed(server)) == 2, f"two requests left {listed(server)}")
    served_client(cluster, server, session, 0)


@case("api", seconds=25)
def a_founder_fetches_the_app_and_a_close_loses_nothing():
    cluster, server, request = set_up()
    cluster.restart(0, emptied=True)
    session = create(server, request("job")).id
    client = served_client(cluster, server, session, 0)
    cluster.wait_until_whole(session)
    cluster.operate("session", "save", session, "--out", cluster.directory / "save")
    client.must_be_served(b"after the save")
    wait_for(lambda: expect(server.call("close_session", id=session), 202).state == "unsaved", "the close to stop")

    cluster.kill(*cluster.hosts)
    for operation, arguments in (("list_sessions", {}), ("show_session", {"id": session})):
        expect(server.once(operation, **arguments), 503, code="unavailable")


@case("api")
def bad_requests_are_refused():
    cluster, server, request = set_up()
    for bad, status, code in (
        (request(""), 400, "bad_request"),
        (request("0" * 32), 400, "bad_request"),
        (request("é" * 513), 400, "bad_request"),
        (request("job", "k" * 256), 400, "bad_request"),
        (request("job", args="a" * 65537), 400, "bad_request"),
        (request("job", app="."), 400, "bad_request"),
        (request("job", app="0" * 64), 422, "unusable_app"),
        (request("job", site="moon"), 422, "unknown_site"),
    ):
        expect(server.call("create_session", **bad), status, code=code)
    expect(server.call("create_session", **request("job", args="a" * (1 << 19))), 413)
    expect(server.call("create_session", client=server.client_with("x" * 64), **request("job")), 401, code="unauthorized")
    demand(not listed(server), "a bad request created a session")

    session = create(server, request("job")).id
    expect(server.call("close_session", id="job"), 400)
    expect(server.call("close_session", id="0" * 32), 404)
    expect(ask_for_token(server, "0" * 32), 404)
    for fields in ({"client": -1}, {"expires_in_s": 0}, {"expires_in_s": 31 * 86400}):
        problem = expect(ask_for_token(server, session, **fields), 400)
        demand(all(field in problem.message for field in fields), f"the field is not named: {problem.message}")
    http = server.client.get_httpx_client()
    for method, path, body, status in (
        ("POST", "/v1/sessions", json.dumps(request("no key")["body"].to_dict()), 400),
        ("POST", f"/v1/sessions/{session}/tokens", '{"client": 0, "expires": 5}', 400),
        ("POST", f"/v1/sessions/{session}/tokens", "{", 400),
        ("DELETE", f"/v1/sessions/{session}?force=true", None, 400),
        ("DELETE", "/v1/sessions", None, 405),
        ("GET", "/v1/hosts", None, 404),
        ("GET", "/v1/openapi.json", None, 200),
    ):
        answer = http.request(method, path, content=body)
        demand(answer.status_code == status and answer.json(), f"{method} {path} gave {answer.status_code}: {answer.text}")
    del http.headers["Authorization"]
    expect(server.call("close_session", id=session), 401)

    refusal = machine.attempt("api", cluster.directory / "operator.credential", "--cluster", cluster.file)
    demand(refusal.status == 2 and "an operator" in refusal.text, f"a server took an operator's credential: {refusal.text}")


@case("api", seconds=20)
def its_credential_outlasts_the_clusters_key_and_can_be_revoked():
    cluster, server, request = set_up()
    session, first = create(server, request("job")).id, cluster.directory / "first"
    first.write_text(server.credential.read_text())
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key, [server.name])
    changes.finish_replacing_key(cluster, new_key)
    old_client, server.client = server.client, server.client_with("n" * 32)
    server.secrets.write_text("n" * 32)
    cluster.reload(server.name)
    expect(server.call("list_sessions", client=old_client), 401)
    demand(create(server, request("job")).id == session, "a repeat under the new key made another session")
    client = served_client(cluster, server, session, 0)

    cluster.operate("cluster", "revoke", "credential", first)
    client.stream(10, b"more")
    wait_for(lambda: client.ending or not client.served, "the revoked credential's token to be refused")
    demand(not client.is_served(1, b"late"), "a token outlived the revocation of its issuer")
    answer = server.once("issue_token", id=session, body=api.model("NewToken", client=1))
    expect(answer, 503, code="unavailable")


@case("api")
def parked_sessions_are_given_tokens_and_closed():
    cluster, server, request = set_up(tables='[protocol]\npark_after = "1s"')
    sessions = [create(server, request(name, args="a" * 65536)).id for name in ("one", "two", "three")]
    for session in sessions:
        wait_for(lambda it=session: expect(server.call("show_session", id=it), 200).state == "parked", "a session to park")
    close(server, sessions[0])
    served_client(cluster, server, sessions[1], 0)
    wait_for(lambda: cluster.attempt("session", "close", "--all", "--save", cluster.directory / "last").status == 0, "the close")
    demand(not listed(server), "a parked session was left open")


@case("O554")
def a_closed_session_stays_closed_while_its_hosts_restart():
    cluster, server, request = set_up(hosts=5)
    session = create(server, request("job")).id
    served_client(cluster, server, session, 0).leave()
    members = cluster.members(session)
    absent = sorted(members, key=lambda host: members[host]["role"] != "source")[:2]
    close(server, session)
    cluster.kill(*cluster.hosts)
    cluster.start(*(host for host in cluster.hosts if host not in absent))
    answer = server.once("list_sessions")
    demand(answer.status_code == 503 or not answer.parsed.sessions, f"a closed session is listed: {answer.content}")
    shown = expect(server.call("show_session", id=session), 200)
    demand(shown.state == "closed", f"a closed session is shown as {shown.state}")
    expect(ask_for_token(server, session), 409, code="session_closed")
