"""A module that takes gigabytes to compile must not kill the hosts that it is offered to.

It has one function, with 10,000 locals that are live across 45,000 blocks. Winch compiles it at once, and Cranelift needs
locals times blocks. Hosts 0 to 2 use Winch and hosts 3 to 5 Cranelift, and each has 2 GiB. The session is founded on the
first three. When one of them is drained, the source invites the others in turn.
"""

from harness import Cluster, apps, case, demand, need, wait

# (block (br_if 0 (local.get 0)))
BLOCK = b"\x02\x40\x20\0\x0d\0\x0b"
LOCAL_GET, DROP, END, I32 = b"\x20", b"\x1a", b"\x0b", b"\x7f"


def module(locals_, blocks):
    uses = b"".join(LOCAL_GET + apps.leb128(local) + DROP for local in range(locals_))
    return apps.with_one_handler(b"\1" + apps.leb128(locals_) + I32 + BLOCK * blocks + uses + END)


def check(app):
    cluster = Cluster(6, engines=["winch"] * 3 + ["cranelift"] * 3, start=False)
    cluster.wrappers, cluster.may_crash = dict.fromkeys(cluster.hosts, ["prlimit", f"--data={2 << 30}"]), True
    cluster.start(*cluster.hosts, "t0")
    for host in (3, 4, 5):
        cluster.operate("host", "drain", host)
    create = cluster.attempt("session", "create", "heavy", "--app", app, "--json")
    if create.status and "cannot be moved" in create.text:
        return f"the module is refused: {create.text}"
    need(create.status == 0, create.text)
    cluster.client("heavy").must_be_served()
    dead = lambda: [host for host in cluster.hosts if not cluster.is_running(host)]
    need(not dead(), "a host died before any with Cranelift was invited")

    for host in (3, 4, 5):
        cluster.operate("host", "drain", host, "--undo")
    cluster.operate_in_background("host", "drain", 2)
    wait(lambda: len(dead()) >= 3, 60)
    demand(not dead(), f"compiling the module killed hosts {dead()}")


@case("H1", seconds=65, memory_gib=6)
def on_cranelift():
    return check(module(10_000, 45_000))
