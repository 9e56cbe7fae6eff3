// A client for `statite terminal`, as docs/terminal-protocol.md describes it. It numbers inputs, keeps
// them until they are acknowledged, reconnects by itself, and delivers outputs once and in order.
// It is one file, since programs load it from a terminal as one.

const RECONNECT_MS = 200;
/** A terminal that is silent for this long is lost. A client that has lost one, and has had no service for as long, reports a refusal itself. */
const REFUSE_MS = 1800;
/** Nothing is heard while a message arrives, which on a very slow link looks the same. So that wait can grow, up to this. */
const LONGEST_SILENCE_MS = 120_000;
/** The first message of a connection takes several round trips. The wait for it grows too, up to this. */
const LONGEST_OPENING_MS = 4 * REFUSE_MS;
/** Both waits are as at first again once messages have come without a long silence for this long. */
const STEADY_MS = 10_000;
/** If the parts of an output come this far apart, the link is so slow that a longer gap is no sign of a fault. */
const SLOW_PART_MS = 400;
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
const TRACKS = 16;
const MAX_LIVE_BYTES = 16 << 20;
/** A live input of over this size would delay others noticeably. */
const SMALL_BYTES = 2 << 10;
/** No live input is sent while others have waited this long for any acknowledgement. */
const STALLED_MS = 500;
/** A stream of live inputs that is full times its round trip this often, or after this many of them. */
const [MEASURE_MS, MEASURE_ROUND_TRIPS] = [1000, 8];
/** The least pause between probes of a silent link, the longest, and the least time that one is given. */
const [PROBE_MS, LONGEST_PROBE_MS, PROBE_LIFE_MS] = [80, 3000, 400];
/** A link that probes have filled looks like one that is down. So after this long, the pause doubles this often. */
const [QUICK_PROBING_MS, PROBE_DOUBLING_MS] = [12_000, 1500];
/** A station that has failed this often in a row is dialled only once a probe has not failed, or after this long. */
const [MOST_FAILURES, LONGEST_PROBING_MS] = [3, 120_000];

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

export interface Options {
  /** The tracks, from 0 to 15, whose transient outputs this client wants. */
  tracks?: readonly number[];
  /** Without a position: carry on from the session's record, also after the client has expired or fallen behind. The app is told. */
  afresh?: boolean;
}

/** Where a client that joins afresh carries on from. */
export interface Standing {
  acknowledged: number;
  outputs: number;
  /** If it had been removed: why, and the last output that it had confirmed. Every later one was dropped. */
  missed?: { reason: string; after: number } | null;
}

export interface LiveOptions {
  /** The input is dropped unless it can begin to be sent within this time. */
  lifetimeMs: number;
  /** From 0 to 15. Each track keeps its order, and gets an equal share of the link. */
  track?: number;
  /** The input is dropped if the one before it on its track was. */
  dependent?: boolean;
}

export interface Transient {
  track: number;
  /** Counts all that the app has sent to this client on the track, from 1. */
  number: number;
  /** How many numbers lie between this and the last that came. */
  missed: number;
  payload: Uint8Array;
}

export interface Handlers {
  opened?(opened: Opened): void;
  /** With the option `afresh`, before any other news of the session. */
  joinedAfresh?(standing: Standing): void;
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
  transient?(output: Transient): void;
  /** All parts of a live input have been sent, the last with this number. They are like any other inputs from now on. */
  liveSent?(ticket: number, input: number): void;
  /** No part of this live input has been sent, or will be. */
  liveDropped?(ticket: number): void;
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
  /** Whose it is, as `holderOf` gives it. One that names nobody is taken for the token's. */
  holder?: string;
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
  /** The numbers of those that were empty at the close. JSON makes `{}` of these, but also of an `ArrayBuffer` with any bytes. */
  empty?: number[];
  /** The number of the last transient output on each track. */
  transients?: Record<number, number>;
  /** The `Date.now()` since which inputs have waited without service, if they have. */
  unservedSince?: number;
  /** How long they had waited at the close. */
  unservedMs?: number;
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
  | ({ type: "position"; digest: string } & Standing)
  | { type: "echo"; id: number }
  | { type: "reopened" };

/** How many bytes have lately been acknowledged. */
class RecentBytes {
  private readonly acknowledgements: { at: number; bytes: number }[] = [];
  private bytes = 0;

  add(bytes: number): void {
    this.acknowledgements.push({ at: performance.now(), bytes });
    this.bytes += bytes;
  }

  /** Earlier ones are forgotten. */
  since(since: number): number {
    while ((this.acknowledgements[0]?.at ?? since) < since) this.bytes -= this.acknowledgements.shift()?.bytes ?? 0;
    return this.bytes;
  }
}

/** How many bytes of inputs one connection has lately carried. */
class Uplink extends RecentBytes {
  /** Opening takes several round trips. Counting over that time too lets the limit grow on a link of any length. */
  constructor(private readonly openingMs: number) {
    super();
  }

  /** How much may be sent and not yet acknowledged. */
  limit(): number {
    return LEAST_UNDER_WAY + this.since(performance.now() - QUEUE_MS - this.openingMs);
  }
}

/**
 * How much live input a connection may be given: what was acknowledged in the last round trip, and a little more. Only that
 * little can then be queued ahead of another input, however large the buffers on the way are.
 */
class Pacing {
  private readonly underWay: { input: number; bytes: number; at: number; isFirst: boolean }[] = [];
  private readonly arrived = new RecentBytes();
  private bytesUnderWay = 0;
  private roundTripMs = 0;
  private measuredAt = -Infinity;
  /** All must arrive, so that the next input times the path. One that had become longer would starve the stream. */
  private isDraining = false;

  /** The slowest link's queue may hold `queueBytes`, and what it carries in `queueMs`. */
  constructor(
    private readonly queueBytes: number,
    private readonly queueMs: number,
  ) {}

  hasRoom(now: number): boolean {
    const isFull = this.bytesUnderWay >= this.arrived.since(now - this.roundTripMs - this.queueMs) + this.queueBytes;
    this.isDraining ||= isFull && now - this.measuredAt > Math.max(MEASURE_MS, MEASURE_ROUND_TRIPS * this.roundTripMs);
    return !isFull && !this.isDraining;
  }

  onSent(now: number, input: number, bytes: number): void {
    this.underWay.push({ input, bytes, at: now, isFirst: this.underWay.length === 0 });
    this.bytesUnderWay += bytes;
  }

  onAcknowledged(now: number, through: number): void {
    while ((this.underWay[0]?.input ?? Infinity) <= through) {
      const { bytes, at, isFirst } = this.underWay.shift()!;
      if (isFirst) [this.roundTripMs, this.measuredAt] = [now - at, now];
      // The timed input may have met a stall. The margin leaves room for jitter.
      this.roundTripMs = Math.min(this.roundTripMs, 1.25 * (now - at));
      this.arrived.add(bytes);
      this.bytesUnderWay -= bytes;
    }
    this.isDraining &&= this.underWay.length > 0;
  }
}

interface LiveInput {
  ticket: number;
  parts: Uint8Array[];
  bytes: number;
  staleAfter: number;
  dependent: boolean;
}

class Track {
  begun: LiveInput | undefined;
  readonly waiting: LiveInput[] = [];
  waitingBytes = 0;
  /** The track with the lowest goes next. */
  sentBytes = 0;
  /** The last input to leave `waiting` was dropped. */
  private hasGap: boolean | undefined;

  get next(): LiveInput | undefined {
    return this.begun ?? this.waiting[0];
  }

  startsWithUseless(now: number, carriesOn: boolean): boolean {
    const [first] = this.waiting;
    return first !== undefined && (now > first.staleAfter || (first.dependent && (this.hasGap ?? carriesOn)));
  }

  takeWaiting(isDropped: boolean): LiveInput {
    const input = this.waiting.shift()!;
    [this.waitingBytes, this.hasGap] = [this.waitingBytes - input.bytes, isDropped];
    return input;
  }
}

/** Inputs with a lifetime. They wait here without numbers, and are numbered only as they can be sent. */
class LiveInputs {
  private readonly tracks: Track[] = [];
  private lastTicket = 0;
  /** The `sentBytes` of the track that went last. One that has been idle starts from here. */
  private round = 0;
  private readonly pacing = { small: new Pacing(32 << 10, 100), large: new Pacing(16 << 10, 1) };

  /** A client that carries on from another cannot know whether that dropped its last input. */
  constructor(
    private readonly handlers: Handlers,
    private readonly carriesOn: () => boolean,
  ) {}

  add(parts: Uint8Array[], { lifetimeMs, track: number = 0, dependent = false }: LiveOptions): number {
    if (!(Number.isFinite(lifetimeMs) && lifetimeMs > 0)) throw new RangeError("`lifetimeMs` must be a positive number");
    const track = (this.tracks[checkedTrack(number)] ??= new Track());
    const input = { ticket: ++this.lastTicket, parts, bytes: cost(parts), staleAfter: performance.now() + lifetimeMs, dependent };
    track.waiting.push(input);
    track.waitingBytes += input.bytes;
    track.sentBytes = Math.max(track.sentBytes, this.round);
    while (this.tracks.reduce((total, each) => total + each.waitingBytes, 0) > MAX_LIVE_BYTES) {
      this.dropFirstOf(this.tracks.reduce((fullest, each) => (each.waitingBytes > fullest.waitingBytes ? each : fullest)));
    }
    return input.ticket;
  }

  /** Drops what is useless. If a part may be sent, returns it, and it becomes input number `input`. */
  take(now: number, input: number, hasRoom: (pacing: Pacing) => boolean): Uint8Array | undefined {
    let track: Track | undefined;
    for (const each of this.tracks.filter(Boolean)) {
      while (each.startsWithUseless(now, this.carriesOn())) this.dropFirstOf(each);
      if (each.next && each.sentBytes < (track?.sentBytes ?? Infinity) && hasRoom(this.pacingOf(each.next))) track = each;
    }
    if (!track) return undefined;
    const whole = track.begun ?? track.takeWaiting(false);
    const part = whole.parts.shift() ?? new Uint8Array();
    this.pacingOf(whole).onSent(now, input, cost([part]));
    this.round = Math.max(this.round, track.sentBytes);
    track.sentBytes += cost([part]);
    track.begun = whole.parts.length > 0 ? whole : undefined;
    if (!track.begun && this.handlers.liveSent) queueMicrotask(() => this.handlers.liveSent?.(whole.ticket, input));
    return part;
  }

  onAcknowledged(through: number): void {
    for (const pacing of Object.values(this.pacing)) pacing.onAcknowledged(performance.now(), through);
  }

  private pacingOf(input: LiveInput): Pacing {
    return input.bytes > SMALL_BYTES ? this.pacing.large : this.pacing.small;
  }

  /** Handlers are called afterwards, when the sender has its ticket and may send or close. */
  private dropFirstOf(track: Track): void {
    const { ticket } = track.takeWaiting(true);
    queueMicrotask(() => this.handlers.liveDropped?.(ticket));
  }
}

/** What `Stations` tells its session. */
interface Connection {
  opened(): void;
  message(data: string | ArrayBuffer): void;
  /** The connection has been closed, for any reason. */
  ended(): void;
  /** After `ended`, if a station has been left. It had served no input since this time. */
  left(unansweredSince: number): void;
}

/** Keeps one connection to one of a site's stations, and decides when to give it up. Nothing else dials or probes. */
class Stations {
  socket: WebSocket | undefined;
  stage: "opening" | "served" | "delivering" = "opening";
  /** The station has said that it cannot reach the session. */
  isRefused = false;
  dialledAt = 0;
  heardAt = 0;
  /** After a connection's first message an output can be the cause of a silence, since `moved` may share a TLS record with it. */
  private hasHeard = false;
  /** Since when the station has had no answer from a host, if that is too long. */
  private cutOffSince: number | undefined;
  /** The place in `urls` of the present connection, or of the next. */
  private place = 0;
  /** A connection to the next station, which replaces `socket` if it opens while that is still in doubt. */
  private spare: WebSocket | undefined;
  private sparedAt = -Infinity;
  private allowedOpening = REFUSE_MS;
  private allowedSilence = REFUSE_MS;
  /** When the link last seemed slow or silent. */
  private silentAt = -Infinity;
  /** When the link last carried anything, if a connection has since been given up for its silence. */
  private linkSilentSince: number | undefined;
  /** How long the last dial or probe that worked took, if it was over TLS. Without, they cost a link very little. */
  private handshakeMs: number | undefined;
  /** When the link was last tested, and how many connections in a row have been given up because it worked. */
  private probedAt = 0;
  private redials = 0;
  /** A probe has been answered, so no policy of the page's forbids them. */
  private canProbe = false;
  /** By station, how many connections have failed since it was last heard. */
  private readonly failures: number[] = [];
  private isClosed = false;

  constructor(
    private readonly urls: readonly string[],
    private readonly connection: Connection,
  ) {
    if (urls.length === 0) throw new RangeError("a session needs at least one address");
    // Otherwise a mistake in the second would show only when the first station fails.
    for (const each of urls.slice(1)) {
      if (!/^(ws|http)s?:$/.test(new URL(each).protocol)) throw new TypeError(`${each} is not a WebSocket's address`);
    }
  }

  get unansweredSince(): number {
    return this.cutOffSince ?? this.heardAt;
  }

  /** Drops any connection, and dials the same station. */
  dial(): void {
    this.hangUp();
    if (!this.isClosed) this.adopt(new WebSocket(this.urls[this.place]!), performance.now());
  }

  /** Drops the connection, and goes on to the next station. */
  leave(successor?: WebSocket): void {
    // The pause keeps a client from dialling without rest while every station is down.
    const [since, pause] = [this.unansweredSince, this.urls.length > 1 && this.stage !== "opening" ? 0 : RECONNECT_MS];
    this.hangUp();
    [this.place, this.redials] = [this.nextPlace, 0];
    if (successor) {
      this.adopt(successor, this.sparedAt);
      this.onOpen();
    } else {
      setTimeout(() => this.dialUnlessDown(), pause);
    }
    this.connection.left(since);
  }

  close(): void {
    this.isClosed = true;
    this.hangUp();
  }

  /** Only a client with live data is in such a hurry that it probes a silent link. */
  watch(now: number, hasLiveData: boolean): void {
    if (!this.socket) return;
    if (now - this.heardAt >= REFUSE_MS) this.silentAt = now;
    if (now - this.heardAt >= this.allowedMs) {
      this.linkSilentSince ??= this.heardAt;
      this.allowLongerSilence();
      return this.leave();
    }
    if (this.urls.length > 1) this.tryTheNext(now);
    if (hasLiveData) this.probeWhileHanging(now, this.socket);
  }

  /** Leaves out a time in which the program did not run. */
  excuse(later: (time: number) => number): void {
    this.heardAt = later(this.heardAt);
    if (this.cutOffSince !== undefined) this.cutOffSince = later(this.cutOffSince);
  }

  onHeard(isWithinOutput: boolean): void {
    const now = performance.now();
    if (isWithinOutput && now - this.heardAt >= SLOW_PART_MS) {
      [this.allowedSilence, this.silentAt] = [Math.max(this.allowedSilence, 2 * REFUSE_MS), now];
    }
    [this.heardAt, this.hasHeard, this.linkSilentSince, this.failures[this.place]] = [now, true, undefined, 0];
    if (now - this.silentAt >= STEADY_MS) this.allowedOpening = this.allowedSilence = REFUSE_MS;
  }

  onAlive(unansweredMs: number): void {
    this.cutOffSince = unansweredMs >= CUT_OFF_MS ? performance.now() - unansweredMs : undefined;
    // This station works, so its next fault is a new one.
    if (this.stage !== "opening" && !this.isInDoubt(performance.now())) this.sparedAt = -Infinity;
  }

  onMoved(): void {
    this.isRefused = false;
    if (this.stage !== "opening") return;
    this.stage = "served";
    // Only browsers delay dials.
    if (this.canProbe || !("location" in globalThis)) return;
    void this.probe().then((outcome) => (this.canProbe ||= outcome === "answered"));
  }

  private get nextPlace(): number {
    return (this.place + 1) % this.urls.length;
  }

  private get allowedMs(): number {
    return this.hasHeard ? this.allowedSilence : this.allowedOpening;
  }

  private isSilent(now: number): boolean {
    return now - this.heardAt >= this.allowedMs - HEAD_START_MS;
  }

  private isInDoubt(now: number): boolean {
    return this.isSilent(now) || this.isRefused || this.cutOffSince !== undefined;
  }

  /** A connection is being left for its silence. If that hid its opening or its first output, the next needs more time. */
  private allowLongerSilence(): void {
    if (this.stage === "delivering") return;
    if (this.hasHeard) this.allowedSilence = Math.min(2 * this.allowedSilence, LONGEST_SILENCE_MS);
    else this.allowedOpening = Math.min(2 * this.allowedOpening, LONGEST_OPENING_MS);
    this.silentAt = performance.now();
  }

  private adopt(socket: WebSocket, dialledAt: number): void {
    [this.socket, this.dialledAt, this.heardAt] = [socket, dialledAt, performance.now()];
    socket.binaryType = "arraybuffer";
    socket.onopen = () => this.onOpen();
    socket.onmessage = ({ data }) => this.connection.message(data);
    // Node.js 20 reports a refused connection with an error, and no close.
    socket.onerror = socket.onclose = () => {
      this.failures[this.place] = (this.failures[this.place] ?? 0) + 1;
      this.leave();
    };
  }

  private onOpen(): void {
    this.timeHandshake(this.dialledAt);
    this.connection.opened();
  }

  private timeHandshake(begunAt: number): void {
    this.handshakeMs = /^(wss|https):/i.test(this.urls[this.place]!) ? performance.now() - begunAt : 0;
  }

  private hangUp(): void {
    discard(this.socket);
    this.dropSpare();
    this.socket = this.cutOffSince = undefined;
    [this.stage, this.hasHeard, this.isRefused] = ["opening", false, false];
    this.connection.ended();
  }

  /** The present connection is kept until the next station answers, since that one may be the one that is down. */
  private tryTheNext(now: number): void {
    if (!this.isInDoubt(now)) return this.dropSpare();
    if (now - this.sparedAt < TURN_MS) return;
    this.dropSpare();
    const spare = new WebSocket(this.urls[this.nextPlace]!);
    [this.spare, this.sparedAt] = [spare, now];
    spare.onerror = spare.onclose = () => this.dropSpare();
    spare.onopen = () => {
      if (!this.isInDoubt(performance.now())) return this.dropSpare();
      if (this.isSilent(performance.now())) this.allowLongerSilence();
      this.spare = undefined;
      this.leave(spare);
    };
  }

  private dropSpare(): void {
    discard(this.spare);
    this.spare = undefined;
  }

  /** Firefox delays a dial by half as long again for each that has failed, up to a minute. It does not delay probes. */
  private dialUnlessDown(): void {
    const seemsDown = (this.failures[this.place] ?? 0) >= MOST_FAILURES && performance.now() - this.dialledAt < LONGEST_PROBING_MS;
    if (!seemsDown || !this.canProbe || this.isClosed) return this.dial();
    void this.probe().then((outcome) => {
      if (outcome !== "failed") return this.dial();
      this.place = this.nextPlace;
      setTimeout(() => this.dialUnlessDown(), RECONNECT_MS);
    });
  }

  /**
   * A connection that was dialled during an outage can hang for seconds after it. Browsers open one WebSocket at a time,
   * and slow down if many fail. So plain requests find out when the link is back, and only then is it dialled again.
   */
  private probeWhileHanging(now: number, socket: WebSocket): void {
    const isHanging = () => this.socket === socket && socket.readyState === WebSocket.CONNECTING;
    if (!isHanging() || this.linkSilentSince === undefined || this.handshakeMs === undefined) return;
    // The first redial may be given a dead connection from a pool. After that, an upgrade gets twice as long each time.
    const hangsAfter = this.dialledAt + Math.max(PROBE_MS, 2 * this.handshakeMs) * 2 ** Math.max(0, this.redials - 1);
    if (now < Math.max(hangsAfter, this.probedAt + this.probePauseMs())) return;
    this.probedAt = now;
    const onAnswer = () => {
      if (!isHanging()) return;
      [this.redials, this.linkSilentSince] = [this.redials + 1, performance.now()];
      this.timeHandshake(now);
      this.dial();
    };
    void this.probe().then((outcome) => outcome === "answered" && onAnswer());
  }

  private probePauseMs(): number {
    const silentMs = performance.now() - (this.linkSilentSince ?? Infinity);
    const grown = PROBE_MS * 2 ** Math.max(0, (silentMs - QUICK_PROBING_MS) / PROBE_DOUBLING_MS);
    return Math.min(Math.max(grown, 2 * (this.handshakeMs ?? 0)), LONGEST_PROBE_MS);
  }

  /** Tests the present station with a plain request. */
  private async probe(): Promise<"answered" | "failed" | "silent"> {
    const signal = AbortSignal.timeout(Math.max(PROBE_LIFE_MS, Math.floor(2 * this.probePauseMs())));
    try {
      await fetch(this.urls[this.place]!.replace(/^ws/, "http"), { method: "HEAD", mode: "no-cors", cache: "no-store", signal });
      return "answered";
    } catch {
      return signal.aborted ? "silent" : "failed";
    }
  }
}

export class Session {
  private live: LiveInputs | undefined;
  private carriesOn: boolean;
  /** By track, the pieces so far of the transient output that is arriving. */
  private pieces: Uint8Array[][] = [];
  private readonly stations: Stations;
  private readonly position: Position;
  /** Where the session has told a client that joins afresh to carry on from. It counts once the client is served. */
  private standing: (Standing & { digest: string }) | undefined;
  private keptBytes: number;
  private term = 0;
  private closed = false;
  private uplink = new Uplink(0);
  private stuckOutputBytes = 0;
  /** What has come of the next output. */
  private parts: Uint8Array[] = [];
  /** How many of the unacknowledged inputs this connection has carried, and what they cost. */
  private sent = 0;
  private sentBytes = 0;
  private window = 0;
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
  /** Only this connection's `reopened` ends such a refusal. A session that serves nobody still moves. */
  private awaitsReopened = false;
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
    private readonly options: Options = {},
  ) {
    options.tracks?.forEach(checkedTrack);
    this.carriesOn = Boolean(position);
    this.stations = new Stations([url].flat(), {
      opened: () => this.open(),
      message: (data) => this.onMessage(data),
      ended: () => this.onEnded(),
      left: (since) => this.onLeft(since),
    });
    this.position = position ?? { served: false, acknowledged: 0, outputs: 0, digest: "0".repeat(16), unacknowledged: [] };
    this.position.unacknowledged = checkedInputs(this.position);
    this.takeToken(token);
    // With its seal, a damaged count would pass for proof that the session has lost something, and stop it for everyone.
    if (this.position.check !== undefined && this.position.check !== checksum(this.position)) delete this.position.seal;
    delete this.position.check;
    delete this.position.empty;
    this.keptBytes = cost(this.position.unacknowledged);
    const unserved = Date.now() - (position?.unservedSince ?? -Infinity);
    // The time in which no client ran says nothing of the hosts. After this long, nor does the wait before it.
    if (unserved < 2 * REFUSE_MS) this.beginWait(performance.now() - (position?.unservedMs ?? 0));
    this.watchdog = setInterval(() => this.watch(), WATCH_MS);
    this.stations.dial();
  }

  /** Returns the input's number, or `undefined` if too much awaits acknowledgement to take it now, or if a client that joins afresh has yet to be served. */
  send(payload: Uint8Array): number | undefined {
    if (this.closed) throw new Error("the session is closed");
    const copy = checkedCopy(payload);
    if (this.keptBytes >= MAX_KEPT_BYTES || this.isAfresh) return undefined;
    const number = this.keep(copy);
    this.pump();
    return number;
  }

  /**
   * Queues an input that is dropped if it cannot be sent in time, and that never delays `send`'s. Give a large one in
   * parts: each is an input for the app, other inputs pass between them, and either all are sent or none.
   * Returns a ticket, which `liveSent` or `liveDropped` will name.
   */
  sendLive(payload: Uint8Array | readonly Uint8Array[], options: LiveOptions): number {
    if (this.closed) throw new Error("the session is closed");
    const ticket = (this.live ??= new LiveInputs(this.handlers, () => this.carriesOn)).add([payload].flat().map(checkedCopy), options);
    this.pump();
    return ticket;
  }

  /** Goes on with a newer token for the same client, without a pause. Call it before the old one expires. */
  renew(token: string): void {
    this.takeToken(token);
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
    this.stations.close();
    this.excuseAbsence(performance.now());
    clearInterval(this.watchdog);
    // What has begun is finished by whoever takes the position over, and the rest is dropped.
    while (this.keepLive(Infinity, () => true));
    const since = this.isRefused || this.pending === 0 ? undefined : (this.unservedSince ?? this.waitingSince);
    this.position.unservedSince = since === undefined ? undefined : Date.now() - (performance.now() - since);
    this.position.unservedMs = since === undefined ? undefined : performance.now() - since;
    this.position.check = checksum(this.position);
    const { acknowledged, unacknowledged } = this.position;
    this.position.empty = unacknowledged.flatMap((input, place) => (input.length === 0 ? [acknowledged + place + 1] : []));
    return this.position;
  }

  /** A session cannot tell another's waiting inputs from this client's, and would run them. */
  private takeToken(token: string): void {
    const holder = holderOf(token);
    const owner = (this.position.holder ??= holder);
    if (holder !== undefined && holder !== owner) throw new TypeError(`the token is for ${holder}, and the position for ${owner}`);
    this.token = token;
  }

  private get socket(): WebSocket | undefined {
    return this.stations.socket;
  }

  /** Whether the present connection has had `moved`. */
  private get isServed(): boolean {
    return this.stations.stage !== "opening";
  }

  /** A position with inputs in it is a record, even if it has never been served. */
  private get isAfresh(): boolean {
    return this.options.afresh === true && !this.position.served && this.pending === 0;
  }

  /** Returns the input's number. */
  private keep(payload: Uint8Array): number {
    if (this.pending === 0) this.waitingSince = performance.now();
    this.keptBytes += cost([payload]);
    return this.position.acknowledged + this.position.unacknowledged.push(payload);
  }

  private keepLive(now: number, hasRoom: (pacing: Pacing) => boolean): boolean {
    const part = this.live?.take(now, this.position.acknowledged + this.pending + 1, hasRoom);
    if (part) this.keep(part);
    return part !== undefined;
  }

  private watch(): void {
    const now = performance.now();
    this.excuseAbsence(now);
    this.pump();
    this.stations.watch(now, Boolean(this.live ?? this.options.tracks?.length));
    if (this.isServed && now - this.stations.heardAt >= REFUSE_MS) this.onSilence(now);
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
    this.stations.excuse(later);
    this.waitingSince = later(this.waitingSince);
    if (this.unservedSince !== undefined) this.unservedSince = later(this.unservedSince);
    // Node.js does not always report that hang-up.
    if (absence >= OPEN_WITHIN_MS && this.socket && this.window === 0) this.stations.dial();
  }

  private onSilence(now: number): void {
    if (!this.isRefused && this.unservedSince === undefined) {
      this.beginWaitAtSilence(this.stations.unansweredSince);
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

  private onMessage(data: string | ArrayBuffer): void {
    this.stations.onHeard(this.parts.length > 0);
    this.mayExcuse = true;
    if (this.awaitsMessage && this.pending === 0 && this.unservedSince !== undefined) {
      this.unservedSince = undefined;
      if (this.isRefused) this.onService();
    }
    this.awaitsMessage = false;
    if (this.closed) return;
    if (typeof data === "string") this.onControl(JSON.parse(data));
    else this.onOutput(data);
  }

  private beginWaitAtSilence(since: number): void {
    this.beginWait(Math.min(since, this.pending > 0 ? this.waitingSince : Infinity));
  }

  private beginWait(since: number): void {
    [this.unservedSince, this.awaited] = [since, this.position.acknowledged + this.pending];
  }

  private onService(): void {
    if (this.awaitsReopened) return;
    this.isRefused = false;
    this.handlers.serving?.();
  }

  private open(): void {
    const { served, acknowledged, outputs, digest, seal } = this.position;
    const resume = served ? { acknowledged, outputs, digest, seal } : null;
    this.mayExcuse = true;
    const [afresh, { tracks }] = [this.isAfresh, this.options];
    // Nothing of a message is seen until it is whole, so a large one on a slow link would pass for a silent terminal.
    this.control({ type: "open", token: this.token, resume, afresh, tracks, output_parts: true, confirms: true });
  }

  private onEnded(): void {
    [this.standing, this.parts, this.pieces] = [undefined, [], []];
    this.sent = this.sentBytes = this.window = this.stuckOutputBytes = 0;
    this.awaitsMessage = this.awaitsReopened = false;
  }

  private onLeft(unansweredSince: number): void {
    if (this.unservedSince === undefined) this.beginWaitAtSilence(unansweredSince);
    this.handlers.disconnected?.();
  }

  private onControl(message: Control): void {
    switch (message.type) {
      case "opened":
        this.window = message.window;
        this.uplink = new Uplink(performance.now() - this.stations.dialledAt);
        // The last confirmation may have been lost with its connection.
        this.confirm();
        this.pump();
        // Each connection starts without congestion, and is told only of changes.
        this.setCongested(false);
        return this.handlers.opened?.(message);
      case "position":
        this.standing = message;
        return;
      case "echo":
        return this.control(message);
      case "moved":
        [this.position.served, this.position.seal] = [true, message.seal];
        this.takeStanding();
        if (this.closed) return;
        this.stations.onMoved();
        this.pump();
        if (message.term > this.term) {
          this.term = message.term;
          this.handlers.moved?.(message.host, message.term);
        }
        if (this.pending === 0 || this.isRefused) this.unservedSince = undefined;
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
        return this.stations.onAlive(message.unanswered_ms ?? 0);
      case "congested":
        return this.setCongested(message.congested);
      case "refused":
        if (!message.can_reopen) this.close();
        [this.isRefused, this.awaitsReopened, this.unservedSince] = [true, true, undefined];
        this.stations.isRefused = ["unreachable", "no_host_in_range"].includes(message.reason);
        return this.handlers.refused?.(message);
      case "reopened":
        this.stations.isRefused = this.awaitsReopened = false;
        return this.onService();
      case "error":
        if (message.code === "unavailable") return this.stations.leave();
        this.close();
        return this.handlers.failed?.(message.code, message.message);
    }
  }

  private takeStanding(): void {
    if (!this.standing) return;
    const { acknowledged, outputs, digest, missed } = this.standing;
    this.standing = undefined;
    Object.assign(this.position, { acknowledged, outputs, digest });
    this.carriesOn ||= acknowledged > 0;
    this.handlers.joinedAfresh?.({ acknowledged, outputs, missed });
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
    this.uplink.add(cost(saved));
    this.live?.onAcknowledged(through);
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
    if (this.options.tracks && head.getBigUint64(0) === 0n) return this.onPiece(head, new Uint8Array(frame, 18));
    if (head.getBigUint64(0) === PART) {
      this.parts.push(new Uint8Array(frame, 8));
      return this.remind(performance.now(), PART_CONFIRM_MS);
    }
    const payload = joined(this.parts.splice(0), new Uint8Array(frame, 16));
    this.stations.stage = "delivering";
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
    if (this.stuckOutputBytes > MAX_STUCK_OUTPUT_BYTES) this.stations.leave();
  }

  private onPiece(head: DataView, piece: Uint8Array): void {
    const [number, track, isLast] = [Number(head.getBigUint64(8)), head.getUint8(16), head.getUint8(17) === 1];
    const pieces = (this.pieces[track] ??= []);
    if (!isLast) return void pieces.push(piece);
    const last = (this.position.transients ??= {});
    const missed = Math.max(0, number - (last[track] ?? 0) - 1);
    last[track] = number;
    const payload = joined(pieces.splice(0), piece);
    this.handlers.transient?.({ track, number, missed, payload });
  }

  private confirm(): void {
    if (this.window > 0 && this.position.outputs > 0) this.control({ type: "confirm", through: this.position.outputs });
  }

  private pump(): void {
    let isIdle = this.sendKept();
    if (!this.live) return;
    const now = performance.now();
    const isStalled = this.pending > 0 && now - this.waitingSince > STALLED_MS;
    const isServed = this.isServed && !this.isRefused && !this.isCongested && !isStalled;
    while (this.keepLive(now, (pacing) => isServed && isIdle && pacing.hasRoom(now))) isIdle = this.sendKept();
  }

  /**
   * Returns whether all are sent, and there is room for another.
   * Before its first `moved` a client sends nothing, so that opening afresh again is always truthful.
   */
  private sendKept(): boolean {
    const window = Math.min(this.window, this.isServed ? this.uplink.limit() : OPENING_WINDOW);
    while (this.position.served && this.sentBytes < window && this.sent < MAX_UNACKNOWLEDGED) {
      const payload = this.position.unacknowledged[this.sent];
      if ((this.socket?.bufferedAmount ?? 0) >= MAX_BUFFERED_BYTES) return false;
      if (!payload) return true;
      if (!this.isServed && this.sentBytes + cost([payload]) > OPENING_WINDOW) return false;
      const frame = new Uint8Array(8 + payload.length);
      new DataView(frame.buffer).setBigUint64(0, BigInt(this.position.acknowledged + ++this.sent));
      frame.set(payload, 8);
      this.sentBytes += cost([payload]);
      this.socket?.send(frame);
    }
    return false;
  }

  private control(message: object): void {
    this.socket?.send(JSON.stringify(message));
  }
}

/** The client and session that a token names, which are the same in its renewals. The terminal refuses a token that names none. */
export function holderOf(token: string): string | undefined {
  const [, client, session] = /c(\d+)\.n[0-9a-f]+\.x([0-9a-f]{32})\.client\.statite/.exec(tokenBytes(token)) ?? [];
  return session && `client ${client} of session ${session}`;
}

/** One character for each byte. */
export function tokenBytes(token: string): string {
  const digits = /statite1\.((?:[\w-]{4})*)/.exec(token)?.[1] ?? "";
  return atob(digits.replace(/-/g, "+").replace(/_/g, "/"));
}

function discard(socket: WebSocket | undefined): void {
  if (!socket) return;
  socket.onopen = socket.onmessage = socket.onclose = null;
  // A dial that is given up ends in an error. The `ws` package ends the process for one that nobody listens to.
  socket.onerror = () => {};
  socket.close();
}

/** A copy, since an input that is sent again must have the same bytes. */
function checkedCopy(payload: Uint8Array): Uint8Array {
  // Not every caller has types, and a copy would make other bytes of anything else.
  if (!(payload instanceof Uint8Array)) throw new TypeError("an input must be a Uint8Array");
  if (payload.length > MAX_PAYLOAD) throw new RangeError(`an input is at most ${MAX_PAYLOAD} bytes`);
  return new Uint8Array(payload);
}

function checkedTrack(track: number): number {
  if (Number.isInteger(track) && track >= 0 && track < TRACKS) return track;
  throw new RangeError(`there is no track ${track}: they are numbered from 0 to ${TRACKS - 1}`);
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
function checkedInputs({ served, acknowledged, outputs, digest, unsettled, unacknowledged, empty }: Position): Uint8Array[] {
  const isCount = (count: number) => Number.isSafeInteger(count) && count >= 0;
  const hasCounts = [acknowledged, outputs].every(isCount) && [unsettled, empty].every((it) => Array.isArray(it ?? []));
  if (typeof served !== "boolean" || !hasCounts || !/^[0-9a-f]{16}$/i.test(digest) || !Array.isArray(unacknowledged)) {
    throw new TypeError("a position must be what `close` returned, or a copy of that");
  }
  const knownEmpty = new Set(empty);
  return Array.from(unacknowledged, (stored, place) => {
    const input = storedBytes(stored);
    const hasLostBytes = empty && input?.length === 0 && JSON.stringify(stored) === "{}" && !knownEmpty.has(acknowledged + place + 1);
    if (input && input.length <= MAX_PAYLOAD && (input === stored || !hasLostBytes)) return input;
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
