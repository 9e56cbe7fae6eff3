// A client for `statite terminal`, as docs/terminal-protocol.md describes it. It numbers inputs, keeps
// them until they are acknowledged, reconnects by itself, and delivers outputs once and in order.

const RECONNECT_MS = 200;
/** A terminal that is silent for this long is lost. A client that has lost one, and has had no service for as long, reports a refusal itself. */
const REFUSE_MS = 1800;
/** Nothing is heard while a message arrives, which on a very slow link looks the same. So that wait can grow, up to this. */
const LONGEST_SILENCE_MS = 120_000;
/** The first message of a connection takes several round trips. The wait for it grows too, up to this. */
const LONGEST_OPENING_MS = 4 * REFUSE_MS;
/** The allowed silence is as at first again once messages have come without a long silence for this long. */
const STEADY_MS = 10_000;
const WATCH_MS = 50;
/** Timers that have not run for this long were held up by the program itself. A hidden page's run once a second. */
const ABSENT_MS = 1100;
/** A terminal hangs up on a connection that takes this long over its request or its `open`. */
const OPEN_WITHIN_MS = 5000;
const CONFIRM_MS = 50;
/** A close does not wait for a client that has been silent for 2 s. */
const PART_CONFIRM_MS = 500;
const MAX_PAYLOAD = 65536;
/** In place of an output's number, it marks a part of the next output. */
const PART = 2n ** 64n - 1n;
/** What the window charges for an input beside its bytes. */
const INPUT_OVERHEAD = 32;
const MAX_KEPT_BYTES = 64 << 20;
/** A session can compare only this many inputs with their repeats on a new connection. */
const MAX_UNACKNOWLEDGED = 65536;
/** A new connection is served only once it has answered a ping, and that answer waits behind its inputs. This takes 1 s at 16 kbit/s. */
const OPENING_WINDOW = 2 << 10;
/** Confirmations wait behind whatever the socket has been given, so further inputs wait here. */
const MAX_BUFFERED_BYTES = 256 << 10;
/** Kernels and proxies buffer more, unseen. So only as much is under way as has been acknowledged in this time. */
const QUEUE_MS = 1000;
/** This much may be under way in any case. It is more than TCP itself sends at first. */
const LEAST_UNDER_WAY = 64 << 10;
/** A connection is given up once this much output has come while its confirmations were stuck behind inputs. */
const MAX_STUCK_OUTPUT_BYTES = 8 << 20;
/** Another station is tried this long before a silent one counts as lost, so that it can serve before a refusal is due. */
const HEAD_START_MS = 1000;
/** A station that no host has answered for this long is taken to be cut off. */
const CUT_OFF_MS = 450;
/** While no station reaches the session, each is tried for this long. */
const TURN_MS = 2 * REFUSE_MS;

export interface Opened {
  session: string;
  client: number;
  site: string;
  window: number;
}

export interface Refusal {
  reason: string;
  message: string;
  saved_through: number;
  can_reopen: boolean;
}

export interface Handlers {
  opened?(opened: Opened): void;
  /** The session is served by this host now. */
  moved?(host: number, term: number): void;
  /** Inputs up to this one will never be lost. */
  acknowledged?(through: number): void;
  /**
   * The app failed on this input. Its acknowledgement follows, unless the app took several turns over it.
   * If it was `undone` it left no trace. Otherwise any part of its work may have been done, or may yet be.
   */
  inputFailed?(input: number, message: string, undone: boolean): void;
  /** The app has been handling this acknowledged input for 10 s. It may yet finish or fail, so do not send it again. */
  inputPending?(input: number): void;
  /** The app has finished with an input that was pending. If it failed, `inputFailed` has been called first. */
  inputSettled?(input: number): void;
  output?(number: number, payload: Uint8Array): void;
  congested?(congested: boolean): void;
  refused?(refusal: Refusal): void;
  /** The session serves this client, for the first time or after a refusal or a lost terminal. */
  serving?(): void;
  /** The terminal is gone. Inputs are kept, and it is dialled again. */
  disconnected?(): void;
  /** The terminal will not serve this client, and is not dialled again. */
  failed?(code: string, message: string): void;
}

/** All that another `Session` needs to carry on where a closed one stopped. It can be stored as JSON. */
export interface Position {
  served: boolean;
  acknowledged: number;
  outputs: number;
  digest: string;
  /** The proof that a host has served this client. */
  seal?: string;
  /** A checksum of the counts and the digest, as they were when the session closed. */
  check?: number;
  /** The inputs that have been reported as pending, and not yet as settled. */
  unsettled?: number[];
  unacknowledged: Uint8Array[];
  /** The `Date.now()` since which inputs have waited without service, if they have. */
  unservedSince?: number;
}

type Control =
  | ({ type: "opened" } & Opened)
  | ({ type: "refused" } & Refusal)
  | { type: "moved"; host: number; term: number; seal?: string }
  | { type: "acknowledged"; through: number }
  | { type: "failed"; input: number; message: string; undone?: boolean }
  | { type: "congested"; congested: boolean }
  | { type: "error"; code: string; message: string }
  | { type: "pending"; input: number }
  | { type: "settled"; first: number; last: number }
  | { type: "alive"; unanswered_ms?: number }
  | { type: "reopened" };

/** How many bytes of inputs one connection has lately carried. */
class Uplink {
  private readonly acknowledgements: { at: number; bytes: number }[] = [];
  private bytes = 0;

  /** Opening takes several round trips. Counting over that time too lets the limit grow on a link of any length. */
  constructor(private readonly openingMs: number) {}

  onAcknowledged(bytes: number): void {
    this.acknowledgements.push({ at: performance.now(), bytes });
    this.bytes += bytes;
  }

  /** How much may be sent and not yet acknowledged. */
  limit(): number {
    const since = performance.now() - QUEUE_MS - this.openingMs;
    while ((this.acknowledgements[0]?.at ?? since) < since) this.bytes -= this.acknowledgements.shift()?.bytes ?? 0;
    return LEAST_UNDER_WAY + this.bytes;
  }
}

export class Session {
  private readonly position: Position;
  private keptBytes: number;
  private term = 0;
  private closed = false;
  private socket: WebSocket | undefined;
  private readonly urls: readonly string[];
  /** The place in `urls` of the present connection, or of the next. */
  private station = 0;
  /** A connection to the next station, which replaces `socket` if it opens while that is still in doubt. */
  private spare: WebSocket | undefined;
  private sparedAt = -Infinity;
  /** Since when the station has had no answer from a host, if that is too long. */
  private cutOffSince: number | undefined;
  /** The station has said that it cannot reach the session. */
  private isStationRefused = false;
  private connectedAt = 0;
  private uplink = new Uplink(0);
  private stuckOutputBytes = 0;
  /** What has come of the next output. */
  private parts: Uint8Array[] = [];
  /** How many of the unacknowledged inputs this connection has carried, and what they cost. */
  private sent = 0;
  private sentBytes = 0;
  private window = 0;
  private heardAt = 0;
  /** Only a connection that is served can be silent because of an output. */
  private stage: "opening" | "served" | "delivering" = "opening";
  private allowedSilence = REFUSE_MS;
  private allowedOpening = REFUSE_MS;
  /** When a silence of `REFUSE_MS` or more was last seen, or the allowed silence last grew. */
  private silentAt = -Infinity;
  private remindedAt = 0;
  /** The wait for service began with a silence of the present connection, so its next message can end it. */
  private awaitsMessage = false;
  /** Since when inputs have waited without an acknowledgement. */
  private waitingSince = performance.now();
  /** Since when there has been no service, if a terminal was lost meanwhile. The next one cannot know that. */
  private unservedSince: number | undefined;
  /** The last input that was waiting then. Only its acknowledgement shows that the wait is over, and not an older one's. */
  private awaited = 0;
  private isRefused = false;
  private isCongested = false;
  private confirming = false;
  private watchedAt = performance.now();
  /** Only one absence is excused until the terminal is heard again, so that a program that is always busy still learns of an outage. */
  private mayExcuse = true;
  private readonly watchdog: ReturnType<typeof setInterval>;

  /** `url` is a terminal's address, or those of a site's stations. The first is tried first. */
  constructor(
    url: string | readonly string[],
    private token: string,
    private readonly handlers: Handlers,
    position?: Position,
  ) {
    this.urls = [url].flat();
    if (this.urls.length === 0) throw new RangeError("a session needs at least one address");
    // Otherwise a mistake in the second would show only when the first station fails.
    for (const each of this.urls.slice(1)) {
      if (!/^(ws|http)s?:$/.test(new URL(each).protocol)) throw new TypeError(`${each} is not a WebSocket's address`);
    }
    this.position = position ?? { served: false, acknowledged: 0, outputs: 0, digest: "0".repeat(16), unacknowledged: [] };
    this.position.unacknowledged = checkedInputs(this.position);
    // With its seal, a damaged count would pass for proof that the session has lost something, and stop it for everyone.
    if (this.position.check !== undefined && this.position.check !== checksum(this.position)) delete this.position.seal;
    delete this.position.check;
    this.keptBytes = cost(this.position.unacknowledged);
    const unserved = Date.now() - (position?.unservedSince ?? -Infinity);
    // The earlier session closed before its refusal was due. So after this long, the wait was for the page, and says nothing of the hosts.
    if (unserved < 2 * REFUSE_MS) this.beginWait(performance.now() - Math.max(unserved, 0));
    this.watchdog = setInterval(() => this.watch(), WATCH_MS);
    this.connect();
  }

  /** Returns the input's number, or `undefined` if too much awaits acknowledgement to take it now. */
  send(payload: Uint8Array): number | undefined {
    if (this.closed) throw new Error("the session is closed");
    // Not every caller has types, and the copy below would make other bytes of anything else.
    if (!(payload instanceof Uint8Array)) throw new TypeError("an input must be a Uint8Array");
    if (payload.length > MAX_PAYLOAD) throw new RangeError(`an input is at most ${MAX_PAYLOAD} bytes`);
    if (this.keptBytes >= MAX_KEPT_BYTES) return undefined;
    if (this.pending === 0) this.waitingSince = performance.now();
    this.keptBytes += cost([payload]);
    // A copy, since an input that is sent again must have the same bytes.
    const kept = this.position.unacknowledged.push(new Uint8Array(payload));
    this.pump();
    return this.position.acknowledged + kept;
  }

  /** Goes on with a newer token for the same client, without a pause. Call it before the old one expires. */
  renew(token: string): void {
    this.token = token;
    if (this.socket?.readyState === WebSocket.OPEN) this.control({ type: "renew", token });
  }

  /** How many inputs await acknowledgement. */
  get pending(): number {
    return this.position.unacknowledged.length;
  }

  get isClosed(): boolean {
    return this.closed;
  }

  close(): Position {
    this.closed = true;
    this.excuseAbsence(performance.now());
    clearInterval(this.watchdog);
    this.hangUp();
    const since = this.isRefused || this.pending === 0 ? undefined : (this.unservedSince ?? this.waitingSince);
    this.position.unservedSince = since === undefined ? undefined : Date.now() - (performance.now() - since);
    this.position.check = checksum(this.position);
    return this.position;
  }

  private watch(): void {
    const now = performance.now();
    this.excuseAbsence(now);
    this.pump();
    if (this.socket && now - this.heardAt >= REFUSE_MS) this.onSilence(now);
    if (this.socket && this.urls.length > 1) this.watchStation(now);
    if (!this.closed && !this.isRefused && this.unservedSince !== undefined && now - this.unservedSince >= REFUSE_MS) {
      [this.isRefused, this.awaited] = [true, 0];
      const message = "the terminal was lost, and the session has not served this client since";
      this.handlers.refused?.({ reason: "unreachable", message, saved_through: this.position.acknowledged, can_reopen: true });
    }
  }

  /** While the program was busy or suspended it read nothing and dialled nothing, so that time says nothing of the session. */
  private excuseAbsence(now: number): void {
    const absence = now - this.watchedAt;
    this.watchedAt = now;
    if (absence < ABSENT_MS || !this.mayExcuse) return;
    this.mayExcuse = false;
    const later = (time: number) => Math.min(time + absence, now);
    [this.heardAt, this.waitingSince] = [later(this.heardAt), later(this.waitingSince)];
    if (this.cutOffSince !== undefined) this.cutOffSince = later(this.cutOffSince);
    if (this.unservedSince !== undefined) this.unservedSince = later(this.unservedSince);
    // Node.js does not always report that hang-up.
    if (absence >= OPEN_WITHIN_MS && this.socket && this.window === 0) {
      this.hangUp();
      this.connect();
    }
  }

  private isStationSilent(now: number): boolean {
    return now - this.heardAt >= (this.stage === "opening" ? this.allowedOpening : this.allowedSilence) - HEAD_START_MS;
  }

  private doubtsStation(now: number): boolean {
    return this.isStationSilent(now) || this.isStationRefused || this.cutOffSince !== undefined;
  }

  /** The present connection is kept until the next station answers, since that one may be the one that is down. */
  private watchStation(now: number): void {
    if (!this.doubtsStation(now)) return this.dropSpare();
    if (now - this.sparedAt < TURN_MS) return;
    this.dropSpare();
    const next = (this.station + 1) % this.urls.length;
    const spare = new WebSocket(this.urls[next]!);
    [this.spare, this.sparedAt] = [spare, now];
    spare.onerror = spare.onclose = () => this.dropSpare();
    spare.onopen = () => {
      if (!this.doubtsStation(performance.now())) return this.dropSpare();
      if (this.isStationSilent(performance.now())) this.allowLongerSilence();
      this.spare = undefined;
      this.leaveStation();
      this.adopt(spare, now);
      this.open();
      this.handlers.disconnected?.();
    };
  }

  private dropSpare(): void {
    discard(this.spare);
    this.spare = undefined;
  }

  private onAlive(unansweredMs: number): void {
    this.cutOffSince = unansweredMs >= CUT_OFF_MS ? performance.now() - unansweredMs : undefined;
    // This station works, so its next fault is a new one.
    if (this.stage !== "opening" && !this.doubtsStation(performance.now())) this.sparedAt = -Infinity;
  }

  private onSilence(now: number): void {
    this.silentAt = now;
    if (this.stage === "opening") {
      if (now - this.heardAt < this.allowedOpening) return;
      this.allowedOpening = Math.min(2 * this.allowedOpening, LONGEST_OPENING_MS);
      return this.reconnect();
    }
    if (now - this.heardAt >= this.allowedSilence) {
      this.allowLongerSilence();
      return this.reconnect();
    }
    if (!this.isRefused && this.unservedSince === undefined) {
      this.beginWaitAtSilence();
      this.awaitsMessage = true;
    }
    // The terminal's pings wait behind the output too, and it hangs up on a client that says nothing.
    this.remind(now, REFUSE_MS);
  }

  /** Repeats the last confirmation, which shows that this client is still taking an output. */
  private remind(now: number, everyMs: number): void {
    if (now - this.remindedAt < everyMs) return;
    this.remindedAt = now;
    this.control({ type: "confirm", through: this.position.outputs });
  }

  /** A connection is being left for its silence. If that hid its first output, the next one needs more time for it. */
  private allowLongerSilence(): void {
    if (this.stage !== "served") return;
    this.allowedSilence = Math.min(2 * this.allowedSilence, LONGEST_SILENCE_MS);
    this.silentAt = performance.now();
  }

  private onHeard(): void {
    [this.heardAt, this.allowedOpening, this.mayExcuse] = [performance.now(), REFUSE_MS, true];
    if (this.heardAt - this.silentAt >= STEADY_MS) this.allowedSilence = REFUSE_MS;
    if (this.awaitsMessage && this.pending === 0 && this.unservedSince !== undefined) {
      this.unservedSince = undefined;
      if (this.isRefused) this.onService();
    }
    this.awaitsMessage = false;
  }

  private beginWaitAtSilence(): void {
    this.beginWait(Math.min(this.cutOffSince ?? this.heardAt, this.pending > 0 ? this.waitingSince : Infinity));
  }

  private beginWait(since: number): void {
    [this.unservedSince, this.awaited] = [since, this.position.acknowledged + this.pending];
  }

  private onService(): void {
    this.isRefused = false;
    this.handlers.serving?.();
  }

  private connect(): void {
    if (!this.closed) this.adopt(new WebSocket(this.urls[this.station]!), performance.now());
  }

  private open(): void {
    const { served, acknowledged, outputs, digest, seal } = this.position;
    const resume = served ? { acknowledged, outputs, digest, seal } : null;
    this.mayExcuse = true;
    // Nothing of a message is seen until it is whole, so a large one on a slow link would pass for a silent terminal.
    this.control({ type: "open", token: this.token, resume, output_parts: true, confirms: true });
  }

  private adopt(socket: WebSocket, dialledAt: number): void {
    [this.socket, this.connectedAt, this.heardAt] = [socket, dialledAt, performance.now()];
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.open();
    socket.onmessage = ({ data }) => {
      this.onHeard();
      if (this.socket !== socket) return;
      if (typeof data === "string") this.onControl(JSON.parse(data));
      else this.onOutput(data);
    };
    // Node.js 20 reports a refused connection with an error, and no close.
    socket.onerror = socket.onclose = () => this.reconnect();
  }

  private hangUp(): void {
    discard(this.socket);
    this.dropSpare();
    this.socket = this.cutOffSince = undefined;
    this.parts = [];
    this.sent = this.sentBytes = this.window = this.stuckOutputBytes = 0;
    [this.stage, this.awaitsMessage, this.isStationRefused] = ["opening", false, false];
  }

  private leaveStation(): void {
    if (this.unservedSince === undefined) this.beginWaitAtSilence();
    this.hangUp();
    this.station = (this.station + 1) % this.urls.length;
  }

  private reconnect(): void {
    // The pause keeps a client from dialling without rest while every station is down.
    const pause = this.urls.length > 1 && this.stage !== "opening" ? 0 : RECONNECT_MS;
    this.leaveStation();
    setTimeout(() => this.connect(), pause);
    this.handlers.disconnected?.();
  }

  private onControl(message: Control): void {
    switch (message.type) {
      case "opened":
        this.window = message.window;
        this.uplink = new Uplink(performance.now() - this.connectedAt);
        // The last confirmation may have been lost with its connection.
        this.confirm();
        this.pump();
        // Each connection starts without congestion, and is told only of changes.
        this.setCongested(false);
        return this.handlers.opened?.(message);
      case "moved":
        [this.position.served, this.position.seal] = [true, message.seal];
        this.isStationRefused = false;
        if (this.stage === "opening") this.stage = "served";
        this.pump();
        if (message.term > this.term) {
          this.term = message.term;
          this.handlers.moved?.(message.host, message.term);
        }
        if (this.pending === 0) this.unservedSince = undefined;
        return this.onService();
      case "acknowledged":
        return this.onAcknowledged(message.through);
      case "failed":
        return this.handlers.inputFailed?.(message.input, message.message, message.undone === true);
      case "pending":
        return this.onPending(message.input);
      case "settled":
        return this.onSettled(message.first, message.last);
      case "alive":
        return this.onAlive(message.unanswered_ms ?? 0);
      case "congested":
        return this.setCongested(message.congested);
      case "refused":
        if (!message.can_reopen) this.close();
        [this.isRefused, this.unservedSince] = [true, undefined];
        this.isStationRefused = ["unreachable", "no_host_in_range"].includes(message.reason);
        return this.handlers.refused?.(message);
      case "reopened":
        this.isStationRefused = false;
        return this.onService();
      case "error":
        if (message.code === "unavailable") return this.reconnect();
        this.close();
        return this.handlers.failed?.(message.code, message.message);
    }
  }

  /** Each connection is told of them afresh. */
  private onPending(input: number): void {
    const unsettled = (this.position.unsettled ??= []);
    if (input <= (unsettled.at(-1) ?? 0)) return;
    unsettled.push(input);
    this.handlers.inputPending?.(input);
  }

  private onSettled(first: number, last: number): void {
    const [before, isSettled] = [this.position.unsettled ?? [], (input: number) => input >= first && input <= last];
    this.position.unsettled = before.filter((input) => !isSettled(input));
    for (const input of before.filter(isSettled)) this.handlers.inputSettled?.(input);
  }

  private setCongested(congested: boolean): void {
    if (this.isCongested === congested) return;
    this.isCongested = congested;
    this.handlers.congested?.(congested);
  }

  private onAcknowledged(through: number): void {
    const saved = this.position.unacknowledged.splice(0, through - this.position.acknowledged);
    this.position.acknowledged = through;
    this.keptBytes -= cost(saved);
    this.sentBytes -= cost(saved);
    this.uplink.onAcknowledged(cost(saved));
    this.sent -= saved.length;
    this.waitingSince = performance.now();
    if (this.unservedSince !== undefined && through >= this.awaited) {
      this.unservedSince = undefined;
      if (this.isRefused) this.onService();
    }
    this.pump();
    this.handlers.acknowledged?.(through);
  }

  private onOutput(frame: ArrayBuffer): void {
    const head = new DataView(frame);
    if (head.getBigUint64(0) === PART) {
      this.parts.push(new Uint8Array(frame, 8));
      return this.remind(performance.now(), PART_CONFIRM_MS);
    }
    const payload = joined(this.parts.splice(0), new Uint8Array(frame, 16));
    this.stage = "delivering";
    this.position.outputs = Number(head.getBigUint64(0));
    this.position.digest = head.getBigUint64(8).toString(16).padStart(16, "0");
    if (!this.confirming) {
      this.confirming = true;
      setTimeout(() => {
        this.confirming = false;
        this.confirm();
      }, CONFIRM_MS);
    }
    this.handlers.output?.(this.position.outputs, payload);
    // The link has become much slower than it was when the inputs were sent. Only a new connection can overtake them.
    const isStuck = this.sentBytes > 2 * (this.uplink.limit() + MAX_PAYLOAD);
    this.stuckOutputBytes = isStuck ? this.stuckOutputBytes + 16 + payload.length : 0;
    if (this.stuckOutputBytes > MAX_STUCK_OUTPUT_BYTES) this.reconnect();
  }

  private confirm(): void {
    if (this.window > 0 && this.position.outputs > 0) this.control({ type: "confirm", through: this.position.outputs });
  }

  /** Before its first `moved` a client sends nothing, so that opening afresh again is always truthful. */
  private pump(): void {
    const window = Math.min(this.window, this.stage === "opening" ? OPENING_WINDOW : this.uplink.limit());
    while (this.position.served && this.sentBytes < window && this.sent < MAX_UNACKNOWLEDGED) {
      const payload = this.position.unacknowledged[this.sent];
      if (!payload || (this.socket?.bufferedAmount ?? 0) >= MAX_BUFFERED_BYTES) return;
      if (this.stage === "opening" && this.sentBytes + cost([payload]) > OPENING_WINDOW) return;
      const frame = new Uint8Array(8 + payload.length);
      new DataView(frame.buffer).setBigUint64(0, BigInt(this.position.acknowledged + ++this.sent));
      frame.set(payload, 8);
      this.sentBytes += cost([payload]);
      this.socket?.send(frame);
    }
  }

  private control(message: object): void {
    this.socket?.send(JSON.stringify(message));
  }
}

function discard(socket: WebSocket | undefined): void {
  if (!socket) return;
  socket.onopen = socket.onmessage = socket.onclose = null;
  // A dial that is given up ends in an error. The `ws` package ends the process for one that nobody listens to.
  socket.onerror = () => {};
  socket.close();
}

function joined(parts: Uint8Array[], last: Uint8Array): Uint8Array {
  if (parts.length === 0) return last;
  const whole = new Uint8Array(parts.reduce((total, part) => total + part.length, last.length));
  let at = 0;
  for (const part of [...parts, last]) {
    whole.set(part, at);
    at += part.length;
  }
  return whole;
}

/** Checks a position that may have been in storage, and returns its inputs. */
function checkedInputs({ served, acknowledged, outputs, digest, unsettled, unacknowledged }: Position): Uint8Array[] {
  const isCount = (count: number) => Number.isSafeInteger(count) && count >= 0;
  const hasCounts = [acknowledged, outputs].every(isCount) && Array.isArray(unsettled ?? []);
  if (typeof served !== "boolean" || !hasCounts || !/^[0-9a-f]{16}$/i.test(digest) || !Array.isArray(unacknowledged)) {
    throw new TypeError("a position must be what `close` returned, or a copy of that");
  }
  return Array.from(unacknowledged, (stored, place) => {
    const input = storedBytes(stored);
    if (input && input.length <= MAX_PAYLOAD) return input;
    throw new TypeError(`input ${acknowledged + place + 1} of the position is not a list of at most ${MAX_PAYLOAD} bytes`);
  });
}

/** JSON makes `{"0": 7, "1": 9}` of a Uint8Array, and `{"type": "Buffer", "data": [7, 9]}` of a Buffer. */
function storedBytes(stored: unknown): Uint8Array | undefined {
  if (stored instanceof Uint8Array) return stored;
  if (!/^\[object (Object|Array|Uint8Array)\]$/.test(Object.prototype.toString.call(stored))) return undefined;
  const { type, data } = stored as { type?: string; data?: object };
  const entries = Object.entries(type === "Buffer" && data ? data : (stored as object));
  const bytes = Uint8Array.from(entries, ([, byte]) => byte);
  return entries.every(([key, byte], place) => key === String(place) && byte === bytes[place]) ? bytes : undefined;
}

/** FNV-1a. */
function checksum({ acknowledged, outputs, digest }: Position): number {
  const mix = (hash: number, letter: string) => Math.imul(hash ^ letter.charCodeAt(0), 0x01000193);
  return [...`${acknowledged} ${outputs} ${digest}`].reduce(mix, 0x811c9dc5) >>> 0;
}

function cost(inputs: Uint8Array[]): number {
  return inputs.reduce((total, input) => total + input.length + INPUT_OVERHEAD, 0);
}
