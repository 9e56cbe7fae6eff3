"""Judges the records of attacks.py: promises 1 to 7 and 15, and that sessions come back. It has its own model of app/target.c."""

import json
import struct
import zlib
from array import array
from collections import Counter, defaultdict, namedtuple
from itertools import takewhile

import record
from effect_keys import EffectKeys
from model import MASK, TOO_MANY, mix
from safety import ADMITS_LOSS, REOPENS

JOINED, INPUT, TIMER, ANSWER = range(1, 5)
PLAIN, EFFECT, FINAL, PAD, SLOW, BAD_TIMER, BAD_ANSWER, DEEP, TRAP, RECURSE, LOOP, LONG = range(12)
MUST_FAIL = {TRAP, RECURSE, LOOP}
TICK, WORDS, UNWELCOME_CLIENTS = 7, 131072, 900000
# A terminal notices a lost client some time after the client has noticed.
EXPIRY_SLACK_S = 2

REPORT = struct.Struct("<7Qq4Q")
Report = namedtuple("Report", "turn kind who number crc clock random effect made pages state_crc digest")
Input = namedtuple("Input", "verb argument crc")
DISCARDS = "only an operator discards"
PROMISES = ["one emitter", "one value", "order", "kept", "effects once", "no divergence", "honest refusal"]
PROMISES += [DISCARDS, "failures are told", "reopens"]


def reports_in(output):
    return [Report._make(fields) for fields in REPORT.iter_unpack(output) if fields[0]]


class Model:
    """The app, run in one place. It is never given a turn that failed, so any trace of one shows."""

    def __init__(self):
        self.state = array("Q", [at * 0xD6E8FEB86659FD93 & MASK for at in range(WORDS)])
        self.turn = self.digest = self.state_crc = 0
        self.effects = []

    def run(self, seen, verb):
        if seen.kind == TIMER and self.turn % 4 == 0 and not self.state_crc:
            verb = EFFECT
        self.turn += 1
        digest = mix(self.digest, (seen.kind | seen.who << 8 | seen.crc << 32) & MASK)
        digest = mix(digest, seen.number + seen.clock + seen.random & MASK)
        digest = mix(digest, self.state[digest % WORDS])
        self.digest = self.state[(digest >> 20) % WORDS] = digest
        effect = 0
        if verb in (EFFECT, BAD_ANSWER) and seen.effect == TOO_MANY:
            effect = TOO_MANY
        elif verb in (EFFECT, BAD_ANSWER):
            self.effects.append(struct.pack("<QQ", self.turn << 1 | (verb == BAD_ANSWER), digest).hex())
            effect = len(self.effects)
        if verb == FINAL:
            self.state_crc = 1 << 32 | zlib.crc32(self.state)
        made = len(self.effects)
        return seen._replace(turn=self.turn, effect=effect, made=made, pages=0, state_crc=self.state_crc, digest=digest)


class Actor:
    def __init__(self, name, session, client, role, acknowledged, like):
        self.name, self.session, self.client, self.role = name, session, client, role
        self.first = self.acknowledged = acknowledged
        self.offered, self.failed = dict(like.offered) if like else {}, set()
        self.acknowledged_at, self.term, self.expected, self.ending = {}, 0, 0, None
        self.served_at, self.longest_absence, self.last_turn = None, 0, 0


class Session:
    def __init__(self, name, limits, original, saved_at):
        self.name, self.limits, self.original, self.saved_at = name, limits, original, saved_at
        self.actors, self.turns, self.hosts, self.outputs, self.applied = [], {}, {}, {}, []
        self.is_closing = self.is_forced = self.will_lose = self.was_unserved = False
        self.closed_at = self.left_as = None


class Story:
    """The verdict on one story's record."""

    def __init__(self, events):
        self.wrong, self.samples, self.counts = [], Counter(), Counter()
        self.sessions, self.actors, self.requests, self.applied = {}, {}, {}, defaultdict(list)
        self.keys = EffectKeys()
        self.depths, self.disasters, self.during = {True: [], False: []}, [], ""
        for self.now, kind, *fields in events:
            if follow := getattr(self, "on_" + kind.replace(" ", "_"), None):
                follow(*fields)
        self.check("record", events[-1][1] == "end", "it is cut short")
        self.during = f"after {', '.join(self.disasters)}: " if self.disasters else ""
        for session in self.sessions.values():
            self.judge(session)
        if all(self.depths.values()):
            deepest, shallowest = max(self.depths[True]), min(self.depths[False])
            self.check("no divergence", deepest < shallowest, f"depth {deepest} ran, and {shallowest} failed")

    def check(self, promise, holds, text):
        self.samples[promise] += 1
        if not holds:
            self.wrong.append((promise, self.during + text))
        return holds

    on_expected = check

    def on_session(self, name, limits, original, saved_at):
        self.sessions[name] = Session(name, limits, self.sessions.get(original), saved_at)
        self.counts["restored sessions" if original else "sessions"] += 1

    def on_actor(self, name, session, client, role, acknowledged, like):
        self.actors[name] = Actor(name, self.sessions[session], client, role, acknowledged, self.actors.get(like))
        self.sessions[session].actors.append(self.actors[name])
        self.counts[f"{role} clients"] += 1

    def on_offered(self, name, number, *fields):
        self.actors[name].offered[number] = Input(*fields)

    def on_open(self, name, outputs):
        self.actors[name].expected = outputs + 1

    def on_moved(self, name, term, host):
        actor = self.actors[name]
        self.check("one emitter", actor.session.hosts.setdefault(term, host) == host, f"term {term} had two hosts")
        self.check("one emitter", term >= actor.term, f"{name} went from term {actor.term} to {term}")
        self.counts["changes of source"] += actor.client == 0 and 0 < actor.term < term
        actor.term = term

    def on_failed(self, name, message):
        actor, number = self.actors[name], message["input"]
        is_in_time = number in actor.failed or number > actor.acknowledged or number <= actor.first
        self.check("failures are told", is_in_time and message["message"], f"{name} heard late of {message}")
        actor.failed.add(number)

    def on_acknowledged(self, name, through, sent):
        actor = self.actors[name]
        self.check("kept", actor.acknowledged <= through <= sent, f"{name} sent {sent}, and was told {through}")
        for number in range(actor.acknowledged + 1, min(through, sent) + 1):
            actor.acknowledged_at[number] = self.now
        actor.acknowledged = max(actor.acknowledged, min(through, sent))

    def on_output(self, name, number, digest, crc, body):
        actor = self.actors[name]
        session, value = actor.session, (digest, crc)
        self.check("order", number == actor.expected, f"{name} got output {number} for {actor.expected}")
        actor.expected = number + 1
        self.note_absence(actor)
        actor.served_at = self.now
        if session.outputs.setdefault((actor.client, number), value) is not value:
            self.check("one value", session.outputs[actor.client, number] == value, f"{name}'s output {number} changed")
        for report in reports_in(bytes.fromhex(body)):
            if session.turns.setdefault(report.turn, report) is not report:
                self.check("one value", session.turns[report.turn] == report, f"turn {report.turn} has two reports")
        if len(body) == 2 * REPORT.size:
            is_next = not actor.last_turn or report.turn <= actor.last_turn + 1
            self.check("order", is_next, f"{name} saw turn {report.turn} after {actor.last_turn}")
        # A command's output holds all that it wrote in one turn, which may answer several inputs.
        actor.last_turn = max([actor.last_turn] + [each.turn for each in reports_in(bytes.fromhex(body))])

    def note_absence(self, actor):
        actor.longest_absence = max(actor.longest_absence, self.now - (actor.served_at or self.now))

    def on_error(self, name, message):
        self.counts[f"error: {message['code']}"] += 1
        if message["code"] != "unavailable":
            self.end(self.actors[name], message["code"])

    def on_refused(self, name, refusal):
        actor, reason, saved = self.actors[name], refusal["reason"], refusal["saved_through"]
        self.counts[f"refused: {reason}"] += 1
        is_clear = REOPENS.get(reason) == refusal["can_reopen"] and refusal["message"]
        self.check("honest refusal", is_clear, f"{name} was told {refusal}")
        admits_loss = actor.session.will_lose and reason in ADMITS_LOSS
        is_enough = saved >= actor.acknowledged or admits_loss or actor.role == "liar" or self.has_rival(actor, "liar")
        self.check("honest refusal", is_enough, f"{name} had {actor.acknowledged} acknowledged, and got {refusal}")
        if not refusal["can_reopen"]:
            self.end(actor, reason)

    def has_rival(self, actor, *roles):
        rivals = (other for other in actor.session.actors if other.client == actor.client and other is not actor)
        return any(other.role in roles for other in rivals)

    def end(self, actor, reason):
        """A client is refused for good only for something that it, a holder of its token, or an operator did."""
        actor.ending, session = reason, actor.session
        self.note_absence(actor)
        is_shared = actor.role != "honest" or self.has_rival(actor, "twin", "liar")
        expiry = int(session.limits.get("client_expiry", "3600s")[:-1])
        has_cause = {
            "closed": session.is_closing,
            "discarded": session.is_closing and (session.is_forced or actor.role != "honest" or actor.longest_absence > 2),
            "expired": not actor.served_at or actor.longest_absence > expiry - EXPIRY_SLACK_S,
            "fell_behind": actor.role == "silent",
            "displaced": is_shared,
            "out_of_step": is_shared,
            "barred": is_shared,
            "bad_token": actor.role == "thief",
            # After a recovery, a client that claims more than the log holds cannot be told from one that is right.
            "lost": actor.role == "liar" or session.will_lose,
        }
        self.check(DISCARDS, has_cause.get(reason), f"{actor.name} was refused for good as {reason}")

    def on_request(self, session, number, key, term, body):
        self.check("effects once", self.keys.admit(session, number, key), f"effect {number} came with the key {key}")
        if self.requests.setdefault(key, body) is not body:
            self.check("one value", self.requests[key] == body, f"effect {key} came with two bodies")

    def on_applied(self, session, number, body, answer):
        self.applied[session].append((self.now, body, answer))
        self.check("effects once", number == len(self.applied[session]), f"effect {number} came out of order")

    def on_command(self, words, began, status, printed, errors):
        name = " ".join(words[: 1 + (words[0] == "session")] + [word for word in words if word in ("--force", "--bar")])
        self.counts[name] += status == 0 and name != "session show"
        self.check("record", status in (0, 1, 2), f"{words} ended with {status}: {errors}")

    def on_will_lose(self, session, may_lose=True):
        self.sessions[session].will_lose = may_lose

    def on_disaster(self, name):
        self.disasters.append(name)
        self.during = f"in {name}: "
        self.counts[f"disaster: {name}"] += 1

    def on_unserved(self, session):
        self.sessions[session].was_unserved = True

    def on_outcome(self, text):
        self.counts[f"outcome: {text}"] += 1

    def on_closing(self, session, is_forced):
        if session := self.sessions.get(session):
            session.is_closing, session.is_forced = True, session.is_forced or is_forced

    def on_closed(self, session):
        if session := self.sessions.get(session):
            session.closed_at = self.now

    def on_left_as(self, session, state):
        self.sessions[session].left_as = state

    def history_of(self, session):
        """(session, report) for each turn, the original's included as far as a restored session began from it."""
        own = sorted(session.turns.values())
        if not session.original or not own:
            return [(session, report) for report in own]
        before = self.history_of(session.original)
        # The two share every turn up to the save, and the random numbers of later ones differ.
        same = [each for each in before if session.turns.get(each[1].turn, each[1]) == each[1]]
        shared = [each for index, each in enumerate(same) if each[1].turn == index + 1]
        rest = [report for report in own if report.turn > len(shared)]
        # A forced close may have kept the original's last turns from its clients. Those are known by an input that
        # comes before anybody has joined, or by an effect that the service got under the original's key.
        inherited = {bytes.fromhex(body)[8:] for _, body, _ in self.applied[session.original.name]}
        early = enumerate(takewhile(lambda report: report.kind != JOINED, rest), 1)
        count = max((n for n, it in early if it.kind == INPUT or struct.pack("<Q", it.digest) in inherited), default=0)
        return shared + [(session.original if n < count else session, report) for n, report in enumerate(rest)]

    def is_beyond_clients(self, session):
        """A session that no client could reach may have run on for more turns than its restored copy can retell."""
        if not (original := session.original) or not session.turns or not original.turns:
            return False
        return original.was_unserved and min(session.turns) > max(original.turns) + 1 or self.is_beyond_clients(original)

    def judge(self, session):
        history, name = self.history_of(session), session.name[:8]
        last = history[-1][1] if history else None
        is_finished = bool(last and last.state_crc)
        if not session.is_closing:
            self.check(DISCARDS, session.left_as not in (None, "closed", "lost"), f"{name} is {session.left_as}")
            self.check("reopens", is_finished, f"{name} did not serve its last input, and is {session.left_as}")
        elif not session.is_forced:
            self.check("reopens", session.closed_at, f"{name} never closed")
        if self.is_beyond_clients(session):
            self.counts["restores that could not be judged"] += 1
            return
        if not (rerun := self.rerun(session, history)):
            return
        ran, effects = rerun
        is_whole = is_finished or not session.is_forced and session.actors[0].ending in ("closed", "discarded")
        self.check_inputs(session, ran[session], is_whole)
        if session.original:
            for actor in session.original.actors:
                early = [number for number, at in actor.acknowledged_at.items() if at < session.saved_at]
                lacks = [n for n in early if (actor.client, n) not in ran[session.original] and n not in actor.failed]
                self.check("kept", not lacks, f"{name} was restored without inputs {lacks[:3]} of {actor.name}")
        self.check_effects(session, history, effects, is_whole)

    def rerun(self, session, history):
        """The inputs that ran and the effects that were made, by session. None if the history is wrong."""
        model, clock, joined = Model(), 0, set()
        ran, effects, latest = defaultdict(dict), [], defaultdict(int)
        holders = defaultdict(list)
        for actor in self.actors.values():
            holders[actor.session, actor.client].append(actor)
        for owner, seen in history:
            verb, who = PLAIN, (owner, seen.who)
            if seen.kind == INPUT:
                offers = [actor.offered.get(seen.number) for actor in holders[who]]
                offer = next((each for each in offers if each and each.crc == seen.crc), None)
                if not self.check("kept", offer and seen.number > latest[who], f"{seen} is repeated, or not offered"):
                    return None
                verb, latest[who], ran[owner][seen.who, seen.number] = offer.verb, seen.number, offer
            elif seen.kind == JOINED:
                self.check("no divergence", who not in joined, f"client {seen.who} joined twice")
                joined.add(who)
            is_legal = seen.kind in (JOINED, INPUT, ANSWER) or (seen.kind, seen.who) == (TIMER, TICK)
            due = model.run(seen, verb)
            if not self.check("no divergence", due == seen and is_legal and seen.clock >= clock, f"{seen} for {due}"):
                return None
            clock = seen.clock
            if seen.effect > 0:
                effects.append((owner, model.effects[-1]))
        self.counts["turns"] += sum(owner is session for owner, _ in history)
        return ran, effects

    def check_inputs(self, session, ran, is_whole):
        latest = defaultdict(int)
        for client, number in ran:
            latest[client] = max(latest[client], number)
        for actor in session.actors:
            for number in actor.acknowledged_at:
                offer, found = actor.offered[number], ran.get((actor.client, number))
                what = f"{session.name[:8]}: input {number} of {actor.name}, {offer},"
                if number in actor.failed:
                    self.counts["failed inputs"] += 1
                    self.check("no divergence", not found, f"{what} failed and ran")
                    self.check("no divergence", offer.verb in MUST_FAIL | {DEEP}, f"{what} is legal, and failed")
                elif offer.verb in MUST_FAIL:
                    self.check("failures are told", False, f"{what} was acknowledged with no word of its failure")
                elif is_whole or number <= latest[actor.client]:
                    self.check("kept", found == offer, f"{what} was acknowledged, and the history has {found}")
                if offer.verb == DEEP:
                    self.depths[number not in actor.failed].append(offer.argument)
            self.counts["acknowledged inputs"] += len(actor.acknowledged_at)

    def check_effects(self, session, history, effects, is_whole):
        name, answers = session.name[:8], []
        for owner in dict.fromkeys([owner for owner, _ in effects] + [session]):
            made, applied = [body for maker, body in effects if maker is owner], self.applied[owner.name]
            bodies, shared = [body for _, body, _ in applied], min(len(made), len(applied))
            self.check("effects once", bodies[:shared] == made[:shared], f"{name}'s service got effects not made")
            if is_whole:
                # An original may have gone on after its save.
                is_all = len(applied) == len(made) if owner is session else len(applied) >= len(made)
                self.check("effects once", is_all, f"{name} made {len(made)} effects, and {len(applied)} were applied")
            answers += [answer for _, _, answer in applied[: len(made)]] + [None] * (len(made) - len(applied))
        self.counts["effects"] += len(self.applied[session.name])
        if session.closed_at and not session.is_forced:
            # The service has a restored session's earlier effects under the names of the sessions that made them.
            made = Counter(owner for owner, _ in effects)
            applied = sum(at < session.closed_at for owner, count in made.items() for at, _, _ in self.applied[owner.name][:count])
            self.check(DISCARDS, applied >= len(effects), f"{name} was called closed with {applied} of {len(effects)} effects")
        # The app fails on the answers that begin with an odd byte, so those alone leave no turn.
        due = [(200, n, answer and zlib.crc32(bytes.fromhex(answer))) for n, answer in enumerate(answers, 1)]
        due = [each for each, (_, body) in zip(due, effects) if int(body[:2], 16) % 2 == 0]
        seen = [(report.who, report.number, report.crc) for _, report in history if report.kind == ANSWER]
        expected = due if is_whole and not session.is_closing else due[: len(seen)]
        self.check("effects once", seen == expected, f"{name}'s app did not get each answer once, in order")


def judge(out):
    run, happened = json.loads((out / "run.json").read_text()), record.read(out / "faults.jsonl")
    stories = {name: Story(record.read(out / name / "record.jsonl")) for name in run["stories"]}
    samples = sum((story.samples for story in stories.values()), Counter())
    broken = {promise for story in stories.values() for promise, _ in story.wrong}
    by_promise = defaultdict(list)
    for name, story in stories.items():
        for promise, text in story.wrong:
            # One disaster's breach must not hide another's.
            disaster = text.partition(":")[0] if text.startswith("in ") else ""
            by_promise[f"{name}: {promise}", disaster].append(text)
    wrong = [f"{what} ({len(texts)} times): {texts[0]}" for (what, _), texts in by_promise.items()]
    verdict = {
        "seed": run["seed"],
        "wrong": wrong + [f"{kind}: {fields}" for _, kind, *fields in happened if kind in ("crashed", "probe failed")],
        "late": [fields[0] for _, kind, *fields in happened if kind == "late"],
        "reached": Counter(fields[0] for _, kind, *fields in happened if kind == "reached"),
        "own_network": next((fields[0] for _, kind, *fields in happened if kind == "network"), None),
        "promises": {each: "broken" if each in broken else "kept" if samples[each] else "not tested" for each in PROMISES},
        "faults": [fields[1] for _, kind, *fields in happened if kind == "fault"],
        "samples": samples,
        "counts": dict(sorted(sum((story.counts for story in stories.values()), Counter()).items())),
    }
    (out / "verdict.json").write_text(json.dumps(verdict, indent=1))
    return verdict
