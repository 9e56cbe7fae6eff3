"""Apps of drawn floating-point code and small loops replay alike on every engine.

Only Cranelift's code is rewritten to skip checks of NaNs, unroll loops and store partial sums, so the other engines are its
reference. `STATITE_EARLIER` names another binary to run the sessions, whose logs this one must then replay.
"""

import functools
import os
import random
import struct

from harness import Cluster, apps, case, demand, machine, say, wait_for

SHAPES = {"f32": "f32", "f64": "f64", "f32x4": "v128", "f64x2": "v128"}
LOCALS, FUNCTIONS, OUT = 5, 60, 4096
# As one 64-bit or two 32-bit numbers: zeroes, ones, infinities, and NaNs with signs and payloads.
WORDS = [
    0, 1 << 63, 0x3FF0 << 48, 0xBFF0 << 48, 0x7FF0 << 48, 0xFFF0 << 48, 0xFFF8 << 48 | 5, 0x7FF0 << 48 | 0xABC << 30,
    0x3F800000_BF800000, 0x7F800000_FF800000, 0xFFC00123_7F800456, 0x40490FDB_80000000, 0x4009_21FB_5444_2D18,
]


class Function:
    def __init__(self, draw: random.Random, number: int) -> None:
        self.draw, self.number, self.stores = draw, number, 0

    def local(self, shape: str) -> str:
        return f"${SHAPES[shape]}_{self.draw.randrange(LOCALS)}"

    def test(self, depth: int) -> str:
        shape, how = self.draw.choice(list(SHAPES)), self.draw.choice(["eq", "ne", "lt", "gt", "le", "ge"])
        compared = f"({shape}.{how} {self.value(shape, depth)} {self.value(shape, depth)})"
        if "x" in shape:
            return f"(i8x16.bitmask {compared})"
        return self.draw.choice([compared, compared, f"(i32.trunc_sat_{shape}_u {self.value(shape, depth)})"])

    def value(self, shape: str, depth: int) -> str:
        draw, kind = self.draw, SHAPES[shape]
        load = lambda: f"({kind}.load (i32.add (local.get $at) (i32.const {8 * draw.randrange(24)})))"
        if depth <= 0:
            constant = f"({shape}.const {draw.choice(['0', '-0', '1', '-1', 'inf', '-nan:0x123'])})"
            return draw.choice([load(), f"(local.get {self.local(shape)})", load() if "x" in shape else constant])
        one = lambda other=shape: self.value(other, depth - draw.randint(1, 2))
        converted = {
            "f32": lambda: draw.choice([f"(f32.demote_f64 {one('f64')})", f"(f32x4.extract_lane 1 {one('f32x4')})"]),
            "f64": lambda: draw.choice([f"(f64.promote_f32 {one('f32')})", f"(f64x2.extract_lane 1 {one('f64x2')})"]),
            "f32x4": lambda: draw.choice([f"(f32x4.demote_f64x2_zero {one('f64x2')})", one("f64x2")]),
            "f64x2": lambda: draw.choice([f"(f64x2.promote_low_f32x4 {one('f32x4')})", one("f32x4")]),
        }
        return draw.choice([
            *[lambda: f"({shape}.{draw.choice(['add', 'sub', 'mul', 'div', 'min', 'max'])} {one()} {one()})"] * 6,
            *[lambda: f"({shape}.{draw.choice(['sqrt', 'neg', 'neg', 'abs', 'ceil', 'nearest'])} {one()})"] * 4,
            lambda: f"({shape}.{draw.choice(['pmin', 'pmax']) if 'x' in shape else 'copysign'} {one()} {one()})",
            lambda: f"(local.tee {self.local(shape)} {one()})",
            lambda: f"(select {one()} {one()} {self.test(depth - 2)})",
            lambda: f"(if (result {kind}) {self.test(0)} (then {one()}) (else {one()}))",
            lambda: f"(block (result {kind}) ({shape}.neg (br_if 0 {one()} {self.test(0)})))",
            lambda: functools.reduce(lambda total, _: f"({shape}.add {total} {load()})", range(draw.randint(7, 11)), load()),
            converted[shape],
        ])()

    def store(self, kind: str, value: str) -> str:
        self.stores += 1
        return f"(i32.const {OUT + 1024 * self.number + 16 * (self.stores % 64)}) {value} {kind}.store"

    def statement(self, is_in_loop: bool) -> str:
        draw, shape = self.draw, self.draw.choice(list(SHAPES))
        depth = draw.randint(1, 2 if is_in_loop else 4)
        ways = [
            *[lambda: f"{self.value(shape, depth)} (local.set {self.local(shape)})"] * 4,
            lambda: self.store(SHAPES[shape], self.value(shape, depth - 1)),
            lambda: self.store("i32", self.test(depth - 1)),
        ]
        exits = [lambda: f"(br_if {draw.choice(['$near', '$far'])} (i32.eq {self.test(0)} (local.get $left)))"]
        return draw.choice(ways + (exits if is_in_loop else [self.loop] * 2))()

    def loop(self) -> str:
        body = " ".join(self.statement(True) for _ in range(self.draw.randint(1, 3)))
        return f"""(local.set $left (i32.const {self.draw.randint(1, 9)})) (block $far (block $near (loop $again {body}
            (local.set $at (i32.and (i32.add (local.get $at) (i32.const 8)) (i32.const 255)))
            (br_if $again (local.tee $left (i32.sub (local.get $left) (i32.const 1))))))
            {self.store("i32", "(local.get $left)")})"""

    def text(self) -> str:
        declared = " ".join(f"(local ${kind}_{each} {kind})" for kind in ("f32", "f64", "v128") for each in range(LOCALS))
        body = "\n".join(self.statement(False) for _ in range(self.draw.randint(3, 10)))
        return f"(func $f{self.number} (local $at i32) (local $left i32) {declared} {body})"


def drawn_app(seed: int) -> str:
    """Each input is its numbers, and is answered with everything that the functions stored."""
    draw = random.Random(seed)
    functions = "\n".join(Function(draw, number).text() for number in range(FUNCTIONS))
    calls = " ".join(f"(call $f{number})" for number in range(FUNCTIONS))
    return f"""(module {apps.IMPORTS} (memory 2) {functions}
     (func (export "statite_input") (param $client i32) (param i32) (drop (call $payload (i32.const 0) (i32.const 512))) {calls}
      (drop (call $send (local.get $client) (i32.const {OUT}) (i32.const {1024 * FUNCTIONS})))))"""


@case("apps", seconds=20, cores=2)
def drawn_code_replays_alike() -> None:
    own, first = machine.statite(), int(os.environ.get("FIRST_SEED", "0"))
    os.environ["STATITE"] = runner = os.environ.get("STATITE_EARLIER", own)
    cluster = Cluster(3)
    for seed in range(first, first + int(os.environ.get("SEEDS", "2"))):
        os.environ["STATITE"], draw = runner, random.Random(seed)
        session, client = cluster.serve(f"drawn-{seed}", apps.from_text(drawn_app(seed)))
        for _ in range(12):
            client.must_be_served(struct.pack("<64Q", *draw.choices(WORDS, k=64)))
        wait_for(lambda: client.output_count == 12, "every answer")
        save = machine.new_directory("save") / "save"
        cluster.operate("session", "close", session, "--save", save)
        os.environ["STATITE"] = own
        for engine in ("cranelift", "winch", "pulley"):
            replay = machine.attempt("replay", save, "--engine", engine)
            demand(replay.status == 0, f"app {seed} differs on {engine}: {replay.text}")
        say(f"app {seed} gave {len(set(client.outputs()))} different answers: {replay.text}")
