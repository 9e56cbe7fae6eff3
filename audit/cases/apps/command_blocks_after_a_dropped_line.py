"""A command that reads only what a poll has promised never blocks in that read, even if the line fails and is dropped."""

from harness import Cluster, apps, case, demand, wait, wait_for

SOURCE = r"""#include <poll.h>
#include <unistd.h>
int main(void) {
    for (char line[100];;) {
        struct pollfd input = {0, POLLIN};
        if (poll(&input, 1, TIMEOUT) == 0) usleep(1000 * (50 - TIMEOUT)), write(1, "tick\n", 5);
        else if (read(0, line, sizeof line) > 0 && line[0] == 'q') return 0;
        else write(1, "noted\n", 6), usleep(50000);
    }
}"""


def drop_a_line(timeout, lines):
    cluster, app = Cluster(), apps.command(SOURCE.replace("TIMEOUT", str(timeout)))
    (app / "statite.toml").write_text((app / "statite.toml").read_text().replace("[limits]", "clock = true\n[limits]"))
    session, client = cluster.serve("job", app)
    count = lambda word: b"".join(client.outputs()).count(word)
    client.must_be_served(lines)
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "resume", session)
    ticks = count(b"tick")
    demand(wait(lambda: count(b"tick") > ticks + 10, 15), "the program has stopped ticking")
    demand(count(b"noted") == 2, f"it has noted {count(b'noted')} of 2 lines")


@case("O1004")
def with_a_timeout():
    drop_a_line(50, b"oil\nbolts\nquit\n")


@case("O1004")
def between_sleeps():
    drop_a_line(0, b"oil\nbolts\nquit\n")


@case("O1004")
def control():
    """Another line follows, for the read to return."""
    drop_a_line(50, b"oil\nquit\nbolts\n")
