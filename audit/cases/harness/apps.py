"""The cases' apps. Each function returns a directory that `statite session create --app` takes."""

import os
import re
import shutil
import struct
import subprocess
import time
from pathlib import Path

import editions

from . import builds, machine
from .machine import FILES, PROJECT

IMPORTS = """(import "statite_v1" "payload" (func $payload (param i32 i32) (result i32)))
 (import "statite_v1" "send" (func $send (param i32 i32 i32) (result i32)))"""
TIMER_IMPORTS = """(import "statite_v1" "clock" (func $clock (result i64)))
 (import "statite_v1" "timer_set" (func $timer_set (param i64 i64) (result i32)))"""
ASSET_IMPORT = '(import "statite_v1" "asset_read" (func $read (param i32 i32 i32 i32 i32) (result i32)))'
# Its name is 48 MiB long, so the call takes tens of milliseconds.
SLOW_CALL = "(drop (call $read (i32.const 0) (i32.const 0x3000000) (i32.const 0) (i32.const 0) (i32.const 0)))"


def with_manifest(capabilities="", limits=""):
    app = machine.new_directory("app")
    (app / "assets").mkdir()
    (app / "statite.toml").write_text(
        f'name = "app"\nmodule = "app.wasm"\n[capabilities]\noutput = true\n{capabilities}\n[limits]\n{limits}\n'
    )
    return app


def from_text(text, capabilities="", limits=""):
    app = with_manifest(capabilities, limits)
    (app / "app.wat").write_text(text)
    subprocess.run(["wat2wasm", "--debug-names", app / "app.wat", "-o", app / "app.wasm"], check=True)
    return app


def from_sections(sections):
    """`sections` has, by number, how many entries each holds and their bytes."""
    app, module = with_manifest(), b"\0asm\1\0\0\0"
    for number, (count, entries) in sorted(sections.items()):
        body = leb128(count) + entries
        module += bytes([number]) + leb128(len(body)) + body
    (app / "app.wasm").write_bytes(module)
    return app


def with_one_handler(body, more_sections=None):
    """A module with a page of memory, whose only function is `statite_input`."""
    types, functions, memories, exports, code = 1, 3, 5, 7, 10
    return from_sections({
        types: (1, b"\x60\2\x7f\x7f\0"), functions: (1, b"\0"), memories: (1, b"\0\1"),
        exports: (1, b"\x0dstatite_input\0\0"), code: (1, leb128(len(body)) + body), **(more_sections or {}),
    })


def leb128(number):
    return bytes([number]) if number < 128 else bytes([number & 127 | 128]) + leb128(number >> 7)


def command(source):
    """A WASI command, from its C."""
    app = with_manifest()
    (app / "app.c").write_text(source)
    subprocess.run(["sh", PROJECT / "sdk/c/build.sh", app / "app", "-mexec-model=command", app / "app.c"], check=True)
    return app


def example(name):
    """A built copy of one of apps/. The case must be `online`."""
    return shutil.copytree(builds.example(name), machine.new_directory("example") / name)


def javascript(timers=True, service=None, has_named_service=False):
    """What `statite new` makes, with QuickJS built. Its code is in src/main.js. The case must be `online`."""
    app = machine.new_directory("app") / "notes"
    machine.run("new", app, "--language", "js")
    grants = "timers = true\n" * timers + f'service = "{service}"\n' * bool(service)
    grants += 'services = ["orders"]\n' * has_named_service
    (app / "statite.toml").write_text((app / "statite.toml").read_text().replace("timers = true\n", grants))
    # The script keeps what it compiles under a hash of the sources, so all cases can share that.
    shared, own = builds.CACHE / "statite/js", Path(os.environ["XDG_CACHE_HOME"], "statite/js")
    if not own.exists():
        shared.mkdir(parents=True, exist_ok=True)
        own.parent.mkdir(parents=True, exist_ok=True)
        own.symlink_to(shared)
    subprocess.run(["sh", "sdk/js/build.sh", "notes"], cwd=app, check=True)
    return app


def echo():
    return from_text(f"""(module {IMPORTS} (memory 1)
     (func (export "statite_input") (param $client i32) (param i32)
      (drop (call $send (local.get $client) (i32.const 0) (call $payload (i32.const 0) (i32.const 64))))))""")


def probe(service=None, limits=""):
    """files/probe.wat. It can make effects if it has a service."""
    text = (FILES / "probe.wat").read_text()
    if service:
        return from_text(text.replace(";; with a service: ", ""), f'service = "{service}"', limits)
    return from_text(text, limits=limits)


def broadcast(outputs, size):
    return b"B" + struct.pack("<II", outputs, size)


def answered_effects(client):
    """The numbers of the effects whose answers the probe has told this client of."""
    return [int.from_bytes(each[8:16], "little") for each in client.outputs() if each.startswith(b"ANSWERED")]


def notes(mib=2):
    """files/notes.wat, with a state of this size."""
    return from_text((FILES / "notes.wat").read_text().replace("PAGES", str(16 * mib)), limits=f"memory_mib = {mib + 1}")


def note(text):
    return b"N" + text.encode()


def read_note(number):
    return b"R" + struct.pack("<I", number)


def note_count(answer):
    return int.from_bytes(answer[:4], "little")


def note_text(answer):
    return answer[4:].rstrip(b"\0").decode(errors="replace")


def spinner(pages=1, limits=""):
    """files/spinner.wat."""
    return from_text((FILES / "spinner.wat").read_text().replace("PAGES", str(pages)), limits=limits)


def noisy_spinner(mib):
    """The spinner, with a state of this size that starts as noise, like that of the notes."""
    start = re.search(r'(?s)\(func \(export "statite_start"\).*?\n\n', (FILES / "notes.wat").read_text())[0]
    text = (FILES / "spinner.wat").read_text().replace("PAGES)", f"{16 * mib})\n{start}")
    return from_text(text, limits=f"memory_mib = {mib + 1}")


def steps(count):
    return struct.pack("<Q", int(count))


def steps_a_second(client):
    """How fast the source of this client's spinner is, at its best."""

    def time_of(count):
        began = time.time()
        client.must_be_served(steps(count))
        return time.time() - began

    return 50e6 / min(time_of(50e6) for _ in range(8))


def witness(service):
    """The audit's app, with 8 MiB of state. It has a timer, makes effects, and tells its clients of every turn."""

    class Manifest:
        @staticmethod
        def write_app(directory, service):
            directory.mkdir()
            grants = "".join(f"{name} = true\n" for name in "output clock timers wall_clock random probe".split())
            (directory / "statite.toml").write_text(
                f'name = "witness"\nmodule = "witness.wasm"\n[capabilities]\n{grants}service = "{service}"\n'
            )

    return editions.write(Manifest, machine.new_directory("app") / "witness", service, 0, 128)
