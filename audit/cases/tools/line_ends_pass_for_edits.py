"""A cluster file that has been saved with CRLF, or without its last line end, says the same as before."""

import re
import shutil
import signal

from harness import Cluster, case, changes, demand, wait_for

AS_WRITTEN, WITH_CRLF, TRIMMED = bytes, lambda text: text.replace(b"\n", b"\r\n"), bytes.rstrip


def add_a_key(save):
    cluster = Cluster()
    cluster.file.write_bytes(save(cluster.file.read_bytes()))
    # The refusal advises this.
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "`apply` to succeed")
    done = cluster.attempt("cluster", "authority", "add", cluster.directory / "new.key")
    demand(done.status == 0, f"just after `apply`, `authority add` was refused: {done.text}")


def reload_a_terminal(save):
    cluster = Cluster(start=False)
    cluster.terminal_file = cluster.directory / "terminal.toml"
    shutil.copy(cluster.file, cluster.terminal_file)
    cluster.start(*cluster.hosts, "t0")
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    new_key = changes.add_key(cluster)
    changes.renew_all(cluster, new_key)
    cluster.operate("cluster", "authority", "retire", "--force", "--key", new_key)
    cluster.terminal_file.write_bytes(save(cluster.file.read_bytes()))
    cluster.signal(signal.SIGHUP, "t0")
    said = wait_for(lambda: re.search(".*reload.*", cluster.log("t0")), "the terminal to read its file")[0]
    demand("reloaded the cluster file version=1" not in said, f"the terminal has ignored the retirement, and says: {said}")


@case("O1580")
def operator_with_crlf():
    add_a_key(WITH_CRLF)


@case("O1580")
def terminal_with_crlf():
    reload_a_terminal(WITH_CRLF)


@case("O1580")
def terminal_without_a_last_line_end():
    reload_a_terminal(TRIMMED)


@case("O1580")
def control():
    add_a_key(AS_WRITTEN)
    reload_a_terminal(AS_WRITTEN)
