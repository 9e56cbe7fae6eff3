"""A session of 128 MiB that uses 45% of a core, on three hosts whose bulk links are slow."""

import itertools

from forwarder import FIRST_HOST

from . import apps
from .clients import Client
from .cluster import Cluster

STATE_MIB, BULK_MBIT, INPUTS_A_SECOND, SHARE_OF_A_CORE = 128, 200, 100, 0.45

# An empty input traps. Any other is a number of steps to compute, and also changes 32 scattered words.
APP = f"""(module {apps.IMPORTS} (memory {16 * STATE_MIB}) (global $x (mut i64) (i64.const 1))
 (func $next (result i64)
  (global.set $x (i64.add (i64.rotl (i64.mul (global.get $x) (i64.const 0x9e3779b97f4a7c15)) (i64.const 31)) (i64.const 1)))
  (global.get $x))
 (func (export "statite_start") (param i32) (local $at i32)
  (loop (i64.store (local.get $at) (call $next))
   (br_if 0 (i32.lt_u (local.tee $at (i32.add (local.get $at) (i32.const 8))) (i32.const {STATE_MIB << 20})))))
 (func (export "statite_input") (param $client i32) (param $len i32) (local $steps i64) (local $words i32)
  (if (i32.eqz (local.get $len)) (then unreachable))
  (drop (call $payload (i32.const 0) (i32.const 8)))
  (local.set $steps (i64.load (i32.const 0)))
  (loop (drop (call $next))
   (br_if 0 (i64.gt_s (local.tee $steps (i64.sub (local.get $steps) (i64.const 1))) (i64.const 0))))
  (loop (i64.store (i32.and (i32.wrap_i64 (call $next)) (i32.const {(STATE_MIB << 20) - 8})) (call $next))
   (br_if 0 (i32.lt_u (local.tee $words (i32.add (local.get $words) (i32.const 1))) (i32.const 32))))
  (drop (call $send (local.get $client) (i32.const 0) (i32.const 8)))))"""


def limit_bulk(cluster: Cluster, mbit: int = BULK_MBIT) -> None:
    assert cluster.network
    links = [(FIRST_HOST + one, FIRST_HOST + other) for one, other in itertools.permutations(cluster.hosts, 2)]
    cluster.network.impose(links, only_bulk=True, mbit=mbit, queue_s=0.05)


def serve() -> tuple[Cluster, str, Client]:
    cluster = Cluster(3, has_network=True)
    limit_bulk(cluster)
    session, client = cluster.serve("turbine", apps.from_text(APP, limits=f"memory_mib = {STATE_MIB}"))
    return cluster, session, client


def start_load(client: Client) -> float:
    """Returns the source's steps a second.

    A virtual core can fall to under half its speed for seconds. The same inputs would then be an overload, for which a
    source rightly moves. So the client leaves out those that the source has no time for, until a case lifts that limit.
    """
    speed: float = apps.steps_a_second(client)
    client.most_waiting = 3
    client.stream(INPUTS_A_SECOND, apps.steps(speed * SHARE_OF_A_CORE / INPUTS_A_SECOND))
    return speed
