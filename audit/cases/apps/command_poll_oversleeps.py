"""A command that polls its standard output with a timeout is woken as soon as it can write."""

from harness import Cluster, apps, case, demand, wait

SOURCE = r"""#include <poll.h>
#include <stdio.h>
#include <unistd.h>
static char block[4096];
int main(void) {
    while (getchar() >= 0)
        for (int n = 0; n < 512; n++) {
            struct pollfd out = {1, POLLOUT};
            poll(&out, 1, TIMEOUT);
            write(1, block, sizeof block);
        }
}
"""


def write_two_mib(timeout_ms):
    cluster, app = Cluster(), apps.command(SOURCE.replace("TIMEOUT", str(timeout_ms)))
    (app / "statite.toml").write_text((app / "statite.toml").read_text().replace("output = true", "output = true\nclock = true"))
    _, client = cluster.serve("s", app)
    client.must_be_served(b"\n")
    demand(wait(lambda: client.output_count == 32, 30), f"it stands still after its first MiB: {client}")


@case("O118", cores=1)
def with_a_timeout_of_an_hour():
    write_two_mib(3_600_000)


@case("O118", cores=1)
def control():
    write_two_mib(-1)
