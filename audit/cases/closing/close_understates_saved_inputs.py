"""`session close --save` tells clients how far their inputs were saved, so that they send only the rest to the restored session."""

import time

from harness import Cluster, apps, case, demand, wait_for
from harness.clients import Client
from harness.headset import Radio


def close(fades):
    cluster = Cluster()
    radio, saved = Radio(cluster), cluster.directory / "saved"
    session = cluster.create("job", apps.notes())
    client = Client(0, cluster.token(session), radio.address)
    cluster.wait_until_whole(session)
    client.must_be_answered(apps.note("first"))
    radio.delay_down_s = 1
    client.send(*[apps.note(f"note {n}") for n in range(10)])
    time.sleep(0.3)
    if fades:
        radio.fade()
    radio.is_faded, radio.delay_down_s = False, 0
    cluster.operate("session", "close", "job", "--save", saved)
    wait_for(lambda: client.ending, "the client to be told")
    told = client.record.of("refused")[-1][-1]
    cluster.operate("session", "restore", "job", "--from", saved)
    held = apps.note_count(cluster.client("job").must_be_answered(apps.read_note(0)))
    demand(told["saved_through"] == held, f"the save has {held} notes, and its client, with {client.output_count} answers, was told {told}")


@case("O116")
def after_a_fade():
    close(True)


@case("O116")
def control():
    close(False)
