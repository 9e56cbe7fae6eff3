"""Says what `.ci/run quick` must check for the changes since a commit: a line each of steps, packages and cases.

Usage: touched.py BASE. Changes that are not committed count too.
"""

import json
import re
import subprocess
import sys
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[1]
ALWAYS = ["fmt", "tables", "planted", "audit"]
STEPS = {
    r"\.(py|[cm]?[jt]s|[ch])$|^\.ci/lint/": "lint",
    r"Cargo\.(toml|lock)$|^deny\.toml$": "deny",
    r"^docs/examples/": "alerts",
    r"^(headset|console)/": "browser",
    r"^(apps/(?!maintenance/)|sdk/).*(?<!\.md)$": "examples",
    r"^(apps/maintenance|sdk/rust)/.*(?<!\.md)$": "reference",
}
EVERY_PACKAGE = r"^(Cargo\.(toml|lock)|\.cargo/.*)$"
# Packages that read files outside their own folders.
READERS = {
    r"^docs/promises\.md": ["statite-sim"],
    r"^docs/record\.md": ["statite-check"],
    r"^docs/(monitoring\.md|examples/)": ["statite-host"],
    r"^scenarios/": ["statite-lab"],
    r"^apps/maintenance/": ["statite-reference"],
    r"^headset/public/": ["statite-terminal"],
}
# Its tests run whole clusters for minutes. Unless it has changed itself, the cases stand in for them.
COMMAND = "statite"
# The areas of audit/cases that a change is likeliest to break.
AREAS = {
    r"^crates/protocol/src/": "handovers recovery closing effects clients stations upgrades",
    r"^crates/host/src/": "handovers disks effects configuration apps",
    r"^crates/(membrane|sys)/src/": "apps javascript upgrades",
    r"^crates/store/src/": "disks recovery",
    r"^crates/transfer/src/": "handovers network",
    r"^crates/net/src/": "network clients",
    r"^crates/cluster/src/": "configuration",
    r"^crates/(client|terminal|http)/src/|^headset/": "clients",
    r"^crates/station/src/": "stations closing",
    r"^crates/admin/src/": "configuration closing saves stations",
    r"^crates/migrate/src/": "upgrades",
    r"^crates/cli/src/": "tools saves configuration",
    r"^crates/(lab|check|dryrun|emulator|sky|sim|simhost)/src/|^scenarios/": "tools handovers",
    r"^sdk/js/": "javascript",
    r"^(sdk/c|apps)/": "apps",
    r"^audit/(?!test_)\w+\.py$|^audit/cases/(run$|harness/|files/)|^Cargo\.lock$": "handovers clients stations disks tools",
}


@dataclass(frozen=True)
class Package:
    folder: str
    dependencies: set[str]


def workspace() -> dict[str, Package]:
    metadata = json.loads(subprocess.check_output(["cargo", "metadata", "--no-deps", "--format-version=1"]))
    return {
        each["name"]: Package(
            str(Path(each["manifest_path"]).parent.relative_to(metadata["workspace_root"])),
            {dependency["name"] for dependency in each["dependencies"]},
        )
        for each in metadata["packages"]
    }


def changed_files(base: str) -> list[str]:
    commands = [["diff", "--name-only", "--no-renames", "--merge-base", base], ["ls-files", "--others", "--exclude-standard"]]
    listings = [subprocess.check_output(["git", name, "-z", *rest], text=True) for name, *rest in commands]
    return [file for file in "".join(listings).split("\0") if file]


def any_matches(pattern: str, files: Collection[str]) -> bool:
    return any(re.search(pattern, file) for file in files)


def packages_to_test(files: Collection[str], packages: Mapping[str, Package]) -> list[str]:
    def with_changes(pattern: str) -> set[str]:
        return {name for name, package in packages.items() if any_matches(f"^{package.folder}/{pattern}", files)}

    affected = set(packages) if any_matches(EVERY_PACKAGE, files) else with_changes("(?!tests/)")
    while more := {name for name, package in packages.items() if package.dependencies & affected} - affected:
        affected |= more
    readers = {name for pattern, names in READERS.items() if any_matches(pattern, files) for name in names}
    return sorted(affected - {COMMAND} | with_changes("") | readers)


def cases_to_run(files: Collection[str]) -> list[str]:
    own = [file for file in files if re.fullmatch(r"audit/cases/(?!harness/|files/).*\.py", file)]
    code = [file for file in files if not file.endswith(".md")]
    areas = {area for pattern, names in AREAS.items() if any_matches(pattern, code) for area in names.split()}
    return [*sorted(Path(file).stem for file in own if (ROOT / file).exists()), *sorted(areas)]


def steps_to_run(files: Collection[str], packages: Collection[str], cases: Collection[str]) -> list[str]:
    steps = [*ALWAYS, *(step for pattern, step in STEPS.items() if any_matches(pattern, files))]
    return steps + ["clippy", "quick_test"] * bool(packages) + ["quick_cases"] * bool(cases)


def main(base: str) -> None:
    try:
        files = changed_files(base)
    except subprocess.CalledProcessError:
        sys.exit(f"Cannot compare with `{base}`. Name the commit or branch that this change starts from: .ci/run quick BASE")
    packages, cases = packages_to_test(files, workspace()), cases_to_run(files)
    for line in steps_to_run(files, packages, cases), packages, cases:
        print(*line)


if __name__ == "__main__":
    main(sys.argv[1])
