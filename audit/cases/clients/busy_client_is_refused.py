"""A client whose own program is busy for some seconds reports no refusal, since nothing has failed.

After 10 s the terminal hangs up on a Node.js program, which has answered no ping.
"""

from harness import case, demand
from position_through_json import run_client

SCRIPT = """
const [library, url, token, busyMs] = process.argv.slice(1), { Session } = await import(library);
const told = { acknowledged: 0, refusals: [] }, pause = (ms) => new Promise((done) => setTimeout(done, ms));
const session = new Session(url, token, {
  acknowledged: (through) => (told.acknowledged = through),
  refused: ({ reason }) => told.refusals.push(reason),
});
// It is busy while it dials, and then while it is served.
for (const input of [1, 2]) {
  session.send(Uint8Array.of(input));
  await new Promise(setImmediate);
  for (const end = performance.now() + Number(busyMs); performance.now() < end; );
  while (told.acknowledged < input) await pause(10);
}
await pause(200);
console.log(JSON.stringify(told));
process.exit(0);
"""


def be_busy(seconds):
    told = run_client(SCRIPT, str(1000 * seconds))
    demand(not told["refusals"], f"the client was refused with no fault: {told}")


@case("T1810", cores=1)
def for_three_seconds():
    be_busy(3)


@case("T1810", seconds=35, cores=1)
def until_the_terminal_hangs_up():
    be_busy(12)
