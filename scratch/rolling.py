"""A rolling upgrade under the reference load. Run it in an empty directory, with a binary that `cargo test` has built."""
import os, subprocess, sys, time
from pathlib import Path

STATITE, PHASE, faults = sys.argv[1], 100, []
def fault(at, kind, target, length=None, more=""):
    faults.append(f'[[faults]]\nkind = "{kind}"\ntarget = {target}\nat = "{at}s"\nfor = "{length}s"\n{more}\n')
for phase in range(3):
    at = 15 + PHASE * phase
    for host in range(5):
        fault(at, "drain", host, 10)
        fault(at + 11, "kill", host, 1)
        at += 15
        if host == 2:
            fault(at, "kill", '"source"', 1, 'session = "farm-1"')
            at += 12
    fault(at, "kill", '"station"', 1, 'session = "farm-1"')
    fault(at + 6, "kill", '"station"', 1, 'session = "farm-1"')
fault(335, "kill", '"source"', 1, 'session = "farm-1"')
passes = ", ".join(f"{{ host = {host}, rise_s = -10, set_s = {9000 + 100 * host} }}" for host in range(5))
Path("rolling.toml").write_text(
    f'duration = "355s"\n[sky]\nsites = ["farm"]\nhop_ms = 3.6\nground_ms = 2.8\npasses = [{passes}]\n'
    '[stations]\nwebsocket_share = 1\n[[sessions]]\ncount = 3\n' + "".join(faults) + "[expect]\nno_refusal = true\n"
)
os.environ["STATITE_TEST_BUILD"] = "7"
build = Path("build")
build.write_text("6")
lab = subprocess.Popen([STATITE, "up", "rolling.toml", "--with-load", "--duration", "355s", "--dir", "out", "--console", "127.0.0.1:0"], stdout=subprocess.PIPE, text=True)
print(lab.stdout.readline(), flush=True)
began = time.time()
def run(*words):
    done = subprocess.run([STATITE, *words, "--cluster", "out/cluster.toml"], capture_output=True, text=True)
    print(f"{time.time() - began:.0f} s", words, done.returncode, "\n".join((done.stdout + done.stderr).splitlines()[-5:]), flush=True)
for at, level in [(0, "7"), (18 + PHASE, "6"), (18 + 2 * PHASE, "7"), (20 + 3 * PHASE, None)]:
    time.sleep(max(0, began + at - time.time()))
    run("status")
    if level:
        build.write_text(level)
run("cluster", "raise", "7")
time.sleep(8)
run("status")
print(lab.stdout.read())
sys.exit(lab.wait())
