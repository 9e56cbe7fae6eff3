"""Rows of ../promise-list.md that no bug's case and no plan of the audit tries. Each is named by its row, as P40 is."""

import base64
import json
import os
import re
import signal
import socket
import struct
import subprocess
import time

from harness import Cluster, Service, Witness, apps, case, changes, demand, machine, mixed_cluster, need, wait, wait_for


def fill_log(cluster, session, client, inputs=60):
    for _ in range(inputs):
        client.must_be_answered(bytes(60_000))
    wait_for(lambda: all(each["base"] and each["base"]["index"] for each in cluster.members(session).values()), "stored bases")


def is_undisturbed(witness):
    return all(client.is_served(10) and not client.refusals() for client in witness.clients)


@case("P40")
def a_token_opens_only_its_session():
    cluster = Cluster()
    (one, _), (other, owner) = (cluster.serve(name, apps.notes()) for name in ("one", "other"))
    owner.must_be_answered(apps.note("a secret"))
    token = cluster.token(one, 1)
    text = re.search(r"[\w-]*$", token)[0]
    raw = base64.urlsafe_b64decode(text + "==")
    forged = raw.replace(one.encode(), other.encode()).replace(bytes.fromhex(one), bytes.fromhex(other))
    need(forged != raw, "the token does not name its session")
    thief = cluster.client(other, 1, token=token[: len(token) - len(text)] + base64.urlsafe_b64encode(forged).decode().rstrip("="))
    demand(not thief.answer_to(5, apps.read_note(1)), "an edited token was served")
    demand(apps.note_count(cluster.client(one, 1).must_be_answered(b"hello")) == 0, "a token reached another session")


@case("P50")
def files_are_private():
    cluster = Cluster(keys="protocol.least_log_mib = 1")
    session, client = cluster.serve("notes", apps.notes())
    fill_log(cluster, session, client)
    cluster.operate("session", "save", session, "--out", save := cluster.directory / "save")
    roots = [cluster.data(host) / each for host in cluster.hosts for each in ("log", "bases")] + [save]
    paths = [*roots, *(path for root in roots for path in root.rglob("*")), cluster.key, *cluster.directory.glob("*.credential")]
    demand(not (public := [path.name for path in paths if path.exists() and path.stat().st_mode & 0o77]), f"others can read {public}")


@case("P71", seconds=30)
def nothing_reads_the_hosts_logs():
    cluster = Cluster(start=False)
    for host in cluster.hosts:
        cluster.wrappers[host] = ["sh", "-c", 'mkfifo "$0"; exec "$@" 3<>"$0" >&3 2>&3', cluster.directory / f"pipe-{host}"]
    cluster.start(*cluster.hosts, "t0")
    for host in cluster.hosts:
        pipe = os.open(cluster.directory / f"pipe-{host}", os.O_WRONLY | os.O_NONBLOCK)
        for size in (1 << 20, *[1] * 4096):
            try:
                os.write(pipe, bytes(size))
            except BlockingIOError:
                break
    session, client = cluster.serve("notes", apps.notes())
    for _ in range(60):
        cluster.attempt("session", "move", session, "--wait", "5s")
    demand(client.is_served(10), f"the hosts wait for their logs: {client}")


@case("P73", seconds=30, cores=2)
def a_host_is_removed_and_added():
    cluster = mixed_cluster(4)
    witness = Witness(cluster)
    host, whole = witness.source, cluster.file.read_text()
    entries = ["[[book.hosts]]" + each for each in whole.split("[[book.hosts]]")[1:]]
    entry = next(each for each in entries if f"host = {host}\n" in each).partition("\n\n")[0]
    cluster.operate("host", "drain", host)
    changes.edit(cluster.file, entry, "")
    cluster.operate("cluster", "apply")
    cluster.restart(host, emptied=True), cluster.kill(host)
    demand(is_undisturbed(witness), "removing a host refused a client")
    cluster.file.write_text(f"{cluster.file.read_text()}\n{entry}\n")
    cluster.operate("cluster", "apply")
    (cluster.directory / f"etc-{host}/cluster.toml").write_text(cluster.file.read_text())
    cluster.start(host)
    cluster.attempt("session", "move", witness.session, "--to", host)
    demand(wait(lambda: witness.source == host, 30) and is_undisturbed(witness), "the added host is not used, or a client was refused")


@case("P79", cores=2)
def bad_files_at_sighup():
    cluster = mixed_cluster()
    witness = Witness(cluster)
    for host in cluster.hosts:
        (cluster.directory / f"etc-{host}/cluster.toml").write_text("[[[")
        (cluster.directory / f"host-{host}.credential").write_text("noise")
    lengths = [len(cluster.log(host)) for host in cluster.hosts]
    cluster.signal(signal.SIGHUP, *cluster.hosts)
    demand(wait(lambda: all("cluster.toml" in cluster.log(host)[at:] for host, at in enumerate(lengths)), 10), "nothing was logged")
    cluster.operate("session", "move", witness.session)
    demand(is_undisturbed(witness), "a bad file disturbed the session")


@case("P85", seconds=40, cores=2)
def rolling_restart():
    cluster = mixed_cluster(4)
    witness = Witness(cluster)
    for host in cluster.hosts * 2:
        cluster.signal(signal.SIGTERM, host)
        demand(cluster.processes[host].wait(120) == 0, f"host {host} did not stop cleanly")
        cluster.start(host)
        cluster.wait_until_whole(witness.session)
    demand(is_undisturbed(witness), f"a client was refused: {witness.clients[0]}")


@case("P87")
def foreign_origins_and_idle_connections():
    cluster = Cluster()
    session, _ = cluster.serve("notes", apps.notes())
    with socket.create_connection(address := cluster.address("t0")) as page:
        page.sendall(
            b"GET /v1/session HTTP/1.1\r\nHost: %s:%d\r\nOrigin: https://elsewhere.example\r\nUpgrade: websocket\r\nConnection: Upgrade\r\n"
            b"Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Version: 13\r\n\r\n" % (address[0].encode(), address[1])
        )
        demand(page.recv(12) == b"HTTP/1.1 403", "a foreign page was let in")
    idle = [socket.create_connection(address) for _ in range(900)]
    demand(cluster.client(session, 1).is_served(5), f"{len(idle)} idle connections kept a headset out")


@case("P102")
def limits_of_host_calls_and_paths():
    """An input's first byte names a call, and the rest is its path. The answer is what the call returned."""
    cluster = Cluster()
    service = Service(cluster)
    text = f"""(module {apps.IMPORTS} {apps.TIMER_IMPORTS}
     (import "statite_v1" "effect" (func $effect (param i32 i32 i32 i32) (result i64))) (memory 4)
     (func $is (param i32) (result i32) (i32.eq (i32.load8_u (i32.const 16)) (local.get 0)))
     (func (export "statite_input") (param $client i32) (param $length i32) (local $n i64) (local $result i64)
      (drop (call $payload (i32.const 16) (i32.const 65536)))
      (if (call $is (i32.const 0)) (then (local.set $result (i64.extend_i32_s (call $send (local.get $client) (i32.const 0) (i32.const 65537))))))
      (if (call $is (i32.const 1)) (then (local.set $result (i64.extend_i32_s (call $timer_set (i64.const -1) (i64.const 0))))))
      (if (call $is (i32.const 2)) (then (loop $next
       (local.set $n (i64.add (local.get $n) (i64.const 1)))
       (local.set $result (i64.extend_i32_s (call $timer_set (local.get $n) (i64.const 0x7000000000000000))))
       (br_if $next (i64.eqz (local.get $result))))
       (local.set $result (i64.mul (local.get $result) (local.get $n)))))
      (if (call $is (i32.const 3)) (then
       (local.set $result (call $effect (i32.const 17) (i32.sub (local.get $length) (i32.const 1)) (i32.const 0) (i32.const 0)))))
      (if (call $is (i32.const 4)) (then (drop (call $send (local.get $client) (i32.const 262143) (i32.const 2)))))
      (i64.store (i32.const 0) (local.get $result))
      (drop (call $send (local.get $client) (i32.const 0) (i32.const 8)))))"""
    _, client = cluster.serve("calls", apps.from_text(text, f'clock = true\ntimers = true\nservice = "{service.url}/granted"'))
    paths = [b"/../x", b"/a/%2e%2e/x", b"x", b"@elsewhere/", b"/a%2f..", b"/a\\..", b"/a b", b"/a\r\nHost: x", b"/.x", b"/" + b"a" * 1024]
    for payload, due in {b"\0": -1, b"\1": -3, b"\2": -2 * 1025, b"\3/fine": 1, **{b"\3" + path: -3 for path in paths}}.items():
        (result,) = struct.unpack("<q", client.must_be_answered(payload))
        demand(result == due, f"{payload[:20]} returned {result}, and not {due}")
    client.must_be_served(b"\4")
    demand(client.offered in client.failed, "an address outside memory did not fail its turn")


@case("P105")
def modules_and_manifests_that_are_refused():
    handler = '(func (export "statite_input") (param i32 i32) %s)'
    modules = [
        "(memory 1 1 shared)" + handler % "", "(memory i64 1)" + handler % "", "(memory 1) (memory 1)" + handler % "",
        '(import "a" "b" (memory 1))' + handler % "", "(memory 1) (global (mut externref) (ref.null extern))" + handler % "",
        "(memory 1) (table 1 funcref)" + handler % "(table.set 0 (i32.const 0) (ref.null func))",
        '(memory 1) (data "a")' + handler % "(data.drop 0)", "(memory 1) (func $f)" + handler % "(return_call $f)",
        apps.TIMER_IMPORTS + "(memory 1)" + handler % "",
    ]
    for module in modules:
        (app := apps.with_manifest()).joinpath("app.wat").write_text(f"(module {module})")
        subprocess.run(["wat2wasm", "--enable-all", app / "app.wat", "-o", app / "app.wasm"], check=True)
        demand(machine.attempt("check", app).status != 0, f"`check` accepts {module}")
    for limits, is_good in {"": True, "memory_mib = 0": False, "memory_mib = 4097": False, "memroy_mib = 1": False}.items():
        app = apps.from_text(f"(module (memory 1) {handler % ''})", limits=limits)
        demand((machine.attempt("check", app).status == 0) == is_good, f"`check` misjudges `{limits}`")


@case("P119", seconds=30)
def scrap_configuration_and_linked_bases():
    """It tries row 136 too."""
    cluster = Cluster(keys="protocol.least_log_mib = 1")
    session, client = cluster.serve("notes", apps.notes())
    fill_log(cluster, session, client)
    cluster.operate("cluster", "revoke", "client", session, 9)
    changes.wait_for_version(cluster, version := max(changes.versions(cluster)))
    cluster.freeze(0)
    os.link(next((cluster.data(0) / "bases").glob("*.base")), backup := cluster.directory / "backup")
    kept = backup.read_bytes()
    cluster.thaw(0)
    for number in range(1, 9):
        client.must_be_answered(apps.note("a note"))
        fill_log(cluster, session, client, 40)
        for path in cluster.directory.glob("data/[12]/**/*.scrap"):
            path.unlink(missing_ok=True)
    demand(backup.stat().st_nlink == 1 and backup.read_bytes() == kept, "a base that a backup had linked was overwritten or pooled")
    cluster.kill(*cluster.hosts)
    for directory in ("log", "bases"):
        (cluster.data(1) / directory / "configuration").write_bytes(b"noise")
    cluster.start(*cluster.hosts)
    demand(apps.note_count(client.answer_to(30, b"hello") or b"") == number, f"the session did not come back whole: {client}")
    demand(wait(lambda: changes.versions(cluster) == [version] * 3, 10), "a damaged configuration was not fetched again")


@case("P131", seconds=30)
def a_forced_close_and_a_restore_say_what_is_lost():
    """It tries row 132 too."""
    cluster = Cluster(4)
    service = Service(cluster)
    session, client = cluster.serve("probe", apps.probe(service.url))
    cluster.operate("session", "save", session, "--out", save := cluster.directory / "save")
    service.available = False
    client.must_be_served(b"a", b"b", b"E")
    said = cluster.attempt("session", "close", session, "--force").text
    demand("effect" in said, f"the close does not say what it discards: {said}")
    restored = json.loads(cluster.operate("session", "restore", "again", "--from", save, "--json"))
    lacking = restored["after_the_save"]
    demand((lacking["inputs"], lacking["effects"]) == (3, 1), f"the restore says that it lacks {lacking}")
    cluster.wait_until_whole(restored["id"])
    _, *others = cluster.members(restored["id"])
    cluster.freeze(*others)
    close = cluster.attempt("session", "close", restored["id"], "--force")
    demand(close.status == 1 and all(f"h{host}" in close.text for host in others), f"hosts {others} are not named: {close.text}")


@case("P137", seconds=30)
def retiring_a_key_too_soon():
    cluster = Cluster(4)
    _, client = cluster.serve("notes", apps.notes())
    retire = lambda: cluster.attempt("cluster", "authority", "retire", "--key", key)
    key = changes.add_key(cluster)
    demand(retire().status != 0, "the key was retired while hosts used it")
    changes.renew_all(cluster, key)
    demand(retire().status != 0, "the key was retired while a client used it")
    client.leave()
    cluster.kill("t0", 3)
    time.sleep(12)
    demand(retire().status != 0, "the key was retired while a host was silent")
    cluster.start(3)
    need(wait(lambda: retire().status == 0, 30, 1), "the key cannot be retired at all")
