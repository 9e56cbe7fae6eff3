const RECONNECT_MS = 200;
const REFUSE_MS = 1800;
const LONGEST_SILENCE_MS = 120_000;
const LONGEST_OPENING_MS = 4 * REFUSE_MS;
const STEADY_MS = 10_000;
const WATCH_MS = 50;
const CONFIRM_MS = 50;
const MAX_PAYLOAD = 65536;
const INPUT_OVERHEAD = 32;
const MAX_KEPT_BYTES = 64 << 20;
const MAX_UNACKNOWLEDGED = 65536;
const OPENING_WINDOW = 16 << 10;
const MAX_BUFFERED_BYTES = 256 << 10;
export class Session {
    url;
    token;
    handlers;
    position;
    keptBytes;
    term = 0;
    closed = false;
    socket;
    sent = 0;
    sentBytes = 0;
    window = 0;
    heardAt = 0;
    stage = "opening";
    allowedSilence = REFUSE_MS;
    allowedOpening = REFUSE_MS;
    silentAt = -Infinity;
    remindedAt = 0;
    awaitsMessage = false;
    waitingSince = performance.now();
    unservedSince;
    awaited = 0;
    isRefused = false;
    isCongested = false;
    confirming = false;
    watchdog;
    constructor(url, token, handlers, position) {
        this.url = url;
        this.token = token;
        this.handlers = handlers;
        this.position = position ?? { served: false, acknowledged: 0, outputs: 0, digest: "0".repeat(16), unacknowledged: [] };
        this.keptBytes = cost(this.position.unacknowledged);
        const unserved = Date.now() - (position?.unservedSince ?? -Infinity);
        if (unserved < 2 * REFUSE_MS)
            this.beginWait(performance.now() - Math.max(unserved, 0));
        this.watchdog = setInterval(() => this.watch(), WATCH_MS);
        this.connect();
    }
    send(payload) {
        if (this.closed)
            throw new Error("the session is closed");
        if (!(payload instanceof Uint8Array))
            throw new TypeError("an input must be a Uint8Array");
        if (payload.length > MAX_PAYLOAD)
            throw new RangeError(`an input is at most ${MAX_PAYLOAD} bytes`);
        if (this.keptBytes >= MAX_KEPT_BYTES)
            return undefined;
        if (this.pending === 0)
            this.waitingSince = performance.now();
        this.keptBytes += cost([payload]);
        const kept = this.position.unacknowledged.push(new Uint8Array(payload));
        this.pump();
        return this.position.acknowledged + kept;
    }
    renew(token) {
        this.token = token;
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
        clearInterval(this.watchdog);
        this.hangUp();
        const since = this.isRefused || this.pending === 0 ? undefined : (this.unservedSince ?? this.waitingSince);
        this.position.unservedSince = since === undefined ? undefined : Date.now() - (performance.now() - since);
        return this.position;
    }
    watch() {
        const now = performance.now();
        this.pump();
        if (this.socket && now - this.heardAt >= REFUSE_MS)
            this.onSilence(now);
        if (!this.closed && !this.isRefused && this.unservedSince !== undefined && now - this.unservedSince >= REFUSE_MS) {
            [this.isRefused, this.awaited] = [true, 0];
            const message = "the terminal was lost, and the session has not served this client since";
            this.handlers.refused?.({ reason: "unreachable", message, saved_through: this.position.acknowledged, can_reopen: true });
        }
    }
    onSilence(now) {
        this.silentAt = now;
        if (this.stage === "opening") {
            if (now - this.heardAt < this.allowedOpening)
                return;
            this.allowedOpening = Math.min(2 * this.allowedOpening, LONGEST_OPENING_MS);
            return this.reconnect();
        }
        if (now - this.heardAt >= this.allowedSilence) {
            if (this.stage === "served")
                this.allowedSilence = Math.min(2 * this.allowedSilence, LONGEST_SILENCE_MS);
            return this.reconnect();
        }
        if (!this.isRefused && this.unservedSince === undefined) {
            this.beginWaitAtSilence();
            this.awaitsMessage = true;
        }
        if (now - this.remindedAt >= REFUSE_MS) {
            this.remindedAt = now;
            this.control({ type: "confirm", through: this.position.outputs });
        }
    }
    onHeard() {
        [this.heardAt, this.allowedOpening] = [performance.now(), REFUSE_MS];
        if (this.heardAt - this.silentAt >= STEADY_MS)
            this.allowedSilence = REFUSE_MS;
        if (this.awaitsMessage && this.pending === 0 && this.unservedSince !== undefined) {
            this.unservedSince = undefined;
            if (this.isRefused)
                this.onService();
        }
        this.awaitsMessage = false;
    }
    beginWaitAtSilence() {
        this.beginWait(this.pending > 0 ? Math.min(this.waitingSince, this.heardAt) : this.heardAt);
    }
    beginWait(since) {
        [this.unservedSince, this.awaited] = [since, this.position.acknowledged + this.pending];
    }
    onService() {
        this.isRefused = false;
        this.handlers.serving?.();
    }
    connect() {
        if (this.closed)
            return;
        const socket = (this.socket = new WebSocket(this.url));
        this.heardAt = performance.now();
        socket.binaryType = "arraybuffer";
        socket.onopen = () => {
            const { served, acknowledged, outputs, digest } = this.position;
            this.control({ type: "open", token: this.token, resume: served ? { acknowledged, outputs, digest } : null });
        };
        socket.onmessage = ({ data }) => {
            this.onHeard();
            if (this.socket !== socket)
                return;
            if (typeof data === "string")
                this.onControl(JSON.parse(data));
            else
                this.onOutput(data);
        };
        socket.onerror = socket.onclose = () => this.reconnect();
    }
    hangUp() {
        if (this.socket) {
            this.socket.onopen = this.socket.onmessage = this.socket.onerror = this.socket.onclose = null;
            this.socket.close();
        }
        this.socket = undefined;
        this.sent = this.sentBytes = this.window = 0;
        [this.stage, this.awaitsMessage] = ["opening", false];
    }
    reconnect() {
        if (this.unservedSince === undefined)
            this.beginWaitAtSilence();
        this.hangUp();
        setTimeout(() => this.connect(), RECONNECT_MS);
        this.handlers.disconnected?.();
    }
    onControl(message) {
        switch (message.type) {
            case "opened":
                this.window = message.window;
                this.confirm();
                this.pump();
                this.setCongested(false);
                return this.handlers.opened?.(message);
            case "moved":
                this.position.served = true;
                if (this.stage === "opening")
                    this.stage = "served";
                this.pump();
                if (message.term > this.term) {
                    this.term = message.term;
                    this.handlers.moved?.(message.host, message.term);
                }
                if (this.pending === 0)
                    this.unservedSince = undefined;
                return this.onService();
            case "acknowledged":
                return this.onAcknowledged(message.through);
            case "failed":
                return this.handlers.inputFailed?.(message.input, message.message, message.undone === true);
            case "congested":
                return this.setCongested(message.congested);
            case "refused":
                if (!message.can_reopen)
                    this.close();
                [this.isRefused, this.unservedSince] = [true, undefined];
                return this.handlers.refused?.(message);
            case "reopened":
                return this.onService();
            case "error":
                if (message.code === "unavailable")
                    return this.reconnect();
                this.close();
                return this.handlers.failed?.(message.code, message.message);
        }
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
        this.handlers.output?.(this.position.outputs, new Uint8Array(frame, 16));
    }
    confirm() {
        if (this.window > 0 && this.position.outputs > 0)
            this.control({ type: "confirm", through: this.position.outputs });
    }
    pump() {
        const window = this.stage === "opening" ? Math.min(this.window, OPENING_WINDOW) : this.window;
        while (this.position.served && this.sentBytes < window && this.sent < MAX_UNACKNOWLEDGED) {
            const payload = this.position.unacknowledged[this.sent];
            if (!payload || (this.socket?.bufferedAmount ?? 0) >= MAX_BUFFERED_BYTES)
                return;
            const frame = new Uint8Array(8 + payload.length);
            new DataView(frame.buffer).setBigUint64(0, BigInt(this.position.acknowledged + ++this.sent));
            frame.set(payload, 8);
            this.sentBytes += cost([payload]);
            this.socket?.send(frame);
        }
    }
    control(message) {
        this.socket?.send(JSON.stringify(message));
    }
}
function cost(inputs) {
    return inputs.reduce((total, input) => total + input.length + INPUT_OVERHEAD, 0);
}
