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

  const timers = new Map();
  const effects = new Map();
  const unhandled = new Map();
  // The inputs that the host knows to be unfinished, by ticket.
  const unfinished = new Map();
  // runtime.c throws this from an `await` after which a turn has failed.
  const exhausted = new RangeError("what followed an `await` ran out of memory, time or stack");
  // And this from one that waits for a promise which failed code would have resolved.
  const stranded = new Error("what it was waiting for has failed");
  let lastTimer = 0;
  let lastTicket = 0;
  // The input whose turn this is, until its handler has finished.
  let current;
  // What the handler of an input or a joining has returned, in its own turn.
  let returned;
  let isClientsTurn = false;
  let app;
  // The exports of main.js, once it has loaded.
  let loaded;
  // An upgrade is over when its turn is, so it must not be left waiting for a timer or an answer.
  let isUpgrading = false;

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
    checked(granted(host.timer_set, "timers")(id, host.clock() + wait));
    timers.set(id, fire);
    return id;
  }

  function take(map, key) {
    const value = map.get(key);
    map.delete(key);
    return value;
  }

  globalThis.statite = {
    text: (value) => host.decode(bytes(value)),
    bytes,
    send: (client, payload) => void checked(host.send(client, bytes(payload))),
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
      const effect = checked(granted(host.effect, "service")(bytes(path), bytes(body)));
      return new Promise((resolve) => effects.set(effect, resolve));
    },
  };

  const logAt = (level) => (...values) => host.log?.(level, bytes(values.map(show).join(" ")));
  globalThis.console = { error: logAt(0), warn: logAt(1), info: logAt(2), log: logAt(2), debug: logAt(3) };

  globalThis.setTimeout = (callback, delay, ...args) => schedule(++lastTimer, delay, () => callback(...args));
  globalThis.setInterval = (callback, delay, ...args) => {
    const id = ++lastTimer;
    return schedule(id, delay, function fire() {
      schedule(id, delay, fire);
      return callback(...args);
    });
  };
  globalThis.clearTimeout = globalThis.clearInterval = (id) => {
    if (timers.delete(id)) host.timer_cancel(id);
  };

  function required(main, name) {
    if (typeof main[name] !== "function") throw new TypeError(`main.js must export a function \`${name}\``);
    return main[name];
  }

  // A top-level `await` makes loading last for several turns. An input is acknowledged with its own turn, and cannot be
  // reported as failed after that, so inputs must wait in the host and not here.
  function load() {
    host.hold_inputs(1);
    app = import("main.js").then((main) => {
      required(main, "input");
      host.hold_inputs(0);
      return (loaded = main);
    });
    return app;
  }

  async function input(client, payload) {
    if (!loaded) throw new Error("main.js has not finished loading, and what it waits for has failed or will not come");
    const handling = (current = { client, ticket: ++lastTicket });
    let failure = "";
    isClientsTurn = true;
    try {
      await (returned = loaded.input(client, payload));
    } catch (error) {
      if (current === handling) throw error;
      failure = `an input from client ${client} failed after waiting: ${show(error)}`;
      // Failing this turn would hold up other inputs that wait for its event. So a timer fails in its place.
      if (error !== exhausted && error !== stranded && !isUpgrading && host.timer_set) {
        schedule(++lastTimer, 0, () => {
          throw failure;
        });
      }
    }
    if (current === handling) current = undefined;
    if (unfinished.delete(handling.ticket)) host.input_ended(client, handling.ticket, bytes(failure));
  }

  function joined(client) {
    // The job holds the app's function itself, so that a retry can tell what that could have resolved.
    const handler = loaded?.joined;
    isClientsTurn = true;
    app.then((main) => (returned = (handler ?? main.joined)?.(client)));
  }

  function track(handling) {
    const { client, ticket } = handling;
    if (host.input_continues(client, ticket) !== 0) {
      collected();
      // Nobody could be told if it failed later.
      if (host.input_continues(client, ticket) !== 0) throw "too many inputs are waiting for their handlers to finish";
    }
    unfinished.set(ticket, { client, handling: new WeakRef(handling) });
  }

  // A handler that has become garbage was waiting for something that failed.
  function collected() {
    for (const [ticket, { client, handling }] of unfinished) {
      if (handling.deref()) continue;
      unfinished.delete(ticket);
      host.input_ended(client, ticket, bytes("what its handler was waiting for has failed"));
    }
  }

  async function upgrade(step) {
    isUpgrading = true;
    await step();
    isUpgrading = false;
  }

  // Handlers run inside promises, so what they throw is reported in the same way whether or not they are async.
  return {
    start: (args) => load().then((main) => main.start?.(args)),
    import: (data) => upgrade(async () => required(await load(), "importData")(data)),
    export: () => upgrade(async () => host.export_data(bytes(await required(await app, "exportData")()))),
    joined,
    input,
    // Nothing waits for a timer or an answer that an earlier version asked for.
    timer: (id) => Promise.resolve().then(take(timers, id)),
    answer: (effect, status, body) => take(effects, effect)?.({ status, body }),
    rejected: (promise, reason) => unhandled.set(promise, reason),
    handled: (promise) => unhandled.delete(promise),
    exhausted,
    stranded,
    get hasUnfinished() {
      return unfinished.size > 0;
    },
    get hasUnhandled() {
      return unhandled.size > 0;
    },
    // An event that has failed already must fail in its own turn, which is then undone.
    get mayYield() {
      return isClientsTurn && unfinished.size > 0 && unhandled.size === 0 && !host.is_rejected(returned);
    },
    // The app's code cannot resolve a promise through these.
    get private() {
      return [timers, effects, loaded];
    },
    // The failure has suspended the session once already.
    retried() {
      unhandled.clear();
      [returned, isClientsTurn] = [undefined, false];
    },
    collected,
    finish(hasYielded) {
      if (current) track(current);
      current = returned = undefined;
      isClientsTurn = false;
      if (hasYielded) return;
      if (!loaded && effects.size === 0 && host.clock() > LONGEST_LOAD_MS * NANOSECONDS_PER_MS) host.hold_inputs(0);
      if (unhandled.size > 0) throw show(unhandled.values().next().value);
      if (isUpgrading) throw "`exportData` and `importData` cannot wait for a later turn";
    },
  };
}
