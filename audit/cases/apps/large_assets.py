"""Assets that do not fit a bundle are held once, follow their sessions, are repaired, go into saves and are collected."""

import json
import os
import random
import shutil
import struct

from harness import Cluster, apps, case, demand, disks, histories, machine, wait, wait_for
from harness.cluster import sky_of

# Set it to 2047 to try the limit.
MIB = int(os.environ.get("ASSET_MIB", "66"))
PARTS = -(-MIB // 4)

# It answers an offset with the 64 bytes that its asset has there. The data makes it a large module.
READER = f"""(module {apps.IMPORTS} {apps.ASSET_IMPORT} (memory 4) (data (i32.const 100) "model{"x" * (128 << 10)}")
 (func (export "statite_export")) (func (export "statite_import") (param i32))
 (func (export "statite_input") (param $client i32) (param i32)
  (drop (call $payload (i32.const 0) (i32.const 4)))
  (drop (call $read (i32.const 100) (i32.const 5) (i32.load (i32.const 0)) (i32.const 0) (i32.const 64)))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 64)))))"""


def reader(model, limits=""):
    app = apps.from_text(READER, 'assets = "assets"', limits)
    (app / "assets/model").write_bytes(model)
    return app


def must_read(client, model, when):
    for offset in (0, (4 << 20) - 32, len(model) - 64, random.randrange(len(model) - 64)):
        answer = client.answer_to(30 + MIB / 10, struct.pack("<I", offset))
        demand(answer == model[offset : offset + 64], f"{when}, the asset has {answer} at {offset}: {client}")


def files(cluster, host, kind="bundle"):
    return sorted((cluster.data(host) / "bases").glob(f"*.{kind}"))


def damage(path):
    with open(path, "r+b") as file:
        file.seek(path.stat().st_size // 2)
        file.write(b"rotten")


@case("assets", seconds=15, cores=1)
def are_shared_saved_and_collected():
    cluster, model = Cluster(keys=f'keep_unused_bundles = "{4 + MIB // 30}s"'), os.urandom(MIB << 20)
    first, client = cluster.serve("first", reader(model))
    must_read(client, model, "at first")
    memory = lambda: sum(machine.memory_mib(cluster.processes[host], "RssAnon") for host in cluster.hosts)
    before, other_app = memory(), reader(model, "memory_mib = 9")
    second, other = cluster.serve("second", other_app)
    must_read(other, model, "in another app")
    demand(memory() < before + MIB, f"another app with the same asset took {memory() - before} MiB")
    demand(len(files(cluster, 0)) == PARTS + 2, f"a host has {len(files(cluster, 0))} files for {PARTS} parts")

    changed = model[:-9] + b"retrained"
    cluster.operate("session", "upgrade", first, "--app", reader(changed))
    must_read(client, changed, "after an upgrade")
    save = machine.new_directory("save") / "first"
    cluster.operate("session", "close", first, "--save", save)
    cluster.operate("session", "close", second)
    left = lambda: [path for host in cluster.hosts for kind in ("bundle", "code") for path in files(cluster, host, kind)]
    demand(wait(lambda: not left(), 30 + MIB / 10), f"{len(left())} files were never deleted")

    cluster.operate("session", "restore", "again", "--from", save)
    [again] = [each["id"] for each in cluster.sessions() if each["name"] == "again"]
    must_read(cluster.client(again), changed, "after a restore")
    damage(next(save.glob("*.asset")))
    demand("damaged" in machine.attempt("replay", save).text, "a save with a damaged asset was replayed")


@case("assets", seconds=15, cores=1)
def are_repaired():
    cluster, model = Cluster(), os.urandom(MIB << 20)
    _, client = cluster.serve("s", reader(model))
    must_read(client, model, "at first")
    parts = lambda host: [path for path in files(cluster, host) if path.stat().st_size > 1 << 20]
    for host in cluster.hosts:
        parts(host)[0].unlink()
    demand(wait(lambda: all(len(parts(host)) == PARTS for host in cluster.hosts), 30), "a lost part was not written back")

    cluster.kill(*cluster.hosts)
    for host in cluster.hosts:
        damage(parts(host)[host])
    damage(files(cluster, 0, "code")[0])
    cluster.start(*cluster.hosts)
    must_read(client, model, "when every disk had a rotten part")
    compiled = lambda: [cluster.log(host).count("compiled an app") for host in cluster.hosts]
    demand(wait(lambda: compiled() == [2, 1, 1], 10), f"the hosts compiled the app {compiled()} times")


@case("assets", seconds=10, cores=1)
def go_ahead_of_their_session():
    # Only hosts 3 to 5 can serve after 50 s, and only 6 to 8 after 100 s.
    cluster = Cluster(9, sky_of([(-10, 50)] * 3 + [(35, 100)] * 3 + [(85, 100_000)] * 3))
    session, _ = cluster.serve("s", reader(os.urandom(9 << 20)))
    is_ready = lambda host: len(files(cluster, host)) == 4 and files(cluster, host, "code")
    demand(wait(lambda: any(map(is_ready, (6, 7, 8))), 25), "no later host has fetched and compiled the app")
    demand(not {6, 7, 8} & set(cluster.members(session)), "a later host is a member already")


@case("assets", seconds=5)
def are_copied_to_founders_that_missed_the_deployment():
    cluster, model = Cluster(), os.urandom(9 << 20)
    app = cluster.operate("deploy", reader(model)).split()[-1]
    wait_for(lambda: all(files(cluster, host, "code") for host in cluster.hosts), "every host to compile the app")
    for path in files(cluster, 0) + files(cluster, 1)[:2] + files(cluster, 2)[2:]:
        path.unlink()
    must_read(cluster.serve("s", app)[1], model, "on such founders")


def demand_room(cluster, *hosts):
    """Watches for longer than a host leaves between its checks for missing files."""
    least = lambda: min(shutil.disk_usage(cluster.data(host) / "bases").free >> 20 for host in hosts)
    demand(not wait(lambda: least() < 50, 7, 0.2), f"the assets left {least()} MiB of 100")
    demand(all(cluster.page(host, "health")[0] == 200 for host in hosts), "a host is unhealthy")


@case("H1960", seconds=15, cores=1)
def are_not_deployed_to_a_disk_that_they_would_fill():
    cluster = Cluster(start=False)
    for host in cluster.hosts:
        machine.mount(cluster.data(host) / "bases", 100)
    cluster.start(*cluster.hosts, "t0")
    deploy = cluster.attempt("deploy", reader(os.urandom(92 << 20)))
    demand_room(cluster, *cluster.hosts)
    demand(deploy.status != 0 and "cannot spare 92 MiB" in deploy.text, f"it said {deploy.text}")
    model = os.urandom(66 << 20)
    must_read(cluster.serve("fits", reader(model))[1], model, "on disks that have room for it")


@case("H1960", seconds=20, cores=1)
def are_not_fetched_to_a_disk_that_they_would_fill():
    cluster, model = Cluster(), os.urandom(92 << 20)
    _, client = cluster.serve("s", reader(model))
    cluster.kill(2)
    cluster.empty(2)
    machine.mount(cluster.data(2) / "bases", 100)
    cluster.start(2)
    wait_for(lambda: files(cluster, 2), "the emptied host to fetch the bundle")
    demand_room(cluster, 2)
    demand("cannot spare 92 MiB" in cluster.log(2), "the host does not say why it has no copy")
    must_read(client, model, "beside a host that has no room")


@case("H1961", seconds=20, cores=1)
def are_not_copied_for_what_a_recovery_leaves_out():
    old, real = (0, 1, 2), (3, 4, 5)
    cluster, model = Cluster(6), os.urandom(9 << 20)
    histories.drain(cluster, real)
    session, client = cluster.serve("s", reader(model))
    must_read(client, model, "at first")
    histories.back_up_and_move(cluster, session, real)
    must_read(client, model, "after the move")
    client.leave()
    cluster.kill(*cluster.hosts)
    disks.put_back(cluster, *old)
    cluster.start(*old)
    wait_for(lambda: "an operator" in (cluster.show(session).get("waits_for") or ""), "the old crew to stop", 0.3)
    cluster.operate("session", "resume", session, "--accept-loss")
    cluster.client(session, 1).must_be_served()
    cluster.start(*real)

    saves = lambda: [path for host in real for path in cluster.data(host).glob("bases/left-out/*/session.summary")]
    save = wait_for(saves, "the later crew to save its entries")[0].parent
    own = sum(stat.st_size for stat in map(os.stat, save.iterdir()) if stat.st_nlink == 1)
    demand(own < 4 << 20, f"the save takes {own >> 20} MiB more of the disk")

    cluster.kill(*cluster.hosts)
    for host in cluster.hosts:
        for path in files(cluster, host):
            path.unlink()
    replay = machine.attempt("replay", save)
    demand(replay.status == 0, f"the save did not outlast the app: {replay.text}")


@case("assets", seconds=1)
def over_the_limit_are_refused():
    app = reader(b"")
    os.truncate(app / "assets/model", (2 << 30) + 1)
    demand("limit of 2 GiB" in machine.attempt("check", app).text, "more than 2 GiB was not refused")


@case("T1816", seconds=10, cores=1)
def a_restart_compiles_nothing_but_anothers_code():
    cluster, model = Cluster(), os.urandom(5 << 20)
    _, client = cluster.serve("s", reader(model))
    wait_for(lambda: all(files(cluster, host, "code") for host in cluster.hosts), "every host to compile the app")
    must_read(client, model, "at first")
    wait_for(lambda: len({files(cluster, host, "code")[0].stat().st_size for host in cluster.hosts}) == 1, "whole files")
    cluster.kill(*cluster.hosts)
    files(cluster, 0, "code")[0].write_bytes(files(cluster, 1, "code")[0].read_bytes())
    cluster.start(*cluster.hosts)
    must_read(client, model, "after a restart")
    cluster.operate("deploy", reader(model), "--wait", "60s")
    compiled = [cluster.log(host).count("compiled an app") for host in cluster.hosts]
    demand(compiled == [2, 1, 1], f"the hosts compiled the app {compiled} times")


@case("assets", seconds=10, cores=1)
def a_deployment_waits_until_hosts_are_ready():
    cluster, app = Cluster(), reader(os.urandom(9 << 20))
    first = json.loads(cluster.operate("deploy", app, "--wait", "60s", "--json"))
    demand(first["ready"] and all(files(cluster, host, "code") for host in cluster.hosts), f"it said {first} too early")

    [code] = files(cluster, 1, "code")
    code.unlink()
    code.mkdir()
    cluster.restart(1)
    again = cluster.attempt("deploy", app, "--wait", "60s", "--site", "farm")
    demand(again.status == 1 and "host 1 refused: cannot store the app's code" in again.text, f"it said {again.text}")
