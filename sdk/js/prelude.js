// What a JavaScript app sees: the globals `statite`, `console` and the timers. docs/javascript.md describes them.
// runtime.c calls this function with the host calls, and sends each event to the object that it returns.
(host) => {
  const DECLINED = [
    "the message is over 64 KiB, the job's arguments or the transient output are over 1 MiB, or the call is over 12 MiB",
    "too many outputs in one turn, timers, or unanswered effects, calls or jobs",
    "the method, header or path is not allowed, or the call cannot be made here",
    "there is no such asset, worker or service",
  ];
  const JOB_STATUSES = ["done", "failed", "timedOut", "cancelled", "unavailable"];
  // By the status that stands for each.
  const UNANSWERED = { "-1": "notSent", "-2": "unknown" };
  const DEPARTURES = ["away", "expired", "fell_behind", "barred"];
  const NANOSECONDS_PER_MS = 1e6;
  // 200 years, which keeps deadlines within 64 bits.
  const LONGEST_DELAY_MS = 200 * 365 * 86400e3;
  // A timer that repeats would otherwise keep inputs waiting for ever, on a load that never ends.
  const LONGEST_LOAD_MS = 30e3;
  // An interval ends once it has failed this often in a row, or it would suspend the session at every resumption.
  const MOST_FAILED_TICKS = 3;
  // The host's limit. It has room for one more, which is kept for an input that wakes the others.
  const MOST_UNFINISHED = 16384;
  // What a version exports in place of data begins with this, if its main.js has not loaded.
  const NOT_LOADED = host.encode("\0statite: not loaded\0");

  const timers = new Map();
  const effects = new Map();
  const calls = new Map();
  const submitted = new Map();
  const unhandled = new Map();
  // For each rejected promise that an interval's callback has returned, how many more of its ticks may fail.
  const rejectedTicks = new WeakMap();
  // The inputs that the host knows to be unfinished, by ticket.
  const unfinished = new Map();
  // runtime.c throws this from an `await` after which a turn has failed.
  const exhausted = new RangeError("what followed an `await` ran out of memory, time or stack");
  // The event's first turn is over, so a failure could no longer undo the whole event.
  let isPastFirstTurn = false;
  // The event is being retried after a suspension, and one of its jobs has run out of something.
  let isRetry = false;
  let hasRunOut = false;
  // Why the session is to be suspended once the event has been handled.
  let suspension;
  let lastTimer = 0;
  let lastTicket = 0;
  // The input whose turn this is, until its handler has finished.
  let current;
  // What the handler of an input or a joining has returned, in its own turn.
  let returned;
  let isClientsTurn = false;
  // What `start`, `joined`, `left` and `returned` have returned, if it may not have settled. The host knows only of inputs' handlers.
  let otherHandlers = [];
  let app;
  // The exports of main.js, once it has loaded.
  let loaded;
  let loadEndsAt;
  // Until then, the session's arguments and who has joined, left and returned, which the app has yet to be given.
  let untold;
  // An upgrade is over when its turn is, so it must not be left waiting for a timer or an answer.
  let isUpgrading = false;
  // The promise of what `exportData` returns.
  let data;
  // In a worker, the exports of its module, and whether a job has yet to return.
  let worker;
  let isInJob = false;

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

  function transient(payload, { track = 0, dependent = false } = {}) {
    if (track !== (track & 15)) throw new RangeError(`expected a track from 0 to 15, not ${show(track)}`);
    return [track, dependent ? 1 : 0, bytes(payload)];
  }

  // It is read straight into its array, so a large one needs no room for a second copy.
  function asset(name, { offset = 0, length = Infinity } = {}) {
    const isCount = (count) => count >= 0 && count === Math.floor(count);
    if (!isCount(offset) || !isCount(length)) throw new RangeError("expected an offset and a length in whole bytes");
    const path = bytes(String(name));
    const size = checked(host.asset_read(path, 0, new Uint8Array()));
    const part = new Uint8Array(Math.min(length, Math.max(size - offset, 0)));
    if (part.length > 0) host.asset_read(path, offset, part);
    return part;
  }

  function show(value) {
    try {
      if (value instanceof Error) return `${value} ${value.stack ?? ""}`.replace(/\s+/g, " ").trim();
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

  function cancel(id) {
    if (timers.delete(id)) host.timer_cancel(id);
  }

  function take(map, key) {
    const value = map.get(key);
    map.delete(key);
    return value;
  }

  function call(service, path, { json, body, method, headers = {}, timeout } = {}) {
    if (timeout !== undefined && !(timeout > 0)) throw new RangeError(`expected a timeout above 0, not ${show(timeout)}`);
    const fields = Object.entries(headers);
    if (json !== undefined) {
      body = JSON.stringify(json);
      if (!fields.some(([name]) => name.toLowerCase() === "content-type")) fields.push(["content-type", "application/json"]);
    }
    const parts = [service, method ?? (body === undefined || body === null ? "GET" : "POST"), path, body ?? ""].map(bytes);
    const wait = Math.ceil(Math.min(timeout ?? 0, LONGEST_DELAY_MS) * NANOSECONDS_PER_MS);
    const number = checked(granted(host.call, "services")(...parts, wait, ...fields.flat().map((it) => bytes(String(it)))));
    return new Promise((resolve) => calls.set(number, resolve));
  }

  function answerHeaders() {
    const [text, headers] = [new Uint8Array(host.answer_headers(new Uint8Array())), Object.create(null)];
    host.answer_headers(text);
    for (const [, name, value] of host.decode(text).matchAll(/([^:\n]+): ([^\n]*)/g)) {
      headers[name] = name in headers ? `${headers[name]}, ${value}` : value;
    }
    return headers;
  }

  function callResult(number, status, body, cut) {
    const outcome = UNANSWERED[status];
    const giveUp = () => void checked(host.call_give_up(number));
    if (outcome) return { outcome, ok: false, why: body ? host.decode(body) : exhausted.message, giveUp };
    // An answer that there is no room for must not pass for a call that has failed.
    [body, cut] = body ? [body, cut] : [new Uint8Array(), true];
    const text = () => host.decode(body);
    const json = () => JSON.parse(text());
    return { outcome: "answered", ok: status >= 200 && status < 300, status, headers: answerHeaders(), body, cut, text, json };
  }

  // Nothing waits for a call that an earlier version made.
  function callDone(number, ...details) {
    const [result, resolve] = [callResult(number, ...details), take(calls, number)];
    if (resolve) return void resolve(result);
    // Loading may await a call that is queued behind this one.
    if (!loaded && result.outcome === "unknown") result.giveUp();
    app.then((main) => watched(main.inheritedCall?.(result)));
  }

  globalThis.statite = {
    text: (value) => host.decode(bytes(value)),
    bytes,
    send: (client, payload) => checked(host.send(numbered(client), bytes(payload))) === 0,
    broadcast: (payload) => void checked(host.broadcast(bytes(payload))),
    sendTransient: (client, ...rest) => void checked(host.send_transient(numbered(client), ...transient(...rest))),
    broadcastTransient: (...rest) => void checked(host.broadcast_transient(...transient(...rest))),
    clock: () => host.clock() / NANOSECONDS_PER_MS,
    asset,
    call,
    probe: () => granted(host.probe, "probe")(),
    random(length) {
      const result = new Uint8Array(length);
      host.random(result);
      return result;
    },
    job(name, args = "", { continues = false } = {}) {
      if (!host.job_submit) throw new Error("name a worker in statite.toml, and build again");
      const job = checked(host.job_submit(bytes(name), bytes(args), continues ? 1 : 0));
      return new Promise((resolve) => submitted.set(job, resolve));
    },
    effect(path, body = "") {
      const effect = checked(granted(host.effect, "service")(bytes(path), bytes(body)));
      return new Promise((resolve) => effects.set(effect, resolve));
    },
  };

  const logAt = (level) => (...values) => host.log?.(level, bytes(values.map(show).join(" ")));
  globalThis.console = { error: logAt(0), warn: logAt(1), info: logAt(2), log: logAt(2), debug: logAt(3) };

  // QuickJS's own makes a job with no promise, which a retry could not reject.
  globalThis.queueMicrotask = (callback) => {
    if (typeof callback !== "function") throw new TypeError("not a function");
    Promise.resolve().then(() => void callback());
  };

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

  function required(main, name, who = "main.js") {
    if (typeof main[name] !== "function") throw new TypeError(`${who} must export a function \`${name}\``);
    return main[name];
  }

  // A top-level `await` makes loading last for several turns. An input is acknowledged with its own turn, and cannot be
  // reported as failed after that, so inputs must wait in the host and not here.
  function load() {
    loadEndsAt = host.clock() + LONGEST_LOAD_MS * NANOSECONDS_PER_MS;
    host.hold_inputs(1);
    app = import("main.js").then((main) => {
      required(main, "input");
      host.hold_inputs(0);
      if (!("closing" in main)) host.decline_closing();
      untold = undefined;
      return (loaded = main);
    });
    return app;
  }

  const isPending = (promise) => !host.is_fulfilled(promise) && !host.is_rejected(promise);

  function watched(result) {
    if (typeof result?.then !== "function") return result;
    const promise = Promise.resolve(result);
    otherHandlers = [...otherHandlers, promise].filter(isPending);
    return promise;
  }

  function start(args) {
    untold = { args, clients: [], events: [] };
    return load().then((main) => watched(main.start?.(args)));
  }

  function end(ticket, failure) {
    host.input_ended(take(unfinished, ticket).client, ticket, bytes(failure));
  }

  // An input's outcome is that of its handler's promise. runtime.c knows a waiting handler by this function.
  async function handle(client, payload) {
    if (!loaded) throw new Error("main.js has not finished loading, and what it waits for has failed or will not come");
    const input = (current = { client, ticket: ++lastTicket });
    let failure = "";
    isClientsTurn = true;
    try {
      returned = input.result = Promise.resolve(loaded.input(client, payload));
      payload = undefined;
      await returned;
    } catch (error) {
      if (current === input) throw error;
      // It was this function that ran out, after the handler had returned.
      if (host.is_fulfilled(input.result)) return end(input.ticket, "");
      failure = `an input from client ${client} failed after waiting: ${show(error)}`;
      if (error !== exhausted && host.timer_set) suspension ??= failure;
    }
    if (current === input) current = undefined;
    else end(input.ticket, failure);
  }

  function joined(client) {
    isClientsTurn = true;
    untold?.clients.push(client);
    untold?.events.push(["joined", client]);
    app.then((main) => (returned = watched(main.joined?.(client))));
  }

  const wants = (handler) => !loaded || typeof loaded[handler] === "function";

  // A failure to load has been reported already, and must not suspend the session again whenever a client leaves.
  function presence(handler, ...args) {
    isClientsTurn = true;
    untold?.events.push([handler, ...args]);
    app.then((main) => wants(handler) && (returned = watched(main[handler](...args))), () => {});
  }

  function endFirstTurn() {
    if (current) {
      const { client, ticket } = current;
      // Nobody could be told if it failed later.
      if (host.input_continues(client, ticket) !== 0) throw "too many inputs are waiting for their handlers to finish";
      unfinished.set(ticket, current);
    }
    current = returned = undefined;
    isClientsTurn = false;
  }

  function throwUnhandled() {
    for (const reason of unhandled.values()) throw show(reason);
  }

  // Nothing can tell which input these belong to, if any. So only the operator is told.
  function suspendForUnhandled() {
    const reasons = [...unhandled.values()];
    // The session has already been suspended for whatever failed the first try.
    const news = isRetry ? reasons.filter((reason) => hasRunOut && reason !== exhausted) : reasons;
    if (news.length > 0) suspension ??= `nothing caught ${show(news[0])}`;
    for (const reason of new Set(reasons)) logAt(0)("nothing caught", reason);
    unhandled.clear();
  }

  // Nothing waits for a timer that an earlier version set.
  function timer(id) {
    const fire = take(timers, id);
    fire?.prepare?.();
    return Promise.resolve().then(fire);
  }

  const saysNotLoaded = (payload) => NOT_LOADED.every((byte, at) => payload[at] === byte);

  async function importData(payload) {
    if (saysNotLoaded(payload)) {
      payload = payload.slice(NOT_LOADED.length);
      // Otherwise it is an app's own data, which happens to begin in that way.
      if (!saysNotLoaded(payload)) {
        // An earlier SDK lists only the clients that have joined.
        const [args, clients, events = clients.map((client) => ["joined", client])] = JSON.parse(host.decode(payload));
        start(Uint8Array.from(args));
        return events.forEach(([handler, ...rest]) => (handler === "joined" ? joined(...rest) : presence(handler, ...rest)));
      }
    }
    isUpgrading = true;
    await required(await load(), "importData")(payload);
    isUpgrading = false;
  }

  // Not async, so that runtime.c sees the very job in which the app's own promise is resolved.
  function exportData() {
    isUpgrading = true;
    unhandled.clear();
    try {
      const untoldData = () => JSON.stringify([[...untold.args], untold.clients, untold.events]);
      const exporting = loaded ? required(loaded, "exportData") : untoldData;
      data = Promise.resolve(exporting());
    } catch (error) {
      throw show(error);
    }
  }

  function exported(value) {
    throwUnhandled();
    if (value === undefined) throw "`exportData` must return a string or bytes, and cannot wait for a later turn";
    const payload = bytes(value);
    if (!loaded || saysNotLoaded(payload)) host.export_data(NOT_LOADED);
    host.export_data(payload);
    // No job runs from here on, so `handle` would not end these, and the upgrade would fail them.
    for (const [ticket, { result }] of unfinished) {
      if (host.is_fulfilled(result)) end(ticket, "");
    }
    // The next version has no callbacks for them, and they would count towards its limit.
    for (const id of timers.keys()) host.timer_cancel(id);
  }

  async function runJob(flags, args) {
    if (!worker) throw new Error("the worker's module waits for something that will not come");
    isInJob = true;
    const result = await required(worker, "run", "a worker")(args, { isWarmUp: (flags & 1) > 0, hasLostState: (flags & 2) > 0 });
    host.job_return(bytes(result ?? ""));
    isInJob = false;
  }

  // Handlers run inside promises, so what they throw is reported in the same way whether or not they are async.
  return {
    start,
    import: importData,
    export: exportData,
    exported,
    get hasOtherHandlers() {
      return otherHandlers.some(isPending);
    },
    get data() {
      return data;
    },
    joined,
    left: (client, why) => presence("left", client, DEPARTURES[why]),
    returned: (client, afresh) => presence("returned", client, afresh > 0),
    get wantsLeft() {
      return wants("left");
    },
    get wantsReturned() {
      return wants("returned");
    },
    input: handle,
    handle,
    timer,
    // Nothing waits for an answer that an earlier version asked for.
    answer: (effect, status, body, cut) => take(effects, effect)?.(body ? { status, body, cut } : Promise.reject(exhausted)),
    callDone,
    closing: (within) => void app.then((main) => watched(main.closing?.(within / NANOSECONDS_PER_MS)), () => {}),
    get wantsClosing() {
      return wants("closing");
    },
    jobDone: (job, status, body) =>
      take(submitted, job)?.(body ? { status: JOB_STATUSES[status], body } : Promise.reject(exhausted)),
    startWorker: (name) => import(`workers/${host.decode(name)}.js`).then((module) => (worker = module)),
    runJob,
    // A job that has no promise, such as a `FinalizationRegistry`'s callback.
    threw: (reason) => Promise.reject(reason),
    rejected: (promise, reason) => unhandled.set(promise, reason),
    handled(promise) {
      if (unhandled.delete(promise) && rejectedTicks.has(promise)) rejectedTicks.get(promise).failures = MOST_FAILED_TICKS - 1;
    },
    exhausted,
    // An event that has failed already must fail in its own turn, which is then undone.
    get mayYield() {
      const hasRoom = unfinished.size <= MOST_UNFINISHED;
      return isClientsTurn && hasRoom && unfinished.size > 0 && unhandled.size === 0 && !host.is_rejected(returned);
    },
    yield() {
      endFirstTurn();
      isPastFirstTurn = true;
    },
    retry: () => (isPastFirstTurn = isRetry = true),
    ranOut: () => (hasRunOut = true),
    finish() {
      endFirstTurn();
      if (isPastFirstTurn) suspendForUnhandled();
      else if (unhandled.size > 0) throwUnhandled();
      isPastFirstTurn = isRetry = hasRunOut = false;
      if (!loaded && effects.size + calls.size + submitted.size === 0 && host.clock() > loadEndsAt) host.hold_inputs(0);
      if (isUpgrading) throw "`importData` cannot wait for a later turn";
      if (isInJob) throw "the job waits for something that will not come";
    },
    get hasSuspension() {
      return suspension !== undefined;
    },
    get suspension() {
      return suspension;
    },
    resumed: () => (suspension = undefined),
  };
}
