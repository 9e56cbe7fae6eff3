"""The procedures of docs/changing-a-cluster.md, and operators whose files have fallen behind."""

import os
import shutil

from . import machine
from .outcomes import need, wait_for

GIVE_UP = "--give-up-silent-hosts"


def other_operator(cluster, name):
    """The cluster file on another machine, which has the operator's files as they are now."""
    home = cluster.directory / name
    home.mkdir()
    for file in ("cluster.toml", "cluster.key", "operator.credential"):
        shutil.copy(cluster.directory / file, home)
    return home / "cluster.toml"


def edit(file, old, new):
    text = file.read_text()
    need(old in text, f"{file.name} does not have `{old}`")
    file.write_text(text.replace(old, new, 1))


def without_a_majority(cluster, *words, file=None):
    """A change that comes into force on the hosts that answer, and says that it is not confirmed."""
    done = cluster.attempt(*words, file=file)
    need(done.status == 1 and "not confirmed" in done.text and "on 0 hosts" not in done.text, done.text)


def apply_held_up(cluster, file, text, meanwhile):
    """`apply` reads the edited file again once it has asked the hosts, and a pipe in its place holds it up there."""
    draft, spare = file.with_name("draft"), file.with_name("spare")
    os.mkfifo(draft)
    held_up = cluster.operate_in_background("cluster", "apply", draft, file=file)
    with open(draft, "w") as pipe:
        os.mkfifo(spare)
        spare.replace(draft)
        pipe.write(text)
    with open(draft, "w") as pipe:
        spare.write_text(text)
        spare.replace(draft)
        meanwhile()
        pipe.write(text)
    return held_up.wait()


def versions(cluster, hosts=None):
    return [int(cluster.metric(host, "statite_configuration_version")) for host in hosts or cluster.hosts]


def wait_for_version(cluster, version, hosts=None):
    wait_for(lambda: set(versions(cluster, hosts)) == {version}, f"the hosts to take version {version}", every=0.1)


def add_cell(cluster):
    names = [f"{host}.1" for host in cluster.hosts]
    with open(cluster.file, "a") as file:
        for host, name in enumerate(names):
            ip, port = cluster.address(name)
            file.write(f'\n[[book.hosts]]\nhost = {host}\ncell = 1\nlive = "{ip}:{port}"\nbulk = "{ip}:{port + 1}"\n')
    cluster.operate("cluster", "apply")
    for name in names:
        machine.run("keys", "host", name, "--key", cluster.key, "--out", cluster.directory / f"host-{name}.credential")
        cluster.configure(name)
    cluster.start(*names)


def add_key(cluster):
    new_key = cluster.directory / "new.key"
    cluster.operate("cluster", "authority", "add", new_key)
    return new_key


def renew_all(cluster, key, running=None):
    machine.run("keys", "renew", "--key", key, *cluster.directory.glob("*.credential"))
    cluster.reload(*(running or cluster.hosts))
    for station in cluster.stations.processes:
        cluster.stations.reload(station)


def finish_replacing_key(cluster, new_key):
    renew_all(cluster, new_key)
    cluster.reload("t0")
    cluster.operate("cluster", "authority", "retire", "--key", new_key)
    new_key.replace(cluster.key)
    cluster.reload("t0")
