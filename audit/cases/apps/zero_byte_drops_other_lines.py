"""When a command fails on a line that had to wait, that line alone may be dropped."""

from harness import Cluster, apps, case, demand, wait_for

SOURCE = r"""#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(void) {
    char line[128];
    while (fgets(line, sizeof line, stdin) && strcmp(line, "quit\n")) {
        if (!strcmp(line, "sleep\n")) sleep(2);
        printf("did %c\n", line[0]);
        fflush(stdout);
    }
}
"""


def lines_survive(last):
    cluster, app = Cluster(), apps.command(SOURCE)
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    session, client = cluster.serve("s", app)
    client.must_be_served(b"sleep\n", b"a\n", b"quit\n", b"b\n", last)
    wait_for(lambda: cluster.state(session) == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "resume", session)
    client.must_be_served(b"z\n")
    wait_for(lambda: client.last_output.endswith(b"did z\n"), "the last answer")
    done = b"".join(client.outputs()).replace(b"did ", b"").split()
    demand(done == b"s a b c z".split(), f"it did only {done}: {client}, failed {sorted(client.failed)}")


@case("O60")
def a_later_input_has_a_zero_byte():
    lines_survive(b"c\0\n")


@case("O60")
def control():
    lines_survive(b"c\n")
