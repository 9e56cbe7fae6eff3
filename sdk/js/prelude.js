// What a JavaScript app sees: the globals `statite`, `console` and the timers. docs/javascript.md describes them.
// runtime.c calls this function with the host calls, and sends each event to the object that it returns.
(host) => {
  const DECLINED = [
    "the message is over 64 KiB",
    "too many outputs in one turn, timers, or unanswered effects",
    "the path is not allowed",
    "there is no such asset",
  ];
  const NANOSECONDS_PER_MS = 1e6;
  // As in browsers. It keeps deadlines within 64 bits.
  const LONGEST_DELAY_MS = 2 ** 31 - 1;
  // A timer that repeats would otherwise keep inputs waiting for ever, on a load that never ends.
  const LONGEST_LOAD_MS = 30e3;
  // An interval ends once it has failed this often in a row, or it would suspend the session at every resumption.
  const MOST_FAILED_TICKS = 3;
  // After a failure, an input may wait for this many ticks of the watchdog with no sign of progress.
  const MOST_IDLE_TICKS = 10;
  const TICK_MS = 1e3;
  // This timer only makes sure that there is a turn in which to tick. The app's timers count from 1.
  const WATCHDOG = 0;
  // The host's limit. It has room for one more, which is kept for an input that wakes the others.
  const MOST_UNFINISHED = 16384;
  const TOO_MANY = "too many inputs are waiting for their handlers to finish";
  // What a version exports in place of data begins with this, if its main.js has not loaded.
  const NOT_LOADED = host.encode("\0statite: not loaded\0");

  const timers = new Map();
  const effects = new Map();
  const unhandled = new Map();
  // For each rejected promise that an interval's callback has returned, how many more of its ticks may fail.
  const rejectedTicks = new WeakMap();
  // By timer, the reasons for which the session is to be suspended.
  const suspensions = new Map();
  // The inputs that the host knows to be unfinished, by ticket.
  const unfinished = new Map();
  // runtime.c throws this from an `await` after which a turn has failed.
  const exhausted = new RangeError("what followed an `await` ran out of memory, time or stack");
  // And this from one that waits for a promise which failed code would have resolved.
  const stranded = new Error("what it was waiting for has failed");
  // A handler gets this if it wakes after its input has been reported as failed.
  const abandoned = new Error("the app had failed earlier, and this input's handler then made no progress");
  // The unfinished inputs whose handlers have run in this turn, the timers that it has set and when it set the last,
  // and the last effect that it has made.
  const resumed = new Set();
  let newTimers = [];
  let lastSetAt = 0;
  let lastEffect = 0;
  // The timers that this turn has cancelled, and when each would have been due.
  const cancelled = new Map();
  // A failure has ended some of the app's work half way. Nothing can tell which inputs, now or later, depend on that.
  let isDamaged = false;
  let nextTick;
  let hasAbandoned = false;
  // The oldest unanswered effect at the last tick, and the oldest input that has finished since.
  let slowEffect;
  let oldestFinished = Infinity;
  // The retry is of work that a client's event woke, whose failure does not suspend the session by itself.
  let hasYielded = false;
  // The input that woke it. It is unfinished until that work is, which may include its own.
  let waker;
  // Why this turn is to fail, if it is that of one of `suspensions`.
  let suspension;
  let lastTimer = 0;
  let lastTicket = 0;
  // The input whose turn this is, until its handler has finished.
  let current;
  // What the handler of an input or a joining has returned, in its own turn.
  let returned;
  let isClientsTurn = false;
  let app;
  let isHolding = false;
  // Effects up to this one may have had their answers dropped.
  let lastDoubtfulEffect = 0;
  // The exports of main.js, once it has loaded.
  let loaded;
  let loadEndsAt;
  // Until then, the session's arguments and the clients that have joined, which the app has yet to be given.
  let untold;
  // An upgrade is over when its turn is, so it must not be left waiting for a timer or an answer.
  let isUpgrading = false;
  // The promise of what `exportData` returns.
  let data;

  function checked(result) {
    if (typeof result === "number" && result < 0) throw new Error(DECLINED[-result - 1]);
    return result;
  }

  function granted(call, capability) {
    if (!call) throw new Error(`grant \`${capability}\` in statite.toml, and build again`);
    return call;
  }

  function bytes(value) {
    if (typeof value === "string") return host.encode(value);
    if (value instanceof Uint8Array) return value;
    throw new TypeError("expected a string or a Uint8Array");
  }

  // JavaScript would make 0 of `undefined`, and so send the output to another client. An object's key is a string.
  function numbered(client) {
    if (client === client >>> 0 || client === String(client >>> 0)) return client >>> 0;
    throw new TypeError(`expected a client's number, not ${show(client)}`);
  }

  function show(value) {
    if (value instanceof Error) return `${value} ${value.stack ?? ""}`.replace(/\s+/g, " ").trim();
    try {
      return typeof value === "object" ? JSON.stringify(value) : String(value);
    } catch {
      return Object.prototype.toString.call(value);
    }
  }

  function schedule(id, delay, fire) {
    const wait = Math.min(Math.max(Number(delay) || 0, 0), LONGEST_DELAY_MS) * NANOSECONDS_PER_MS;
    const due = (lastSetAt = host.clock()) + wait;
    checked(granted(host.timer_set, "timers")(id, due));
    newTimers.push((fire.timer = { due }));
    timers.set(id, fire);
    return id;
  }

  function cancel(id) {
    const fire = take(timers, id);
    if (!fire) return;
    cancelled.set(fire.timer, fire.timer.due);
    fire.timer.due = 0;
    host.timer_cancel(id);
  }

  function take(map, key) {
    const value = map.get(key);
    map.delete(key);
    return value;
  }

  globalThis.statite = {
    text: (value) => host.decode(bytes(value)),
    bytes,
    send: (client, payload) => void checked(host.send(numbered(client), bytes(payload))),
    broadcast: (payload) => void checked(host.broadcast(bytes(payload))),
    clock: () => host.clock() / NANOSECONDS_PER_MS,
    asset: (name) => checked(host.asset(name)),
    probe: () => granted(host.probe, "probe")(),
    random(length) {
      const result = new Uint8Array(length);
      host.random(result);
      return result;
    },
    effect(path, body = "") {
      lastEffect = checked(granted(host.effect, "service")(bytes(path), bytes(body)));
      return new Promise((resolve) => effects.set(lastEffect, resolve));
    },
  };

  const logAt = (level) => (...values) => host.log?.(level, bytes(values.map(show).join(" ")));
  globalThis.console = { error: logAt(0), warn: logAt(1), info: logAt(2), log: logAt(2), debug: logAt(3) };

  // A callback's result is dropped. To wait for it would be one more promise, whose rejection the app could not handle.
  globalThis.setTimeout = (callback, delay, ...args) => schedule(++lastTimer, delay, () => void callback(...args));
  globalThis.setInterval = (callback, delay, ...args) => {
    const id = ++lastTimer;
    const spare = { failures: MOST_FAILED_TICKS - 1 };
    function fire() {
      schedule(id, delay, fire);
      let hasFailed = true;
      try {
        const result = callback(...args);
        hasFailed = unhandled.has(result);
        if (hasFailed) rejectedTicks.set(result, spare);
      } finally {
        if (!hasFailed) spare.failures = MOST_FAILED_TICKS - 1;
        else if (spare.failures < 0) cancel(id);
      }
    }
    // A retry calls this even if it drops the call of `fire`.
    fire.prepare = () => spare.failures-- > 0 && schedule(id, delay, fire);
    return schedule(id, delay, fire);
  };
  // An id that has been an object's key is a string.
  globalThis.clearTimeout = globalThis.clearInterval = (id) => cancel(typeof id === "string" ? Number(id) : id);

  function required(main, name) {
    if (typeof main[name] !== "function") throw new TypeError(`main.js must export a function \`${name}\``);
    return main[name];
  }

  // A top-level `await` makes loading last for several turns. An input is acknowledged with its own turn, and cannot be
  // reported as failed after that, so inputs must wait in the host and not here.
  function load() {
    [isHolding, loadEndsAt] = [true, host.clock() + LONGEST_LOAD_MS * NANOSECONDS_PER_MS];
    host.hold_inputs(1);
    app = import("main.js").then((main) => {
      required(main, "input");
      endHold();
      untold = undefined;
      return (loaded = main);
    });
    return app;
  }

  function start(args) {
    untold = { args, clients: [] };
    return load().then((main) => main.start?.(args));
  }

  // An event that fails during the hold is dropped with no retry, so this is the only sign of it.
  function endHold() {
    if (isHolding && !host.inputs_held()) [isDamaged, lastDoubtfulEffect] = [true, Math.max(0, ...effects.keys())];
    isHolding = false;
    host.hold_inputs(0);
  }

  const oldestUnanswered = () => effects.keys().find((effect) => effect > lastDoubtfulEffect);

  // Failing this turn would hold up other inputs that wait for its event. So a timer fails in its place.
  function suspend(reason) {
    if (!isUpgrading && host.timer_set?.(++lastTimer, host.clock()) === 0) suspensions.set(lastTimer, reason);
  }

  function end(ticket, failure) {
    host.input_ended(take(unfinished, ticket).client, ticket, bytes(failure));
  }

  // runtime.c finds the input that waits for a job by this function and its first argument.
  async function handle(handling, payload) {
    if (!loaded) throw new Error("main.js has not finished loading, and what it waits for has failed or will not come");
    const { client, ticket } = (current = waker = handling);
    let failure = "";
    isClientsTurn = true;
    try {
      await (returned = handling.result = Promise.resolve(loaded.input(client, payload)));
    } catch (error) {
      if (current === handling) throw error;
      if (!unfinished.has(ticket)) return;
      failure = `an input from client ${client} failed after waiting: ${show(error)}`;
      isDamaged = true;
      if (![exhausted, stranded, abandoned].includes(error)) suspend(failure);
    }
    if (current === handling) current = undefined;
    handling.hasReturned = true;
    if (!unfinished.has(ticket) || (handling === waker && !failure)) return;
    oldestFinished = Math.min(oldestFinished, ticket);
    end(ticket, failure);
  }

  function joined(client) {
    // The job holds the app's function itself, so that a retry can tell what that could have resolved.
    const handler = loaded?.joined;
    isClientsTurn = true;
    untold?.clients.push(client);
    app.then((main) => (returned = (handler ?? main.joined)?.(client)));
  }

  function track(handling) {
    const { client, ticket } = handling;
    if (host.input_continues(client, ticket) !== 0) {
      collected();
      // Nobody could be told if it failed later.
      if (host.input_continues(client, ticket) !== 0) throw TOO_MANY;
    }
    unfinished.set(ticket, { client, handling: new WeakRef(handling), idleTicks: 0, timersByTurn: [], effect: 0 });
  }

  // A handler that has become garbage was waiting for something that failed.
  function collected() {
    for (const [ticket, { handling }] of unfinished) {
      if (!handling.deref()) end(ticket, "what its handler was waiting for has failed");
    }
  }

  // What began before an input, or after its handler last ran, is others' work.
  const isOwnWork = (handling, date) => date >= handling.date && date <= handling.lastRan;

  // The next job goes on with something that began in the turn `date`, and `nearest` waits for it.
  function resuming(nearest, date) {
    // Its client has been told that it failed.
    if (!unfinished.has(nearest.ticket) && isOwnWork(nearest, date)) host.reject_next_job(abandoned);
    // Only the watchdog needs the others that wait for it. Finding them for each job of a queue would take too long.
    for (const handling of isDamaged && !resumed.has(nearest.ticket) ? host.waiting_calls(handle) : [nearest]) {
      if (unfinished.has(handling.ticket) && isOwnWork(handling, date)) handling.lastRan = host.turns();
      resumed.add(handling.ticket);
    }
  }

  function abandon(ticket, failure = abandoned.message) {
    hasAbandoned = isDamaged = true;
    end(ticket, failure);
  }

  const hasOneAfter = (now) => (turnsTimers) => turnsTimers.some(({ due }) => due > now);

  // Ticks are counted, and not time, so that a suspension does not use up the wait.
  function tick() {
    const [now, oldestEffect] = [host.clock(), oldestUnanswered()];
    const awaitsService = oldestEffect !== undefined && oldestEffect === slowEffect;
    for (const [ticket, input] of unfinished) {
      const isBusy = input.timersByTurn.some(hasOneAfter(now)) || effects.has(input.effect);
      // It may be in a queue behind the one that has finished.
      if (ticket > oldestFinished || isBusy) input.idleTicks = 0;
      else if (!awaitsService && ++input.idleTicks >= MOST_IDLE_TICKS) abandon(ticket);
    }
    [slowEffect, oldestFinished, nextTick] = [oldestEffect, Infinity, undefined];
  }

  function endEvent(failure = "") {
    if (unfinished.has(waker?.ticket)) {
      if (failure) abandon(waker.ticket, failure);
      else if (waker.hasReturned) end(waker.ticket, "");
      else if (unfinished.size > MOST_UNFINISHED) abandon(waker.ticket, TOO_MANY);
      else resumed.add(waker.ticket);
    }
    waker = suspension = undefined;
    watch();
  }

  // A cancelled timer excuses the inputs that waited for it only as far as another may have been set in its place.
  function replaceCancelled() {
    const latest = newTimers.reduce((latest, { due }) => Math.max(latest, due), 0);
    for (const [timer, due] of cancelled) timer.due = Math.min(due, latest);
    cancelled.clear();
  }

  function watch() {
    if (cancelled.size > 0) replaceCancelled();
    for (const ticket of resumed) {
      const input = unfinished.get(ticket);
      if (!input) continue;
      input.idleTicks = 0;
      if (newTimers.length) input.timersByTurn = [newTimers, ...input.timersByTurn.filter(hasOneAfter(lastSetAt))];
      input.effect = Math.max(input.effect, lastEffect);
    }
    resumed.clear();
    if (newTimers.length) newTimers = [];
    lastEffect = 0;
    if (nextTick && host.clock() >= nextTick) tick();
    if (!isDamaged || unfinished.size === 0) return;
    nextTick ??= host.clock() + TICK_MS * NANOSECONDS_PER_MS;
    if (host.timer_set) host.timer_set(WATCHDOG, nextTick);
    // Without timers, no event is sure to come after the last answer.
    else if (!oldestUnanswered()) for (const ticket of unfinished.keys()) abandon(ticket);
  }

  // Nothing waits for a timer that an earlier version set.
  function timer(id) {
    suspension = take(suspensions, id);
    const fire = take(timers, id);
    // A retry would take a job that it drops for the app's failed code, even if that job had no callback.
    if (!fire) return;
    fire.prepare?.();
    return Promise.resolve().then(fire);
  }

  const saysNotLoaded = (payload) => NOT_LOADED.every((byte, at) => payload[at] === byte);

  async function importData(payload) {
    if (saysNotLoaded(payload)) {
      payload = payload.slice(NOT_LOADED.length);
      // Otherwise it is an app's own data, which happens to begin in that way.
      if (!saysNotLoaded(payload)) {
        const [args, clients] = JSON.parse(host.decode(payload));
        start(Uint8Array.from(args));
        return clients.forEach(joined);
      }
    }
    isUpgrading = true;
    await required(await load(), "importData")(payload);
    isUpgrading = false;
  }

  // Not async, so that runtime.c sees the very job in which the app's own promise is resolved.
  function exportData() {
    [isUpgrading, current, waker] = [true, undefined, undefined];
    unhandled.clear();
    try {
      const exporting = loaded ? required(loaded, "exportData") : () => JSON.stringify([[...untold.args], untold.clients]);
      data = Promise.resolve(exporting());
    } catch (error) {
      throw show(error);
    }
  }

  function exported(value) {
    if (unhandled.size > 0) throw show(unhandled.values().next().value);
    if (value === undefined) throw "`exportData` must return a string or bytes, and cannot wait for a later turn";
    const payload = bytes(value);
    if (!loaded || saysNotLoaded(payload)) host.export_data(NOT_LOADED);
    host.export_data(payload);
    // No job runs from here on, so `handle` would not end these, and the upgrade would fail them.
    for (const [ticket, { handling }] of unfinished) {
      if (host.is_fulfilled(handling.deref()?.result)) end(ticket, "");
    }
    // The next version has no callbacks for them, and they would count towards its limit.
    for (const id of [WATCHDOG, ...timers.keys(), ...suspensions.keys()]) host.timer_cancel?.(id);
  }

  // Handlers run inside promises, so what they throw is reported in the same way whether or not they are async.
  return {
    start,
    import: importData,
    export: exportData,
    exported,
    get data() {
      return data;
    },
    joined,
    input: (client, payload) =>
      handle({ client, ticket: ++lastTicket, date: host.turns(), lastRan: host.turns() }, payload),
    handle,
    resuming,
    timer,
    // Nothing waits for an answer that an earlier version asked for.
    answer: (effect, status, body) => take(effects, effect)?.(body ? { status, body } : Promise.reject(exhausted)),
    rejected: (promise, reason) => reason !== abandoned && unhandled.set(promise, reason),
    handled(promise) {
      if (unhandled.delete(promise) && rejectedTicks.has(promise)) rejectedTicks.get(promise).failures = MOST_FAILED_TICKS - 1;
    },
    exhausted,
    stranded,
    get hasUnfinished() {
      return unfinished.size > 0;
    },
    get hasWaiting() {
      return unfinished.size > 0 || hasAbandoned;
    },
    // A timer or an answer that is still to come may do the work of an input that was failed now, as from a queue.
    get mayRejectWithinReach() {
      return unhandled.size > 0 && timers.size === 0 && !oldestUnanswered();
    },
    // An event that has failed already must fail in its own turn, which is then undone.
    get mayYield() {
      return isClientsTurn && unfinished.size > 0 && unhandled.size === 0 && !host.is_rejected(returned);
    },
    // The app's code cannot resolve a promise through these.
    get private() {
      return [timers, effects, loaded];
    },
    retried() {
      const failure = hasYielded && unhandled.size > 0 ? show(unhandled.values().next().value) || "no reason" : "";
      if (failure) suspend(failure);
      unhandled.clear();
      [returned, isClientsTurn, hasYielded, isDamaged] = [undefined, false, false, true];
      endEvent(failure);
    },
    collected,
    finish(yields) {
      if (suspension) throw suspension;
      if (current || (yields && waker)) track(waker);
      current = returned = undefined;
      [isClientsTurn, hasYielded] = [false, yields];
      if (yields) return;
      endEvent();
      if (!loaded && effects.size === 0 && host.clock() > loadEndsAt) endHold();
      if (unhandled.size > 0) throw show(unhandled.values().next().value);
      if (isUpgrading) throw "`importData` cannot wait for a later turn";
    },
  };
}
