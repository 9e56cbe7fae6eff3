"""A headset that follows the protocol must never be refused as `out_of_step`.

It sends 4,000 inputs a second. The way down from its terminal lags, and then the link fades. While it is away, the app
sends it 5 MB.
"""

import time

from harness import Cluster, apps, case, demand, say, wait, wait_for
from harness.headset import Headset, Radio


def ending_after_a_fade(cluster, radio, session, lag_s, lagging_for_s, output_bytes):
    expert, headset = cluster.client(session, 1), Headset(radio, cluster.token(session))
    headset.stream(4000, "t" * 80)
    wait_for(lambda: headset.acknowledged > 2000, "the headset to be served")
    radio.delay_down_s = lag_s
    time.sleep(lagging_for_s)
    radio.fade()
    headset.stream(0)
    time.sleep(0.5)
    expert.must_be_served(*[apps.broadcast(50, output_bytes)] * 10)
    time.sleep(2)

    radio.delay_down_s, radio.is_faded = 0, False
    wait(lambda: headset.ending or headset.acknowledged == headset.offered, 10)
    say(headset)
    headset.process.kill()
    expert.leave()
    return headset.ending


def check(lag_s, output_bytes, fades):
    cluster, app = Cluster(), apps.probe()
    radio, endings = Radio(cluster), []
    for fade in range(fades):
        session = cluster.create(f"turbine-{fade}", app)
        endings.append(ending_after_a_fade(cluster, radio, session, lag_s, 2 + 0.15 * fade, output_bytes))
    refused = endings.count("out_of_step")
    demand(not refused, f"an honest headset was refused for good as out_of_step after {refused} of {fades} fades")


@case("O15", seconds=45)
def behind_a_backlog():
    check(lag_s=0.8, output_bytes=10_000, fades=6)


@case("O15")
def control():
    """The app sends next to nothing meanwhile."""
    check(lag_s=0.8, output_bytes=0, fades=2)
