"""A command's writes block, so its only client must not be dropped as `fell_behind` because its link is slow."""

from harness import Cluster, apps, case, demand, wait
from harness.headset import Headset, Radio

OUTPUTS = 16 * 40
SOURCE = r"""#include <stdio.h>
#include <unistd.h>
static char block[1 << 20];
int main(void) {
    char line[128];
    while (fgets(line, sizeof line, stdin)) for (int n = 0; n < 40; n++) write(1, block, sizeof block);
}
"""


@case("O104", seconds=25)
def on_twenty_megabits():
    cluster = Cluster()
    radio, session = Radio(cluster), cluster.create("s", apps.command(SOURCE))
    cluster.wait_until_whole(session)
    radio.bytes_a_second_down = 2.5e6
    headset = Headset(radio, cluster.token(session))
    headset.send("dump\n")
    wait(lambda: headset.outputs >= OUTPUTS or headset.ending, 180)
    demand(headset.outputs == OUTPUTS, f"it confirmed every output at once, and got too few of {OUTPUTS}: {headset}")
