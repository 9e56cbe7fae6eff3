"""A key or a token that an editor has saved with a byte-order mark is still that key or token."""

from harness import Cluster, case, demand, machine, wait_for

MARK = b"\xef\xbb\xbf"


def revoke(start):
    cluster = Cluster()
    wait_for(lambda: cluster.attempt("cluster", "apply").status == 0, "the hosts to answer")
    stolen = cluster.directory / "stolen.token"
    stolen.write_bytes(start + cluster.token("0" * 32).encode() + b"\r\n")
    done = cluster.attempt("cluster", "revoke", "credential", stolen)
    demand(done.status == 0, f"the token was not revoked: {done.text}")


def write_over_the_key(start):
    cluster = Cluster(start=False)
    other, text = cluster.directory / "other.key", start + Cluster(start=False).key.read_bytes()
    other.write_bytes(text)
    machine.attempt("keys", "operator", "--key", cluster.key, "--out", other)
    demand(other.read_bytes() == text, "a cluster's key was overwritten")


@case("O1581")
def token():
    revoke(MARK)


@case("O1581")
def key():
    write_over_the_key(MARK)


@case("O1581")
def control():
    revoke(b"")
    write_over_the_key(b"")
