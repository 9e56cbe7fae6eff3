"""A headset misses its last acknowledgements, and returns after `close --save`. `closed` must not come with too low a count."""

import json

from harness import Cluster, apps, case, demand, need, wait_for
from harness.clients import Client
from harness.headset import Radio

# It passes each input on to client 1, and sends its author nothing.
RELAY = f"""(module {apps.IMPORTS} (memory 1)
 (func (export "statite_input") (param i32 i32)
  (drop (call $send (i32.const 1) (i32.const 0) (call $payload (i32.const 0) (i32.const 64))))))"""


def close(loses_acknowledgements):
    cluster = Cluster()
    radio, saved = Radio(cluster), cluster.directory / "saved"
    session = cluster.create("job", apps.from_text(RELAY))
    headset, watcher = Client(0, cluster.token(session), radio.address), cluster.client(session, 1)
    wait_for(lambda: watcher.served, "the watcher to join")
    cluster.wait_until_whole(session)
    headset.must_be_served(b"first")
    radio.delay_down_s = 30 * loses_acknowledgements
    headset.send(*[b"reading"] * 10)
    wait_for(lambda: watcher.output_count == 11 and (loses_acknowledgements or headset.acknowledged == 11), "the inputs to run")
    headset.leave()
    radio.delay_down_s = 0
    cluster.operate("session", "close", "job", "--save", saved)
    wait_for(lambda: all("Retired" in cluster.log(host) for host in cluster.hosts), "the session to be deleted", every=0.2)
    headset.come_back()
    wait_for(lambda: headset.ending, "the headset to be told")
    told = headset.record.of("refused")[-1][-1]
    held = json.loads(cluster.operate("session", "restore", "job", "--from", saved, "--json"))["last_inputs"]["0"]
    need(held == 11, f"the save has {held} inputs")
    is_honest = told["reason"] != "closed" or told["saved_through"] == held
    demand(is_honest, f"the save has {held} inputs, and the headset was told `closed`, saved through {told['saved_through']}")


@case("O1163")
def the_acknowledgements_were_lost():
    close(loses_acknowledgements=True)


@case("O1163")
def control():
    close(loses_acknowledgements=False)
