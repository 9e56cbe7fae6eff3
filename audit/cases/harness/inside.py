"""The process in which one case runs:  python3 -m harness.inside FILE FUNCTION DIRECTORY RESULTS

It writes `outcome.json` and the programs' logs to RESULTS.
"""

import contextlib
import importlib
import json
import multiprocessing
import os
import shutil
import sys
import threading
import traceback
from pathlib import Path

from . import machine
from .cluster import clusters
from .outcomes import Broken, NotSetUp, one_line


def outcome_of(function):
    errors = []
    threading.excepthook = lambda failure: errors.append(failure.exc_value)
    try:
        outcome = "kept", function() or ""
    except Broken as why:
        outcome = "broken", str(why)
    except NotSetUp as why:
        outcome = "error", f"could not be set up: {why}"
    except Exception as why:
        errors.append(why)
    watched = [it for it in clusters if not it.may_crash]
    crashes = [each for it in watched for each in [*it.crashes, *it.crashed().items(), *it.stations.crashed()]]
    if crashes:
        return "error", f"processes crashed, with these statuses: {crashes}"
    if errors:
        traceback.print_exception(errors[0])
        return "error", f"the case itself crashed: {errors[0]!r}"
    return outcome


def keep_logs(directory, results):
    for log in directory.glob("*/*.log"):
        shutil.copy(log, results / f"{log.parent.name}-{log.name}")


def processor_seconds():
    """Of all the case's processes, with the children that they have waited for. The runner could not count those
    that are killed at the end."""
    ticks = 0
    for path in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            fields = (path / "stat").read_text().rpartition(")")[2].split()
            if machine.has_namespace("mount") or int(fields[3]) == os.getsid(0):
                ticks += sum(map(int, fields[11:15]))
    return ticks / os.sysconf("SC_CLK_TCK")


def main(file, name, directory, results):
    machine.enter(Path(directory))
    kind, text = outcome_of(getattr(importlib.import_module(file), name))
    used = processor_seconds()
    for program in [*machine.programs, *multiprocessing.active_children()]:
        program.kill()
    keep_logs(Path(directory), Path(results))
    Path(results, "outcome.json").write_text(json.dumps([kind, one_line(text, 600), used]))
    sys.stdout.flush()
    # The clients' and the service's threads are still running.
    os._exit(0)


if __name__ == "__main__":
    main(*sys.argv[1:])
