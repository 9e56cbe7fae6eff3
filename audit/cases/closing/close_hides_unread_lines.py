"""A command's client is not told `closed` while the program has yet to read lines that were acknowledged."""

from harness import Cluster, apps, case, demand, wait_for

SOURCE = r"""#include <stdio.h>
#include <unistd.h>
int main(void) {
    char line[99];
    while (fgets(line, sizeof line, stdin)) usleep(200000), printf("stored %s", line);
}
"""


def close(once_it_has):
    cluster, app = Cluster(), apps.command(SOURCE)
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    session, client = cluster.serve("s", app)
    client.must_be_served(*[b"%d\n" % number for number in range(20)])
    wait_for(lambda: client.output_count >= once_it_has, "the answers")
    closed = cluster.attempt("session", "close", session)
    wait_for(lambda: client.ending, "the client to be told")
    demand(client.ending == ("closed" if client.output_count == 20 else "discarded"), f"it was told wrongly: {client}")
    demand((closed.status == 0) == (client.output_count == 20), f"the close said of {client}: {closed.text}")


@case("O103")
def while_lines_wait():
    close(once_it_has=0)


@case("O103")
def control():
    close(once_it_has=20)
