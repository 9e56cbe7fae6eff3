"""A close says that a headset's unconfirmed outputs are kept in case it returns. The station that it had used is then
restarted, and it returns by the other, after the time for which any closed session stays."""

import time

from harness import case, demand, need, wait
from proxys_pongs_end_a_close_early import OUTPUTS, close_during_a_download


def return_after(restarted):
    cluster, client, closing = close_during_a_download(answers_pings=True, confirms=False, answers_close=True)
    need(closing.wait() == 0 and "They are kept" in cluster.log("operator"), f"the close said {cluster.log('operator')}")
    client.leave()
    cluster.stations.kill(restarted)
    cluster.stations.start(restarted)
    time.sleep(20)
    client.terminal, client.confirm_at = cluster.address("farm/2"), 0
    client.come_back()
    wait(lambda: client.ending, 60)
    demand((len(client.outputs()), client.ending) == (OUTPUTS + 2, "closed"), f"the outputs were not kept: {client}")


@case("O1984", seconds=30)
def the_headsets_own():
    return_after("farm/1")


@case("O1984", seconds=30)
def control():
    return_after("farm/2")
