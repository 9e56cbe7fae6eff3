"""A line that failed its turn "is dropped" (docs/commands.md). A restore must not run it again."""

import time

from harness import Cluster, apps, case, demand, wait_for

PROGRAM = r"""#include <stdio.h>
#include <unistd.h>
int main(void) {
    char line[99];
    while (fgets(line, sizeof line, stdin))
        if (line[0] == 'n') usleep(100000); else if (line[0] == 'q') return 0; else puts("pong");
}"""


@case("O41")
def after_a_suspension():
    cluster, app = Cluster(), apps.command(PROGRAM)
    manifest, saved = app / "statite.toml", cluster.directory / "saved"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    _, client = cluster.serve("job", app)
    client.must_be_served(b"nap\nquit\n")
    wait_for(lambda: cluster.state("job") == "suspended", "the suspension", every=0.2)
    cluster.operate("session", "close", "job", "--save", saved)
    cluster.operate("session", "restore", "job", "--from", saved)
    answer = cluster.client("job").answer_to(20, b"ping\n")
    shown = cluster.show("job")
    demand(answer == b"pong\n", f"it is {shown['state']}: {shown['waits_for']}")
