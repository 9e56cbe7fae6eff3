const RECONNECT_MS = 200;
const REFUSE_MS = 1800;
const LONGEST_SILENCE_MS = 120_000;
const LONGEST_OPENING_MS = 4 * REFUSE_MS;
const STEADY_MS = 10_000;
const SLOW_PART_MS = 400;
const WATCH_MS = 50;
const ABSENT_MS = 1100;
const OPEN_WITHIN_MS = 5000;
const CONFIRM_MS = 50;
const PART_CONFIRM_MS = 500;
const MAX_PAYLOAD = 65536;
const PART = 2n ** 64n - 1n;
const INPUT_OVERHEAD = 32;
const MAX_KEPT_BYTES = 64 << 20;
const MAX_UNACKNOWLEDGED = 65536;
const OPENING_WINDOW = 2 << 10;
const MAX_BUFFERED_BYTES = 256 << 10;
const QUEUE_MS = 1000;
const LEAST_UNDER_WAY = 64 << 10;
const MAX_STUCK_OUTPUT_BYTES = 8 << 20;
const HEAD_START_MS = 1000;
const CUT_OFF_MS = 450;
const TURN_MS = 2 * REFUSE_MS;
const TRACKS = 16;
const MAX_LIVE_BYTES = 16 << 20;
const SMALL_BYTES = 2 << 10;
const STALLED_MS = 500;
const [MEASURE_MS, MEASURE_ROUND_TRIPS] = [1000, 8];
const [PROBE_MS, LONGEST_PROBE_MS, PROBE_LIFE_MS] = [80, 3000, 400];
const [QUICK_PROBING_MS, PROBE_DOUBLING_MS] = [12_000, 1500];
const [MOST_FAILURES, LONGEST_PROBING_MS] = [3, 120_000];
class RecentBytes {
    acknowledgements = [];
    bytes = 0;
    add(bytes) {
        this.acknowledgements.push({ at: performance.now(), bytes });
        this.bytes += bytes;
    }
    since(since) {
        while ((this.acknowledgements[0]?.at ?? since) < since)
            this.bytes -= this.acknowledgements.shift()?.bytes ?? 0;
        return this.bytes;
    }
}
class Uplink extends RecentBytes {
    openingMs;
    constructor(openingMs) {
        super();
        this.openingMs = openingMs;
    }
    limit() {
        return LEAST_UNDER_WAY + this.since(performance.now() - QUEUE_MS - this.openingMs);
    }
}
class Pacing {
    queueBytes;
    queueMs;
    underWay = [];
    arrived = new RecentBytes();
    bytesUnderWay = 0;
    roundTripMs = 0;
    measuredAt = -Infinity;
    isDraining = false;
    constructor(queueBytes, queueMs) {
        this.queueBytes = queueBytes;
        this.queueMs = queueMs;
    }
    hasRoom(now) {
        const isFull = this.bytesUnderWay >= this.arrived.since(now - this.roundTripMs - this.queueMs) + this.queueBytes;
        this.isDraining ||= isFull && now - this.measuredAt > Math.max(MEASURE_MS, MEASURE_ROUND_TRIPS * this.roundTripMs);
        return !isFull && !this.isDraining;
    }
    onSent(now, input, bytes) {
        this.underWay.push({ input, bytes, at: now, isFirst: this.underWay.length === 0 });
        this.bytesUnderWay += bytes;
    }
    onAcknowledged(now, through) {
        while ((this.underWay[0]?.input ?? Infinity) <= through) {
            const { bytes, at, isFirst } = this.underWay.shift();
            if (isFirst)
                [this.roundTripMs, this.measuredAt] = [now - at, now];
            this.roundTripMs = Math.min(this.roundTripMs, 1.25 * (now - at));
            this.arrived.add(bytes);
            this.bytesUnderWay -= bytes;
        }
        this.isDraining &&= this.underWay.length > 0;
    }
}
class Track {
    begun;
    waiting = [];
    waitingBytes = 0;
    sentBytes = 0;
    hasGap;
    get next() {
        return this.begun ?? this.waiting[0];
    }
    startsWithUseless(now, carriesOn) {
        const [first] = this.waiting;
        return first !== undefined && (now > first.staleAfter || (first.dependent && (this.hasGap ?? carriesOn)));
    }
    takeWaiting(isDropped) {
        const input = this.waiting.shift();
        [this.waitingBytes, this.hasGap] = [this.waitingBytes - input.bytes, isDropped];
        return input;
    }
}
class LiveInputs {
    handlers;
    carriesOn;
    tracks = [];
    lastTicket = 0;
    round = 0;
    pacing = { small: new Pacing(32 << 10, 100), large: new Pacing(16 << 10, 1) };
    constructor(handlers, carriesOn) {
        this.handlers = handlers;
        this.carriesOn = carriesOn;
    }
    add(parts, { lifetimeMs, track: number = 0, dependent = false }) {
        if (!(Number.isFinite(lifetimeMs) && lifetimeMs > 0))
            throw new RangeError("`lifetimeMs` must be a positive number");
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
    take(now, input, hasRoom) {
        let track;
        for (const each of this.tracks.filter(Boolean)) {
            while (each.startsWithUseless(now, this.carriesOn()))
                this.dropFirstOf(each);
            if (each.next && each.sentBytes < (track?.sentBytes ?? Infinity) && hasRoom(this.pacingOf(each.next)))
                track = each;
        }
        if (!track)
            return undefined;
        const whole = track.begun ?? track.takeWaiting(false);
        const part = whole.parts.shift() ?? new Uint8Array();
        this.pacingOf(whole).onSent(now, input, cost([part]));
        this.round = Math.max(this.round, track.sentBytes);
        track.sentBytes += cost([part]);
        track.begun = whole.parts.length > 0 ? whole : undefined;
        if (!track.begun && this.handlers.liveSent)
            queueMicrotask(() => this.handlers.liveSent?.(whole.ticket, input));
        return part;
    }
    onAcknowledged(through) {
        for (const pacing of Object.values(this.pacing))
            pacing.onAcknowledged(performance.now(), through);
    }
    pacingOf(input) {
        return input.bytes > SMALL_BYTES ? this.pacing.large : this.pacing.small;
    }
    dropFirstOf(track) {
        const { ticket } = track.takeWaiting(true);
        queueMicrotask(() => this.handlers.liveDropped?.(ticket));
    }
}
class Stations {
    urls;
    connection;
    socket;
    stage = "opening";
    isRefused = false;
    dialledAt = 0;
    heardAt = 0;
    hasHeard = false;
    cutOffSince;
    place = 0;
    spare;
    sparedAt = -Infinity;
    allowedOpening = REFUSE_MS;
    allowedSilence = REFUSE_MS;
    silentAt = -Infinity;
    linkSilentSince;
    handshakeMs;
    probedAt = 0;
    redials = 0;
    canProbe = false;
    failures = [];
    isClosed = false;
    constructor(urls, connection) {
        this.urls = urls;
        this.connection = connection;
        if (urls.length === 0)
            throw new RangeError("a session needs at least one address");
        for (const each of urls.slice(1)) {
            if (!/^(ws|http)s?:$/.test(new URL(each).protocol))
                throw new TypeError(`${each} is not a WebSocket's address`);
        }
    }
    get unansweredSince() {
        return this.cutOffSince ?? this.heardAt;
    }
    dial() {
        this.hangUp();
        if (!this.isClosed)
            this.adopt(new WebSocket(this.urls[this.place]), performance.now());
    }
    leave(successor) {
        const [since, pause] = [this.unansweredSince, this.urls.length > 1 && this.stage !== "opening" ? 0 : RECONNECT_MS];
        this.hangUp();
        [this.place, this.redials] = [this.nextPlace, 0];
        if (successor) {
            this.adopt(successor, this.sparedAt);
            this.onOpen();
        }
        else {
            setTimeout(() => this.dialUnlessDown(), pause);
        }
        this.connection.left(since);
    }
    close() {
        this.isClosed = true;
        this.hangUp();
    }
    watch(now, hasLiveData) {
        if (!this.socket)
            return;
        if (now - this.heardAt >= REFUSE_MS)
            this.silentAt = now;
        if (now - this.heardAt >= this.allowedMs) {
            this.linkSilentSince ??= this.heardAt;
            this.allowLongerSilence();
            return this.leave();
        }
        if (this.urls.length > 1)
            this.tryTheNext(now);
        if (hasLiveData)
            this.probeWhileHanging(now, this.socket);
    }
    excuse(later) {
        this.heardAt = later(this.heardAt);
        if (this.cutOffSince !== undefined)
            this.cutOffSince = later(this.cutOffSince);
    }
    onHeard(isWithinOutput) {
        const now = performance.now();
        if (isWithinOutput && now - this.heardAt >= SLOW_PART_MS) {
            [this.allowedSilence, this.silentAt] = [Math.max(this.allowedSilence, 2 * REFUSE_MS), now];
        }
        [this.heardAt, this.hasHeard, this.linkSilentSince, this.failures[this.place]] = [now, true, undefined, 0];
        if (now - this.silentAt >= STEADY_MS)
            this.allowedOpening = this.allowedSilence = REFUSE_MS;
    }
    onAlive(unansweredMs) {
        this.cutOffSince = unansweredMs >= CUT_OFF_MS ? performance.now() - unansweredMs : undefined;
        if (this.stage !== "opening" && !this.isInDoubt(performance.now()))
            this.sparedAt = -Infinity;
    }
    onMoved() {
        this.isRefused = false;
        if (this.stage !== "opening")
            return;
        this.stage = "served";
        if (this.canProbe || !("location" in globalThis))
            return;
        void this.probe().then((outcome) => (this.canProbe ||= outcome === "answered"));
    }
    get nextPlace() {
        return (this.place + 1) % this.urls.length;
    }
    get allowedMs() {
        return this.hasHeard ? this.allowedSilence : this.allowedOpening;
    }
    isSilent(now) {
        return now - this.heardAt >= this.allowedMs - HEAD_START_MS;
    }
    isInDoubt(now) {
        return this.isSilent(now) || this.isRefused || this.cutOffSince !== undefined;
    }
    allowLongerSilence() {
        if (this.stage === "delivering")
            return;
        if (this.hasHeard)
            this.allowedSilence = Math.min(2 * this.allowedSilence, LONGEST_SILENCE_MS);
        else
            this.allowedOpening = Math.min(2 * this.allowedOpening, LONGEST_OPENING_MS);
        this.silentAt = performance.now();
    }
    adopt(socket, dialledAt) {
        [this.socket, this.dialledAt, this.heardAt] = [socket, dialledAt, performance.now()];
        socket.binaryType = "arraybuffer";
        socket.onopen = () => this.onOpen();
        socket.onmessage = ({ data }) => this.connection.message(data);
        socket.onerror = socket.onclose = () => {
            this.failures[this.place] = (this.failures[this.place] ?? 0) + 1;
            this.leave();
        };
    }
    onOpen() {
        this.timeHandshake(this.dialledAt);
        this.connection.opened();
    }
    timeHandshake(begunAt) {
        this.handshakeMs = /^(wss|https):/i.test(this.urls[this.place]) ? performance.now() - begunAt : 0;
    }
    hangUp() {
        discard(this.socket);
        this.dropSpare();
        this.socket = this.cutOffSince = undefined;
        [this.stage, this.hasHeard, this.isRefused] = ["opening", false, false];
        this.connection.ended();
    }
    tryTheNext(now) {
        if (!this.isInDoubt(now))
            return this.dropSpare();
        if (now - this.sparedAt < TURN_MS)
            return;
        this.dropSpare();
        const spare = new WebSocket(this.urls[this.nextPlace]);
        [this.spare, this.sparedAt] = [spare, now];
        spare.onerror = spare.onclose = () => this.dropSpare();
        spare.onopen = () => {
            if (!this.isInDoubt(performance.now()))
                return this.dropSpare();
            if (this.isSilent(performance.now()))
                this.allowLongerSilence();
            this.spare = undefined;
            this.leave(spare);
        };
    }
    dropSpare() {
        discard(this.spare);
        this.spare = undefined;
    }
    dialUnlessDown() {
        const seemsDown = (this.failures[this.place] ?? 0) >= MOST_FAILURES && performance.now() - this.dialledAt < LONGEST_PROBING_MS;
        if (!seemsDown || !this.canProbe || this.isClosed)
            return this.dial();
        void this.probe().then((outcome) => {
            if (outcome !== "failed")
                return this.dial();
            this.place = this.nextPlace;
            setTimeout(() => this.dialUnlessDown(), RECONNECT_MS);
        });
    }
    probeWhileHanging(now, socket) {
        const isHanging = () => this.socket === socket && socket.readyState === WebSocket.CONNECTING;
        if (!isHanging() || this.linkSilentSince === undefined || this.handshakeMs === undefined)
            return;
        const hangsAfter = this.dialledAt + Math.max(PROBE_MS, 2 * this.handshakeMs) * 2 ** Math.max(0, this.redials - 1);
        if (now < Math.max(hangsAfter, this.probedAt + this.probePauseMs()))
            return;
        this.probedAt = now;
        const onAnswer = () => {
            if (!isHanging())
                return;
            [this.redials, this.linkSilentSince] = [this.redials + 1, performance.now()];
            this.timeHandshake(now);
            this.dial();
        };
        void this.probe().then((outcome) => outcome === "answered" && onAnswer());
    }
    probePauseMs() {
        const silentMs = performance.now() - (this.linkSilentSince ?? Infinity);
        const grown = PROBE_MS * 2 ** Math.max(0, (silentMs - QUICK_PROBING_MS) / PROBE_DOUBLING_MS);
        return Math.min(Math.max(grown, 2 * (this.handshakeMs ?? 0)), LONGEST_PROBE_MS);
    }
    async probe() {
        const signal = AbortSignal.timeout(Math.max(PROBE_LIFE_MS, Math.floor(2 * this.probePauseMs())));
        try {
            await fetch(this.urls[this.place].replace(/^ws/, "http"), { method: "HEAD", mode: "no-cors", cache: "no-store", signal });
            return "answered";
        }
        catch {
            return signal.aborted ? "silent" : "failed";
        }
    }
}
export class Session {
    token;
    handlers;
    options;
    live;
    carriesOn;
    pieces = [];
    stations;
    position;
    standing;
    keptBytes;
    term = 0;
    closed = false;
    uplink = new Uplink(0);
    stuckOutputBytes = 0;
    parts = [];
    sent = 0;
    sentBytes = 0;
    window = 0;
    remindedAt = 0;
    awaitsMessage = false;
    waitingSince = performance.now();
    unservedSince;
    awaited = 0;
    isRefused = false;
    awaitsReopened = false;
    isCongested = false;
    confirming = false;
    watchedAt = performance.now();
    mayExcuse = true;
    watchdog;
    constructor(url, token, handlers, position, options = {}) {
        this.token = token;
        this.handlers = handlers;
        this.options = options;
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
        if (this.position.check !== undefined && this.position.check !== checksum(this.position))
            delete this.position.seal;
        delete this.position.check;
        delete this.position.empty;
        this.keptBytes = cost(this.position.unacknowledged);
        const unserved = Date.now() - (position?.unservedSince ?? -Infinity);
        if (unserved < 2 * REFUSE_MS)
            this.beginWait(performance.now() - (position?.unservedMs ?? 0));
        this.watchdog = setInterval(() => this.watch(), WATCH_MS);
        this.stations.dial();
    }
    send(payload) {
        if (this.closed)
            throw new Error("the session is closed");
        const copy = checkedCopy(payload);
        if (this.keptBytes >= MAX_KEPT_BYTES || this.isAfresh)
            return undefined;
        const number = this.keep(copy);
        this.pump();
        return number;
    }
    sendLive(payload, options) {
        if (this.closed)
            throw new Error("the session is closed");
        const ticket = (this.live ??= new LiveInputs(this.handlers, () => this.carriesOn)).add([payload].flat().map(checkedCopy), options);
        this.pump();
        return ticket;
    }
    renew(token) {
        this.takeToken(token);
        if (this.socket?.readyState === WebSocket.OPEN)
            this.control({ type: "renew", token });
    }
    get pending() {
        return this.position.unacknowledged.length;
    }
    get isClosed() {
        return this.closed;
    }
    close() {
        this.closed = true;
        this.stations.close();
        this.excuseAbsence(performance.now());
        clearInterval(this.watchdog);
        while (this.keepLive(Infinity, () => true))
            ;
        const since = this.isRefused || this.pending === 0 ? undefined : (this.unservedSince ?? this.waitingSince);
        this.position.unservedSince = since === undefined ? undefined : Date.now() - (performance.now() - since);
        this.position.unservedMs = since === undefined ? undefined : performance.now() - since;
        this.position.check = checksum(this.position);
        const { acknowledged, unacknowledged } = this.position;
        this.position.empty = unacknowledged.flatMap((input, place) => (input.length === 0 ? [acknowledged + place + 1] : []));
        return this.position;
    }
    takeToken(token) {
        const holder = holderOf(token);
        const owner = (this.position.holder ??= holder);
        if (holder !== undefined && holder !== owner)
            throw new TypeError(`the token is for ${holder}, and the position for ${owner}`);
        this.token = token;
    }
    get socket() {
        return this.stations.socket;
    }
    get isServed() {
        return this.stations.stage !== "opening";
    }
    get isAfresh() {
        return this.options.afresh === true && !this.position.served && this.pending === 0;
    }
    keep(payload) {
        if (this.pending === 0)
            this.waitingSince = performance.now();
        this.keptBytes += cost([payload]);
        return this.position.acknowledged + this.position.unacknowledged.push(payload);
    }
    keepLive(now, hasRoom) {
        const part = this.live?.take(now, this.position.acknowledged + this.pending + 1, hasRoom);
        if (part)
            this.keep(part);
        return part !== undefined;
    }
    watch() {
        const now = performance.now();
        this.excuseAbsence(now);
        this.pump();
        this.stations.watch(now, Boolean(this.live ?? this.options.tracks?.length));
        if (this.isServed && now - this.stations.heardAt >= REFUSE_MS)
            this.onSilence(now);
        if (!this.closed && !this.isRefused && this.unservedSince !== undefined && now - this.unservedSince >= REFUSE_MS) {
            [this.isRefused, this.awaited] = [true, 0];
            const message = "the terminal was lost, and the session has not served this client since";
            this.handlers.refused?.({ reason: "unreachable", message, saved_through: this.position.acknowledged, can_reopen: true });
        }
    }
    excuseAbsence(now) {
        const absence = now - this.watchedAt;
        this.watchedAt = now;
        if (absence < ABSENT_MS || !this.mayExcuse)
            return;
        this.mayExcuse = false;
        const later = (time) => Math.min(time + absence, now);
        this.stations.excuse(later);
        this.waitingSince = later(this.waitingSince);
        if (this.unservedSince !== undefined)
            this.unservedSince = later(this.unservedSince);
        if (absence >= OPEN_WITHIN_MS && this.socket && this.window === 0)
            this.stations.dial();
    }
    onSilence(now) {
        if (!this.isRefused && this.unservedSince === undefined) {
            this.beginWaitAtSilence(this.stations.unansweredSince);
            this.awaitsMessage = true;
        }
        this.remind(now, REFUSE_MS);
    }
    remind(now, everyMs) {
        if (now - this.remindedAt < everyMs)
            return;
        this.remindedAt = now;
        this.control({ type: "confirm", through: this.position.outputs });
    }
    onMessage(data) {
        this.stations.onHeard(this.parts.length > 0);
        this.mayExcuse = true;
        if (this.awaitsMessage && this.pending === 0 && this.unservedSince !== undefined) {
            this.unservedSince = undefined;
            if (this.isRefused)
                this.onService();
        }
        this.awaitsMessage = false;
        if (this.closed)
            return;
        if (typeof data === "string")
            this.onControl(JSON.parse(data));
        else
            this.onOutput(data);
    }
    beginWaitAtSilence(since) {
        this.beginWait(Math.min(since, this.pending > 0 ? this.waitingSince : Infinity));
    }
    beginWait(since) {
        [this.unservedSince, this.awaited] = [since, this.position.acknowledged + this.pending];
    }
    onService() {
        if (this.awaitsReopened)
            return;
        this.isRefused = false;
        this.handlers.serving?.();
    }
    open() {
        const { served, acknowledged, outputs, digest, seal } = this.position;
        const resume = served ? { acknowledged, outputs, digest, seal } : null;
        this.mayExcuse = true;
        const [afresh, { tracks }] = [this.isAfresh, this.options];
        this.control({ type: "open", token: this.token, resume, afresh, tracks, output_parts: true, confirms: true });
    }
    onEnded() {
        [this.standing, this.parts, this.pieces] = [undefined, [], []];
        this.sent = this.sentBytes = this.window = this.stuckOutputBytes = 0;
        this.awaitsMessage = this.awaitsReopened = false;
    }
    onLeft(unansweredSince) {
        if (this.unservedSince === undefined)
            this.beginWaitAtSilence(unansweredSince);
        this.handlers.disconnected?.();
    }
    onControl(message) {
        switch (message.type) {
            case "opened":
                this.window = message.window;
                this.uplink = new Uplink(performance.now() - this.stations.dialledAt);
                this.confirm();
                this.pump();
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
                if (this.closed)
                    return;
                this.stations.onMoved();
                this.pump();
                if (message.term > this.term) {
                    this.term = message.term;
                    this.handlers.moved?.(message.host, message.term);
                }
                if (this.pending === 0 || this.isRefused)
                    this.unservedSince = undefined;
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
                if (!message.can_reopen)
                    this.close();
                [this.isRefused, this.awaitsReopened, this.unservedSince] = [true, true, undefined];
                this.stations.isRefused = ["unreachable", "no_host_in_range"].includes(message.reason);
                return this.handlers.refused?.(message);
            case "reopened":
                this.stations.isRefused = this.awaitsReopened = false;
                return this.onService();
            case "error":
                if (message.code === "unavailable")
                    return this.stations.leave();
                this.close();
                return this.handlers.failed?.(message.code, message.message);
        }
    }
    takeStanding() {
        if (!this.standing)
            return;
        const { acknowledged, outputs, digest, missed } = this.standing;
        this.standing = undefined;
        Object.assign(this.position, { acknowledged, outputs, digest });
        this.carriesOn ||= acknowledged > 0;
        this.handlers.joinedAfresh?.({ acknowledged, outputs, missed });
    }
    onPending(input) {
        const unsettled = (this.position.unsettled ??= []);
        if (input <= (unsettled.at(-1) ?? 0))
            return;
        unsettled.push(input);
        this.handlers.inputPending?.(input);
    }
    onSettled(first, last) {
        const [before, isSettled] = [this.position.unsettled ?? [], (input) => input >= first && input <= last];
        this.position.unsettled = before.filter((input) => !isSettled(input));
        for (const input of before.filter(isSettled))
            this.handlers.inputSettled?.(input);
    }
    setCongested(congested) {
        if (this.isCongested === congested)
            return;
        this.isCongested = congested;
        this.handlers.congested?.(congested);
    }
    onAcknowledged(through) {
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
            if (this.isRefused)
                this.onService();
        }
        this.pump();
        this.handlers.acknowledged?.(through);
    }
    onOutput(frame) {
        const head = new DataView(frame);
        if (this.options.tracks && head.getBigUint64(0) === 0n)
            return this.onPiece(head, new Uint8Array(frame, 18));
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
        const isStuck = this.sentBytes > 2 * (this.uplink.limit() + MAX_PAYLOAD);
        this.stuckOutputBytes = isStuck ? this.stuckOutputBytes + 16 + payload.length : 0;
        if (this.stuckOutputBytes > MAX_STUCK_OUTPUT_BYTES)
            this.stations.leave();
    }
    onPiece(head, piece) {
        const [number, track, isLast] = [Number(head.getBigUint64(8)), head.getUint8(16), head.getUint8(17) === 1];
        const pieces = (this.pieces[track] ??= []);
        if (!isLast)
            return void pieces.push(piece);
        const last = (this.position.transients ??= {});
        const missed = Math.max(0, number - (last[track] ?? 0) - 1);
        last[track] = number;
        const payload = joined(pieces.splice(0), piece);
        this.handlers.transient?.({ track, number, missed, payload });
    }
    confirm() {
        if (this.window > 0 && this.position.outputs > 0)
            this.control({ type: "confirm", through: this.position.outputs });
    }
    pump() {
        let isIdle = this.sendKept();
        if (!this.live)
            return;
        const now = performance.now();
        const isStalled = this.pending > 0 && now - this.waitingSince > STALLED_MS;
        const isServed = this.isServed && !this.isRefused && !this.isCongested && !isStalled;
        while (this.keepLive(now, (pacing) => isServed && isIdle && pacing.hasRoom(now)))
            isIdle = this.sendKept();
    }
    sendKept() {
        const window = Math.min(this.window, this.isServed ? this.uplink.limit() : OPENING_WINDOW);
        while (this.position.served && this.sentBytes < window && this.sent < MAX_UNACKNOWLEDGED) {
            const payload = this.position.unacknowledged[this.sent];
            if ((this.socket?.bufferedAmount ?? 0) >= MAX_BUFFERED_BYTES)
                return false;
            if (!payload)
                return true;
            if (!this.isServed && this.sentBytes + cost([payload]) > OPENING_WINDOW)
                return false;
            const frame = new Uint8Array(8 + payload.length);
            new DataView(frame.buffer).setBigUint64(0, BigInt(this.position.acknowledged + ++this.sent));
            frame.set(payload, 8);
            this.sentBytes += cost([payload]);
            this.socket?.send(frame);
        }
        return false;
    }
    control(message) {
        this.socket?.send(JSON.stringify(message));
    }
}
export function holderOf(token) {
    const [, client, session] = /c(\d+)\.n[0-9a-f]+\.x([0-9a-f]{32})\.client\.statite/.exec(tokenBytes(token)) ?? [];
    return session && `client ${client} of session ${session}`;
}
export function tokenBytes(token) {
    const digits = /statite1\.((?:[\w-]{4})*)/.exec(token)?.[1] ?? "";
    return atob(digits.replace(/-/g, "+").replace(/_/g, "/"));
}
function discard(socket) {
    if (!socket)
        return;
    socket.onopen = socket.onmessage = socket.onclose = null;
    socket.onerror = () => { };
    socket.close();
}
function checkedCopy(payload) {
    if (!(payload instanceof Uint8Array))
        throw new TypeError("an input must be a Uint8Array");
    if (payload.length > MAX_PAYLOAD)
        throw new RangeError(`an input is at most ${MAX_PAYLOAD} bytes`);
    return new Uint8Array(payload);
}
function checkedTrack(track) {
    if (Number.isInteger(track) && track >= 0 && track < TRACKS)
        return track;
    throw new RangeError(`there is no track ${track}: they are numbered from 0 to ${TRACKS - 1}`);
}
function joined(parts, last) {
    if (parts.length === 0)
        return last;
    const whole = new Uint8Array(parts.reduce((total, part) => total + part.length, last.length));
    let at = 0;
    for (const part of [...parts, last]) {
        whole.set(part, at);
        at += part.length;
    }
    return whole;
}
function checkedInputs({ served, acknowledged, outputs, digest, unsettled, unacknowledged, empty }) {
    const isCount = (count) => Number.isSafeInteger(count) && count >= 0;
    const hasCounts = [acknowledged, outputs].every(isCount) && [unsettled, empty].every((it) => Array.isArray(it ?? []));
    if (typeof served !== "boolean" || !hasCounts || !/^[0-9a-f]{16}$/i.test(digest) || !Array.isArray(unacknowledged)) {
        throw new TypeError("a position must be what `close` returned, or a copy of that");
    }
    const knownEmpty = new Set(empty);
    return Array.from(unacknowledged, (stored, place) => {
        const input = storedBytes(stored);
        const hasLostBytes = empty && input?.length === 0 && JSON.stringify(stored) === "{}" && !knownEmpty.has(acknowledged + place + 1);
        if (input && input.length <= MAX_PAYLOAD && (input === stored || !hasLostBytes))
            return input;
        throw new TypeError(`input ${acknowledged + place + 1} of the position is not a list of at most ${MAX_PAYLOAD} bytes`);
    });
}
function storedBytes(stored) {
    if (stored instanceof Uint8Array)
        return stored;
    if (!/^\[object (Object|Array|Uint8Array)\]$/.test(Object.prototype.toString.call(stored)))
        return undefined;
    const { type, data } = stored;
    const entries = Object.entries(type === "Buffer" && data ? data : stored);
    const bytes = Uint8Array.from(entries, ([, byte]) => byte);
    return entries.every(([key, byte], place) => key === String(place) && byte === bytes[place]) ? bytes : undefined;
}
function checksum({ acknowledged, outputs, digest }) {
    const mix = (hash, letter) => Math.imul(hash ^ letter.charCodeAt(0), 0x01000193);
    return [...`${acknowledged} ${outputs} ${digest}`].reduce(mix, 0x811c9dc5) >>> 0;
}
function cost(inputs) {
    return inputs.reduce((total, input) => total + input.length + INPUT_OVERHEAD, 0);
}
