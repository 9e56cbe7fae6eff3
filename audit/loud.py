"""The audit with a loud app and three more plans. It takes the arguments of audit.py, and works by patching it.

An input of 7 bytes makes a turn record and emit 300 KB, so that its batch must stop short. Two sessions in three
fill their spare memory with 0xA5, and the third traps if it ever sees a byte there that is not zero.
"""

import sys, os, bisect, random, time, zlib, shutil, signal, json, threading
from pathlib import Path

A = Path(__file__).resolve().parent
sys.path.insert(0, str(A))
import audit, client, deployment, faults, record, probes, model, checker, argparse
from forwarder import FIRST_HOST


def unsigned(n):
    o = b""
    while n > 127:
        o += bytes([n & 127 | 128])
        n >>= 7
    return o + bytes([n])


def constant(n):
    o = b""
    while n > 63:
        o += bytes([n & 127 | 128])
        n >>= 7
    return b"\x41" + o + bytes([n])


def read_unsigned(b, p):
    n = s = 0
    while True:
        x = b[p]
        p += 1
        n |= (x & 127) << s
        s += 7
        if x < 128:
            return n, p


def patch(dirty):
    """The app's module with both entry points wrapped. It grows by `dirty` pages and fills them, or else scans."""
    b = (A / "app/witness.wasm").read_bytes()
    p = 8
    S = []
    while p < len(b):
        i = b[p]
        n, p = read_unsigned(b, p + 1)
        S.append([i, b[p : p + n]])
        p += n
    g = {s[0]: s for s in S}
    x = g[2][1]
    n, p = read_unsigned(x, 0)
    imp = []
    for _ in range(n):
        l, p = read_unsigned(x, p)
        p += l
        l, p = read_unsigned(x, p)
        imp.append(x[p : p + l])
        p += l
        _, p = read_unsigned(x, p + 1)
    x = g[3][1]
    nf, p = read_unsigned(x, 0)
    types = x[p:]
    x = g[7][1]
    n, p = read_unsigned(x, 0)
    out = unsigned(n)
    old = {}
    for _ in range(n):
        l, p = read_unsigned(x, p)
        name = x[p : p + l]
        k = x[p + l]
        i, p = read_unsigned(x, p + l + 1)
        old[name] = i
        i = {b"statite_input": len(imp) + nf, b"statite_start": len(imp) + nf + 1}.get(name, i)
        out += unsigned(l) + name + bytes([k]) + unsigned(i)
    g[7][1] = out
    fi, fs = old[b"statite_input"], old[b"statite_start"]
    g[3][1] = unsigned(nf + 2) + types + bytes([types[fi - len(imp)], types[fs - len(imp)]])
    call = lambda i: b"\x10" + unsigned(i)
    P = 65536
    scan = (
        b""
        if dirty
        else constant(20 * P)
        + b"\x21\x02\x03\x40\x20\x02\x29\x03\x00\x50\x45\x04\x40\x00\x0b\x20\x02"
        + constant(8)
        + b"\x6a\x22\x02"
        + constant(80 * P)
        + b"\x49\x0d\x00\x0b"
    )
    inp = (
        b"\x01\x01\x7f\x20\x01"
        + constant(7)
        + b"\x46\x04\x40"
        + constant(0)
        + constant(60000)
        + call(imp.index(b"random"))
        + (constant(0) + constant(60000) + call(imp.index(b"broadcast")) + b"\x1a") * 4
        + scan
        + b"\x0b\x20\x00\x20\x01"
        + call(fi)
        + b"\x0b"
    )
    st = (
        b"\x00"
        + constant(dirty or 64)
        + b"\x40\x00\x1a"
        + (constant(20 * P) + constant(0xA5) + constant((dirty - 4) * P) + b"\xfc\x0b\x00" if dirty else b"")
        + b"\x20\x00"
        + call(fs)
        + b"\x0b"
    )
    x = g[10][1]
    n, p = read_unsigned(x, 0)
    g[10][1] = unsigned(n + 2) + x[p:] + unsigned(len(inp)) + inp + unsigned(len(st)) + st
    return b[:8] + b"".join(bytes([i]) + unsigned(len(x)) + x for i, x in S if i)


create = deployment.Deployment.create_session


def create_session(self, name, app):
    k = int(name[-1]) % 3 if name[-1].isdigit() else 0
    (app / "witness.wasm").write_bytes(patch([0, 100, 66][k]))
    return create(self, name, app)


deployment.Deployment.create_session = create_session
offer, on_output = client.Client.offer, client.Client.on_output


def loud_offer(self, payload, due):
    offer(self, payload, due)
    if len(payload) >= 20 and zlib.crc32(payload) % 800 == 0:
        for i in range(80):
            offer(self, payload[:7] if i == 5 else payload[:15] + bytes([i]), due)


def loud_output(self, f):
    if len(f) < 1000:
        return on_output(self, f)
    self.latest = (int.from_bytes(f[:8], "big"), f[8:16].hex())
    self.output_at = time.time()
    self.record.add("pad", self.number, *self.latest, zlib.crc32(f[16:]))


client.Client.offer, client.Client.on_output = loud_offer, loud_output
judge = checker.judge_session


def judge_session(name, session, events, *rest):
    """Checks the loud turns' padding, takes it out, and leaves the rest to the usual checker."""
    pads, bad, nxt, out = [{}, {}], [], {}, []
    for e in events:
        if e[1] == "open":
            nxt[e[2]] = e[3] + 1
        if e[1] in ("pad", "output"):
            if e[3] != nxt[e[2]]:
                bad.append(f"raw order {e[:4]}")
            nxt[e[2]] = e[3] + 1
        if e[1] == "pad" and pads[e[2]].setdefault(e[3], e[4:]) != e[4:]:
            bad.append(f"pad changed {e}")
    P = [sorted(p) for p in pads]
    of = {}
    for e in events:
        if e[1] == "output":
            r = model.parse(bytes.fromhex(e[5]))
            got = [pads[e[2]].get(e[3] - k, [0, None])[1] for k in (1, 2, 3, 4)]
            if r.kind == model.INPUT and r.length == 7 and e[3] > 4:
                if None in got or len(set(got)) > 1 or of.setdefault(r.turn, got) != got:
                    bad.append(f"pads of turn {r.turn}")
            elif got[0] is not None and e[3] > 4:
                bad.append(f"stray pad at {r.turn}")
        if e[1] in ("open", "output"):
            e = list(e)
            e[3] -= bisect.bisect(P[e[2]], e[3])
        if e[1] != "pad":
            out.append(e)
    v = judge(name, session, out, *rest)
    v["wrong"] += bad[:5]
    v["counts"]["loud"] = len(of)
    return v


checker.judge_session = judge_session
F = faults.Faults


def isolate(self, s, **rule):
    L = [(FIRST_HOST + s, FIRST_HOST + o) for o in self.everyone]
    self.forwarder.impose(L + [l[::-1] for l in L], **rule)


def majority(self, mode, perilous=False):
    s = self.source()
    others = [h for h in self.everyone if h != s]
    d = dict.fromkeys(others, "rolled back" if perilous else "kept")
    d[(s + self.draw.choice([1, -1])) % len(self.hosts)] = self.draw.choice(
        ["rolled back", "rolled back", "emptied", "kept"]
    )
    self.note("perilous" if perilous else "multiple", f"majority: {s} {mode}, {d}")
    if mode == "ahead":
        isolate(self, s, loss=1)
        self.lasting(0.1, 0.3, 1, 2)
    for h in d:
        self.hosts[h].kill()
    for h in d:
        self.spoil(h, d[h])
    self.lasting(0, 0.5, 2)
    for h in d:
        self.hosts[h].start()
    if mode == "ahead":
        self.lasting(0, 0, 0.4, 2)
        isolate(self, s)


plans = F.plans
F.plans = lambda self: (
    plans(self)
    | {
        "majority": [lambda: majority(self, "ahead"), lambda: majority(self, "ahead"), lambda: majority(self, "live")],
        "peril": [lambda: majority(self, "live", True), lambda: majority(self, "ahead", True)],
        "endings": [],
    }
)


def endings(g, seed, until):
    """Traps or closes one session after another, each under a backlog."""
    p = probes.Probes(g)
    draw = random.Random(seed)
    n = 0
    while time.time() + 8 < until:
        n += 1
        session, cl = p.used_session(f"ending-{n}x")
        seen = []
        how = draw.choice(["trap", "close"])

        def hear(f, cl=cl, seen=seen):
            if int.from_bytes(f[:8], "big") != cl.latest[0] + 1:
                seen.append("gap")
            loud_output(cl, f)
            if len(f) < 1000 and (r := model.parse(f[16:])).kind == model.INPUT and r.number > 1:
                seen.append((r.number, r.crc))

        cl.on_output = hear
        sent = []
        at = draw.randrange(1, 600)
        for i in range(1200 if how == "trap" else 12000):
            x = (
                b"audit: trap"
                if how == "trap" and i == at
                else draw.randbytes(7 if draw.random() < 0.002 or i == at - 1 and n % 2 else 30)
            )
            offer(cl, x, time.time())
            sent.append((i + 2, zlib.crc32(x)))
        if how == "close":
            threading.Timer(draw.uniform(0, 0.15), g.deployment.operate, ("session", "close", session)).start()
        p.wait(cl, lambda cl: how == "trap" and not cl.inputs and len(seen) >= len(sent) - 1, seconds=8)
        # The app numbers the inputs itself, and the turn that trapped was discarded.
        want = sent[:at] + [(n - 1, crc) for n, crc in sent[at + 1 :]] if how == "trap" else sent[: len(seen)]
        p.expect(
            f"{how} {len(seen)}/{len(sent)} ack {cl.acknowledged}",
            (cl.ending, sorted(cl.failed), seen == want, cl.acknowledged <= len(seen) + 1 + (how == "trap")),
            (None, [at + 2], True, True) if how == "trap" else ("closed", [], True, True),
        )
        cl.disconnect("done", 99)
        time.sleep(0.5)


inflict = F.inflict
F.inflict = lambda self, plan, until: (
    endings(self.ground, self.ground.options.seed, until) if plan == "endings" else inflict(self, plan, until)
)
add = argparse.ArgumentParser.add_argument
argparse.ArgumentParser.add_argument = lambda self, *a, **k: add(
    self, *a, **{x: y for x, y in k.items() if x != "choices"}
)
if __name__ == "__main__":
    audit.main()
