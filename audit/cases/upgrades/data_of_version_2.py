"""Data of version 2 is still read. What is written after it says that it is newer, so that the build before refuses it.

files/version-2.tar.xz was written by commit 0a8102b. It has three hosts' directories without their marks, and a save.
Their session has ten notes in its base, and ten in its log.
"""

import json
import shutil

from harness import Cluster, apps, case, demand, machine, wait_for


def unpacked():
    directory = machine.new_directory("earlier")
    shutil.unpack_archive(machine.FILES / "version-2.tar.xz", directory)
    return directory


def check_notes(cluster, session):
    client = cluster.client(session, 2)
    read = [apps.note_text(client.must_be_answered(apps.read_note(number))) for number in range(1, 21)]
    demand(read == [f"note {number}" for number in range(1, 21)], f"the notes are {read}")


def newest_version(files, magic, at):
    starts = [file.read_bytes()[at : at + 12] for file in files]
    return max(int.from_bytes(start[8:], "little") for start in starts if start.startswith(magic))


@case("R74")
def on_hosts():
    cluster, earlier = Cluster(start=False), unpacked()
    for host in cluster.hosts:
        shutil.copytree(earlier / str(host), cluster.data(host), dirs_exist_ok=True)
    cluster.start(*cluster.hosts, *cluster.terminals)
    # Its clients have gone, and the directories count as new.
    wait_for(lambda: cluster.attempt("session", "resume", "notes", "--accept-loss").status == 0, "the resumption")
    wait_for(lambda: cluster.state("notes") == "serving", "service")
    check_notes(cluster, "notes")
    cluster.kill(*cluster.hosts)
    versions = [newest_version(cluster.data(host).glob("log/*.log"), b"STATLOG\n", 0) for host in cluster.hosts]
    demand(max(versions) > 2, "the build before would take these logs for its own")


@case("R74")
def in_a_save():
    cluster = Cluster()
    restore = ["session", "restore", "notes", "--from", unpacked() / "save", "--json", "--original-will-never-run"]
    check_notes(cluster, json.loads(cluster.operate(*restore))["id"])
    save = cluster.directory / "save"
    cluster.operate("session", "save", "notes", "--out", save)
    versions = newest_version([save / "state.base"], b"STATBASE", 0), newest_version([save / "session.summary"], b"STATSAVE", 32)
    demand(min(versions) > 2, "the build before would take this save for its own")
