"""Lints Python, JavaScript, TypeScript and C, and checks the types of all but tests. Run it with `.ci/run lint`.

The files in older-files.txt were written before there were linters, and are left out. That list only ever shrinks.
"""

import re
import subprocess
import sys
from collections.abc import Iterable, Sequence
from pathlib import Path

HERE = Path(__file__).resolve().parent
NODE_MODULES = Path("target/tools/linters/node_modules")
OLDER = set((HERE / "older-files.txt").read_text().splitlines())
GENERATED = "headset/public/"
TESTS = r"(^|/)(tests?/|test_[^/]*$)|^audit/cases/(?!harness/)"
BUILT_FOR_WEBASSEMBLY = r"^(apps|sdk|audit/app|benches/commands)/"


def is_left_out(file: str) -> bool:
    return file in OLDER or file.startswith(GENERATED)


def new_files() -> list[str]:
    listing = subprocess.check_output(["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"], text=True)
    return sorted(file for file in set(listing.split("\0")) if Path(file).is_file() and not is_left_out(file))


def matching(pattern: str, files: Iterable[str]) -> list[str]:
    return [file for file in files if re.search(pattern, file)]


def without(pattern: str, files: Iterable[str]) -> list[str]:
    return [file for file in files if not re.search(pattern, file)]


def passes(command: Sequence[str | Path], files: Sequence[str]) -> bool:
    return not files or subprocess.call([*command, *files]) == 0


def check_python(files: Sequence[str]) -> list[bool]:
    ruff = ["ruff", "check", "--quiet", "--no-cache", "--output-format=concise", f"--config={HERE}/ruff.toml"]
    mypy = ["mypy", "--no-error-summary", f"--config-file={HERE}/mypy.ini"]
    return [passes([sys.executable, "-m", *ruff], files), passes([sys.executable, "-m", *mypy], without(TESTS, files))]


def check_javascript(files: Sequence[str]) -> list[bool]:
    oxlint = [f"{NODE_MODULES}/.bin/oxlint", "--format=unix", f"--config={HERE}/oxlint.json"]
    return [passes(oxlint, files), is_well_typed(without(TESTS, files))]


def is_well_typed(files: Sequence[str]) -> bool:
    """The compiler also reports on the older files that these import, which does not count."""
    if not files:
        return True
    flags = "--noEmit --strict --allowJs --checkJs --skipLibCheck --target es2022 --module preserve --moduleDetection force"
    command = [str(NODE_MODULES / ".bin/tsc"), *flags.split(), "--typeRoots", f"{NODE_MODULES}/@types", *files]
    done = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    errors = re.findall(r"(?m)^\S.*\n(?: .*\n)*", done.stdout)
    counted = [error for error in errors if not is_left_out(error.partition("(")[0])]
    print(*counted, sep="", end="")
    return not counted and (done.returncode == 0 or bool(errors))


def check_c(files: Sequence[str]) -> list[bool]:
    tidy = ["clang-tidy-19", "--quiet", f"--config-file={HERE}/clang-tidy.yml"]
    if matching("^sdk/js/", files):
        subprocess.check_call(["sh", Path("sdk/js/build.sh").resolve(), "--fetch"], cwd="target/ci")
    flags = ["-Wall", "-D_GNU_SOURCE=", "-isystem", "sdk/c", "-isystem", "target/ci/target/packages/rquickjs-sys/quickjs"]
    targets = {file: ["--target=wasm32-wasi", "-D_WASI_EMULATED_SIGNAL"] for file in matching(BUILT_FOR_WEBASSEMBLY, files)}
    return [subprocess.call([*tidy, file, "--", *flags, *targets.get(file, [])]) == 0 for file in files]


def main() -> int:
    files = new_files()
    python, javascript, c = (matching(rf"\.{suffix}$", files) for suffix in ("py", "[cm]?[jt]s", "[ch]"))
    print(f"Files to check: {len(python)} in Python, {len(javascript)} in JavaScript or TypeScript, {len(c)} in C", flush=True)
    return int(not all([*check_python(python), *check_javascript(javascript), *check_c(c)]))


if __name__ == "__main__":
    sys.exit(main())
