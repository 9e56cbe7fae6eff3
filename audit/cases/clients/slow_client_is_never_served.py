"""A client whose link is slower than its app's output is either served or refused."""

import time

from harness import Cluster, apps, case, demand, wait_for
from harness.headset import Headset, Radio, in_background

# It prints as fast as it can from the first line until the second.
SOURCE = r"""#include <poll.h>
#include <stdio.h>
#include <unistd.h>
static char block[64000];
int main(void) {
    for (char line[99];;) {
        read(0, line, sizeof line);
        while (!poll(&(struct pollfd){0, POLLIN}, 1, 0)) write(1, block, sizeof block);
        read(0, line, sizeof line);
    }
}
"""


def stall_in_turn(cluster, hosts):
    while True:
        for host in hosts:
            cluster.freeze(host)
            time.sleep(0.15)
            cluster.thaw(host)
            time.sleep(0.1)


def stop_the_output(followers_stall):
    cluster, app = Cluster(), apps.command(SOURCE)
    manifest = app / "statite.toml"
    manifest.write_text(manifest.read_text().replace("output = true", "output = true\nclock = true"))
    radio, session = Radio(cluster), cluster.create("s", app)
    cluster.wait_until_whole(session)
    radio.bytes_a_second_down = 2.5e6
    headset = Headset(radio, cluster.token(session))
    if followers_stall:
        in_background(stall_in_turn, cluster, set(cluster.hosts) - {cluster.show(session)["source"]})
    headset.send("start\n")
    wait_for(lambda: headset.outputs >= 50, "the link to fall behind")
    headset.send("stop\n")
    # That is 32 MB, twice what the session holds for it.
    for outputs in range(150, 551, 100):
        is_over = lambda: headset.acknowledged == 2 or headset.ending
        wait_for(lambda: is_over() or headset.outputs >= outputs, "more outputs")
    demand(is_over(), f"its input was neither served nor refused: {headset}")


@case("O121", seconds=20)
def on_twenty_megabits():
    stop_the_output(followers_stall=False)


@case("O121", seconds=20)
def beside_followers_that_keep_stalling():
    """The source runs a turn to read the clock whenever one has caught up again."""
    stop_the_output(followers_stall=True)
