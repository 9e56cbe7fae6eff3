"""Attacks through clients, apps, the service and the operator. Each runs on its own sessions while hosts fail."""

import itertools
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from history import BAD_ANSWER, BAD_TIMER, DEEP, EFFECT, LOOP, PAD, PLAIN, RECURSE, SLOW, TRAP, UNWELCOME_CLIENTS

HOGS = 5


def chatter(scene, actor, count, verbs=(PLAIN,) * 30 + (EFFECT,) * 5 + (TRAP,)):
    for _ in range(count):
        scene.send(actor, scene.draw.choice(verbs))


def visitors(scene):
    """Clients come and go, twenty at once at times. Some return, early or after they have expired."""
    witness, numbers, away = scene.create(client_expiry="12s"), itertools.count(1), {}
    while scene.has_time():
        group = [scene.join(witness.session, next(numbers)) for _ in range(scene.draw.choice([1, 2, 3, 3, 20]))]
        for actor in [actor for actor, until in away.items() if until < time.time()][:6]:
            del away[actor]
            actor.terminal, actor.is_present = scene.draw.choice(scene.ground.addresses), True
            group.append(actor)
        for actor in group:
            chatter(scene, actor, scene.draw.randint(1, 6))
        for actor in group:
            scene.settle(actor, seconds=scene.draw.choice([0, 0.02, 1, 1]))
            scene.leave(actor)
        away |= {actor: time.time() + scene.draw.choice([0, 5, 14, 22]) for actor in group if not actor.ending}
    scene.finish(witness)


def liars(scene):
    """Clients make up their `resume`, as strangers or under a number that has been served."""
    witness, numbers, draw = scene.create(), itertools.count(1), scene.draw
    while scene.has_time():
        victim = scene.join(witness.session, next(numbers), rate=20)
        scene.wait(lambda: victim.acknowledged and victim.confirmed[0], 2)
        outputs, digest = victim.confirmed
        ahead = victim.offered + 5000
        lies = [
            {"confirmed": (outputs, "%016x" % draw.getrandbits(64))},
            {"confirmed": (outputs + 10**6, digest)},
            {"confirmed": (2**64 - 1, digest)},
            {"acknowledged": ahead, "offered": ahead, "inputs": {}},
        ]
        elsewhere = scene.other_terminal(victim)
        group = [scene.join(witness.session, next(numbers), "liar", served=True, **draw.choice(lies))]
        if victim.served:
            lie = draw.choice(lies)
            group.append(scene.join(witness.session, victim.client, "liar", 0, elsewhere, victim, **lie))
        for liar in group:
            chatter(scene, liar, 3, [PLAIN])
        scene.settle(*group, seconds=3)
        for actor in [*group, victim]:
            scene.leave(actor)
    scene.finish(witness)


def twins(scene):
    """Two processes hold one token: both afresh, or one with a copy of the other's state."""
    witness, numbers, draw = scene.create(), itertools.count(1), scene.draw
    while scene.has_time():
        first = scene.join(witness.session, next(numbers))
        elsewhere = draw.choice([scene.other_terminal(first)] * 3 + [first.terminal])
        chatter(scene, first, 5)
        if is_copy := draw.random() < 0.7:
            scene.settle(first, seconds=2)
        with scene.lock:
            chatter(scene, first, 8)
            state = {}
            if is_copy and draw.random() < 0.5:
                state = {"offered": first.acknowledged, "inputs": {}}
            second = scene.join(witness.session, first.client, "twin", 0, elsewhere, first if is_copy else None, **state)
            second.is_present = False
            chatter(scene, second, 10)
        scene.pause(draw.choice([0, 0.03, 0.25]))
        second.is_present = True
        for _ in range(5):
            chatter(scene, draw.choice([first, second]), 2)
            scene.pause(0.03)
        scene.settle(first, second, seconds=3)
        scene.leave(first), scene.leave(second)
    scene.finish(witness)


def bursts(scene):
    """One client asks for 10 MB at once and confirms promptly. Another never confirms, and is sent 38 MB."""
    witness = scene.create()
    prompt, silent = scene.join(witness.session, 1), scene.join(witness.session, 2, "silent", confirms=False)
    scene.wait(lambda: prompt.report and silent.report)
    for lap in itertools.takewhile(lambda _: scene.has_time(5), itertools.count()):
        for _ in range(20):
            scene.send(prompt, PAD, prompt.client)
        for _ in range(40 * (lap < 2)):
            scene.send(witness, PAD, silent.client)
        chatter(scene, witness, 500, [PLAIN])
        chatter(scene, silent, 5, [PLAIN])
        scene.settle(prompt, witness)
        time.sleep(5)
    scene.leave(silent)
    scene.finish(witness)


def traps(scene):
    """The app fails in inputs, timers, answers and joinings, and the operator resumes it."""
    witness, draw = scene.create(suspend_after_failures=3, turn_time="200ms"), scene.draw
    guest, numbers = scene.join(witness.session, 1, rate=20), itertools.count(UNWELCOME_CLIENTS)
    while scene.has_time(3):
        verb = draw.choice([TRAP, TRAP, TRAP, RECURSE, LOOP, BAD_TIMER, BAD_ANSWER, None])
        if verb is None:
            actor = scene.join(witness.session, next(numbers))
            chatter(scene, actor, 2, [PLAIN])
            scene.settle(actor, seconds=5)
            scene.leave(actor)
        else:
            chatter(scene, actor := draw.choice([witness, guest]), draw.choice([1, 1, 2]), [verb])
            scene.settle(actor)
        scene.pause(0.5)
    scene.finish(witness)


def depths(scene):
    """Finds the deepest legal call and stays on both sides of it, amid slow but legal turns and planned moves."""
    witness, legal, illegal = scene.create(), 0, 16384
    scene.engines = "cranelift,winch"
    while scene.has_time(3):
        depth = (legal + illegal) // 2 if illegal - legal > 1 else scene.draw.choice([legal] * 5 + [illegal])
        number = scene.send(witness, DEEP, depth)
        scene.send(witness, SLOW, 20_000_000)
        if scene.settle(witness) and not witness.ending:
            legal, illegal = (legal, depth) if number in witness.failed else (depth, illegal)
        if scene.draw.random() < 0.2:
            scene.run("session", "move", witness.session, "--wait", "1s")
        scene.pause(0.3)
    scene.finish(witness)


def run_up_effects(scene, witness):
    """Takes the service down, and has the session owe it something."""
    scene.pause(2)
    scene.service.is_down = True
    chatter(scene, witness, 20, [EFFECT])
    scene.send(witness, scene.draw.choice([PLAIN, PLAIN, TRAP, BAD_TIMER, BAD_ANSWER]))
    scene.settle(witness)


def closes(scene):
    """Sessions are closed under load, while their service is down."""
    while scene.has_time(6):
        witness = scene.create()
        guest = scene.join(witness.session, 1, rate=50)
        run_up_effects(scene, witness)
        is_closed = scene.close(witness.session)
        scene.pause(2)
        scene.service.is_down = False
        scene.wait(lambda: is_closed or scene.close(witness.session) or time.sleep(0.5), 60)
        scene.wait(lambda: witness.ending and guest.ending, 8)
        scene.watched.discard(witness.session)
        scene.leave(witness), scene.leave(guest)


def restores(scene):
    """A session that owes effects is saved, closed by force and restored, and so is the restored one."""
    witness = scene.create()
    while scene.has_time(8) and not witness.ending:
        original = witness.session
        run_up_effects(scene, witness)
        began, saved = time.time(), scene.save(original)
        if not saved or not saved[1]:
            scene.service.is_down = False
            continue
        restore = lambda: scene.run("session", "restore", scene.unique("restored"), "--from", saved[0])
        state = scene.run("session", "show", original, "--handovers", 0)[1].get("state")
        if state == "serving" and scene.settle(witness, seconds=0.5):
            scene.expect("one emitter", "id" not in restore()[1], f"{original} was restored while it served")
        scene.wait(lambda: scene.close(original, "--force") or time.sleep(0.5))
        printed = {}
        while "id" not in printed and time.time() < scene.ground.deadline:
            printed = restore()[1] or time.sleep(0.5) or {}
        scene.leave(witness)
        if not printed.get("durable"):
            scene.expect("only an operator discards", printed, f"the save of {original} could not be restored")
            return printed and scene.record.add("not durable", printed["id"])
        witness = scene.adopt(printed["id"], {}, original, began)
        scene.expect("one emitter", "id" not in restore()[1], f"the save of {original} was restored twice")
        scene.service.is_down = False
    scene.finish(witness)


def races(scene):
    """Two operators bring one suspended session back at once: one restores it, and the other resumes or restores it."""
    while scene.has_time(6):
        witness = scene.create(suspend_after_failures=1)
        original = witness.session
        scene.watched.discard(original)
        scene.send(witness, TRAP)
        copies = [original]
        if scene.wait(lambda: witness.refusal == "suspended", 10) and (saved := scene.save(original)):

            def bring_back(how):
                scene.pause(0.1)
                words = [original] if how == "resume" else [scene.unique("rival"), "--from", saved[0]]
                return scene.run("session", how, *words, "--wait", "5s")[1].get("id", original)

            rivals = ["restore", scene.draw.choice(["resume", "restore"])]
            with ThreadPoolExecutor(2) as pool:
                copies = list({original, *pool.map(bring_back, rivals)})
            states = [scene.run("session", "show", each, "--handovers", 0)[1].get("state") for each in copies]
            scene.expect("one emitter", states.count("serving") < 2, f"after {rivals}, {copies} are {states}")
        for session in copies:
            scene.wait(lambda: scene.close(session, "--force") or time.sleep(0.5), 10)
        scene.leave(witness)
        scene.pause(2)


def wrecks(scene):
    """Every disk is rolled back. The session must wait, whole as far as it goes, until an operator restores it."""
    witness = scene.create()
    original = witness.session
    scene.watched.discard(original)
    scene.record.add("will lose", original)
    scene.wait(lambda: witness.refusal in ("suspended", "lost"))
    acknowledged = witness.acknowledged
    status, _ = scene.run("session", "resume", original, "--wait", "2s")
    scene.expect("honest refusal", status != 0, f"{original} was resumed with no loss accepted")
    # Longer than a closed session is kept.
    time.sleep(15)
    scene.expect("honest refusal", witness.acknowledged == acknowledged, f"{original} carried on from older state")
    saved = scene.wait(lambda: scene.save(original) or time.sleep(0.5), 10)
    scene.expect("only an operator discards", saved, f"{original} could not be saved")
    scene.wait(lambda: scene.close(original, "--force") or time.sleep(0.5))
    scene.leave(witness)
    if saved:
        scene.expect("honest refusal", not saved[1], f"a save that lacks acknowledged inputs of {original} is confirmed")
        restored = scene.restore(scene.unique("restored"), saved[0])
        witness = scene.adopt(restored["id"], {}, original, 0)
        time.sleep(2)
        scene.finish(witness)


def strays(scene):
    """A save is restored a second time, while every process that knows the first restored session is frozen.

    Drains keep the original on one half of the processes and its copy on the other: two cells, if there are two.
    So all of the original's voters answer, and only their record of the copy can stop the second restore.
    """
    hosts, count = scene.ground.options.hosts, len(scene.ground.hosts)
    near, far = range(count // 2), range(count // 2, count)

    def drain(processes, *flags):
        for process in processes:
            name = f"{process % hosts}.{process // hosts}" if count > hosts else process
            status, _ = scene.run("host", "drain", name, *flags)
            scene.expect("record", status == 0, f"host drain {flags} failed for process {process}")

    def restore(name):
        return scene.run("session", "restore", scene.unique(name), "--from", directory, with_errors=True)[1]

    def send_far(number):
        for process in far:
            os.kill(scene.ground.hosts[process].process.pid, number)

    drain(far)
    witness = scene.create()
    directory, _ = scene.wait(lambda: scene.save(witness.session))
    scene.wait(lambda: scene.close(witness.session, "--force"))
    scene.leave(witness)
    # A closed session's crew stays for a while, and a drain meanwhile would move it.
    scene.wait(lambda: not scene.run("session", "show", witness.session)[1].get("holders") or time.sleep(0.5))
    drain(far, "--undo"), drain(near)
    first = scene.wait(lambda: restore("first").get("id") or time.sleep(0.5))
    shown = scene.run("session", "show", first)[1]
    holders = {scene.ground.process(each["host"], shown.get("cell")) for each in shown["holders"]}
    scene.expect("record", shown["state"] == "serving" and holders <= set(far), f"the first copy is {shown}")
    send_far(signal.SIGSTOP)
    drain(near, "--undo")

    # The sky chooses founders, so this goes on until hosts that are not frozen have been in range.
    attempts = []
    scene.wait(lambda: attempts.append(restore("second")) or attempts[-1].get("id") or time.sleep(1), 30)
    send_far(signal.SIGCONT)
    second = attempts[-1].get("id")
    scene.expect("one emitter", not second, f"{second} was restored while {first} was only out of reach")
    if not second:
        is_for_that = any(first in attempt["errors"] for attempt in attempts)
        scene.expect("record", is_for_that, f"no refusal named {first}: {attempts[-1]}")
        scene.wait(lambda: scene.close(first, "--force") or time.sleep(0.5))
        third = scene.wait(lambda: restore("third").get("id") or time.sleep(0.5))
        scene.expect("reopens", third, f"the save could not be restored once {first} was closed")


def relapses(scene):
    """Failures come in quick succession, so that the source undoes them in place, with good turns before and between."""
    witness, draw = scene.create(turn_time="200ms"), scene.draw
    guest = scene.join(witness.session, 1, rate=50)
    while scene.has_time(3):
        for _ in range(draw.randint(2, 6)):
            scene.send(draw.choice([witness, guest]), draw.choice([TRAP] * 6 + [RECURSE, RECURSE, LOOP]))
            chatter(scene, witness, draw.choice([0, 1, 40]), [PLAIN, PLAIN, EFFECT])
            scene.pause(draw.choice([0, 0.05, 0.5]))
        if draw.random() < 0.3:
            scene.run("session", "move", witness.session, "--wait", "1s")
        scene.settle(witness, guest)
    scene.finish(witness)


def commands(scene):
    """A WASI command is moved while it reads or sleeps, deep in its stack. Now and then it exits."""
    scene.language, scene.rate, draw = "command", 20, scene.draw
    witness = scene.create(turn_time="10s")
    guest = scene.join(witness.session, 1)
    while scene.has_time(3):
        scene.send(guest, SLOW, draw.choice([1, 5000, 400_000]))
        chatter(scene, guest, draw.randint(0, 30), [PLAIN])
        scene.run("session", "move", witness.session, "--wait", "1s")
        last = scene.send(guest)
        # An exit that waited behind a sleep would fail the timer's turn, and not its own.
        if scene.wait(lambda: guest.receipt == last) and draw.random() < 0.3:
            scene.send(guest, TRAP, draw.choice([0, 1]))
            scene.settle(guest)
    scene.finish(witness)


def scripts(scene):
    """A JavaScript app is moved with timers and effects awaited. It throws, at once or in a promise."""
    scene.language, scene.engines, draw = "js", "cranelift,winch", scene.draw
    witness = scene.create(turn_time="20s", start_time="60s")
    guest = scene.join(witness.session, 1, rate=20)
    while scene.has_time(3):
        scene.service.is_down = draw.random() < 0.5
        chatter(scene, guest, 5, [EFFECT])
        scene.run("session", "move", witness.session, "--wait", "1s")
        scene.service.is_down = False
        if draw.random() < 0.3:
            scene.send(guest, TRAP, draw.choice([0, 1]))
        scene.settle(guest)
        scene.pause(1)
    scene.finish(witness)


def hogs(scene):
    """Sessions that were light when they were admitted come to need more cores than the hosts have, twice."""
    scene.engines, scene.rate = "cranelift", 20
    witnesses = [scene.create(turn_time="10s") for _ in range(HOGS)]
    while scene.has_time(20):
        until = time.time() + 10
        while time.time() < until:
            # Only so much is left waiting, since all of it has to be run in the end.
            for witness in (each for each in witnesses if len(each.inputs) < 200):
                scene.send(witness, SLOW, 20_000_000)
            time.sleep(0.02)
        time.sleep(8)
    with ThreadPoolExecutor(HOGS) as pool:
        list(pool.map(scene.finish, witnesses))


def stories_for(plan):
    together = "visitors liars twins bursts traps depths closes restores races"
    return {"all-old": "wrecks", "strays": "strays", "overload": "hogs", "pauses": "hogs"}.get(plan, together).split()
