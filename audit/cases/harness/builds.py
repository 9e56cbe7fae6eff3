"""What cases need fetched or compiled. It is kept in target/cache under a hash of its sources, for all cases and runs.

The runner builds it first, so that no compiler runs beside a case that is judged on time, and no case fails for a registry.
"""

import fcntl
import hashlib
import os
import shutil
import subprocess
import tempfile
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[3]
FILES = Path(__file__).resolve().parents[1] / "files"
CACHE = PROJECT / "target/cache"
EXAMPLES = ["solver", "sqlite-shell"]
# What `apps.javascript` can grant, of the capabilities that change QuickJS's module.
QUICKJS_GRANTS = ["log", "log timers", "log service", "log service timers", "log timers workers", "log services timers"]


def cached(name: str, sources: Iterable[Path], build: Callable[[Path], None]) -> Path:
    """A directory that `build` has filled, now or for the same sources before."""
    digest = hashlib.sha256(b"\0".join(path.read_bytes() for path in [Path(__file__), *sorted(sources)]))
    directory = CACHE / "cases" / f"{name}-{digest.hexdigest()[:16]}"
    directory.parent.mkdir(parents=True, exist_ok=True)
    with open(f"{directory}.lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        if not (directory / "done").exists():
            shutil.rmtree(directory, ignore_errors=True)
            directory.mkdir()
            build(directory)
            (directory / "done").touch()
    return directory


def library(name: str) -> Path:
    """files/NAME.c, to be preloaded."""
    source = FILES / f"{name}.c"

    def build(directory: Path) -> None:
        subprocess.run(["cc", "-shared", "-fPIC", "-o", directory / f"{name}.so", source, "-ldl"], check=True)

    return cached(name, [source, *FILES.glob("*.h")], build) / f"{name}.so"


def csharp_driver() -> Path:
    """The C# client, with its driver for the suite."""
    sources = [*(PROJECT / "headset/csharp").glob("*.cs"), FILES / "client_driver.cs"]

    def build(directory: Path) -> None:
        flags = ["-warnaserror", "-langversion:7.2", "-r:System.Runtime.Serialization", f"-out:{directory}/driver.exe"]
        subprocess.run(["mcs", *flags, *map(str, sources)], check=True)

    return cached("csharp", sources, build) / "driver.exe"


def example(name: str) -> Path:
    """One of apps/, built by its own script."""
    app, sdk = Path("apps", name), Path("sdk/c")
    sources = [path for part in (app, sdk) for path in (PROJECT / part).iterdir() if path.is_file() and path.suffix != ".wasm"]

    def build(root: Path) -> None:
        for part in app, sdk:
            shutil.copytree(PROJECT / part, root / part, ignore=shutil.ignore_patterns("target", ".statite", "*.wasm"))
        subprocess.run(["sh", "build.sh"], cwd=root / app, check=True)
        shutil.rmtree(root / app / "target")

    return cached(name, sources, build) / app


def inspection() -> Path:
    """apps/inspection, built, with random weights and ffmpeg's test picture. It lacks the JavaScript of its trial."""
    app, sdk, unwanted = Path("apps/inspection"), Path("sdk/rust"), shutil.ignore_patterns("target", "assets", "*.wasm", "*.js")
    patterns = "Cargo.*", "*.sh", "*.toml", "src/*", "trial/prepare.*"
    sources = {path for part in (app, sdk) for pattern in patterns for path in (PROJECT / part).glob(pattern)}

    def build(root: Path) -> None:
        for part in app, sdk:
            shutil.copytree(PROJECT / part, root / part, ignore=unwanted)
        environment = os.environ | {"MODEL": "random", "FOOTAGE": "pattern"}
        subprocess.run(["sh", "trial/prepare.sh"], cwd=root / app, env=environment, check=True)
        for built in (root / app / "target").glob("*/"):
            if built.name != "media":
                shutil.rmtree(built)

    return cached("inspection", sources, build) / app


def quickjs(grants: str) -> None:
    """The SDK's script has a cache of its own."""
    environment = os.environ | {"XDG_CACHE_HOME": str(CACHE), "STATITE_GRANTS": grants}
    with tempfile.TemporaryDirectory() as directory:
        subprocess.run(["sh", PROJECT / "sdk/js/build.sh", "app"], cwd=directory, env=environment, check=True)


def prepare(online: bool) -> None:
    """`online` adds what needs a package registry, which takes a minute the first time."""
    builds: list[Callable[[], object]] = []
    if online:
        builds += [inspection]
        builds += [partial(example, name) for name in EXAMPLES] + [partial(quickjs, grants) for grants in QUICKJS_GRANTS]
    builds += [partial(library, source.stem) for source in FILES.glob("*.c")]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        list(pool.map(lambda build: build(), builds))
