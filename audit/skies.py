"""The skies of the audit, written pass by pass as docs/sky.md says."""

import itertools
import random
from collections import namedtuple

RISE_EVERY_S, FAR_MS, THIN_MBIT = 70, 35, 10

# `delays` are those that the audit's network imposes, in seconds, by pair of hosts.
Sky = namedtuple("Sky", "hosts text delays")


def written(speedup, period, passes, keys="", delays=None):
    rows = ", ".join(f"{{ host = {host}, rise_s = {rise}, set_s = {set}{more} }}" for host, (rise, set, more) in enumerate(passes))
    text = f'[sky]\nspeedup = {speedup}\nsites = ["farm"]\nperiod_s = {period}\npasses = [{rows}]\n{keys}'
    return Sky(len(passes), text, delays or {})


def train(hosts, seed, speedup, gap_s=0):
    """Without a gap two hosts are always overhead, so every single fault leaves a standby."""
    draw, rises = random.Random(seed), [(host - 1) * RISE_EVERY_S for host in range(hosts)]
    passes = [(rise, rise + 2 * RISE_EVERY_S + draw.randint(30, 60), "") for rise in rises]
    return written(speedup, hosts * RISE_EVERY_S + gap_s, passes)


def still(hosts):
    """Every host stays in range, so a crew changes only when it has to."""
    return written(1, 200_000, [(-10, 90_000, "")] * hosts)


def planes(count, size, every_s, window_s):
    """Whole planes rise and set together. Also returns the pairs of hosts that share one."""
    rises = [(host // size, host // size * every_s - 20) for host in range(count * size)]
    pairs = [(a, b) for a, b in itertools.combinations(range(count * size), 2) if a // size == b // size]
    return [(rise, rise + window_s, f", plane = {plane}") for plane, rise in rises], pairs


def links(pairs, keys):
    return "".join(f"{{ between = [{a}, {b}], {keys} }}, " for a, b in pairs)


def far(speedup):
    """Every planned handover is to a plane that is far away in the mesh."""
    passes, near = planes(3, 3, 100, 170)
    keys = f'far_handovers = "forwarded"\nhop_ms = {FAR_MS}\nlinks = [{links(near, "delay_ms = 2")}]\n'
    delays = {(a, b): FAR_MS / 1000 for a, b in itertools.permutations(range(9), 2) if a // 3 != b // 3}
    return written(speedup, 300, passes, keys, delays)


def thin(speedup):
    """Three planes, each joined to the next by three links so thin that bases are striped over them and logs are relayed."""
    passes, near = planes(3, 3, 160, 240)
    across = links([(host, (host + 3) % 9) for host in range(9)], f"mbit = {THIN_MBIT}")
    return written(speedup, 480, passes, f'topology = "listed"\nlinks = [{links(near, "delay_ms = 2")}{across}]\n')
