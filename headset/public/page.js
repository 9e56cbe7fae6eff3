import { Session, holderOf, tokenBytes } from "./client.js";
import { Kind, Note, isGreeting, parse, shared, telemetry } from "./maintenance.js";
import { LatencyChart, element, log, setStatus, write } from "./panel.js";
const TELEMETRY_MS = 10;
const PRESENCE_MS = 50;
const WATCHED_MS = 3000;
const CAMERA_BACKLOG = 50;
const MOST_WAITING = 5000;
const FROZEN_MS = 3000;
const ENDS_OF_A_POSITION = ["expired", "fell_behind", "out_of_step"];
const AFRESH_KEY = "statite afresh";
const address = new URLSearchParams(location.hash.slice(1));
const token = address.get("token");
const isExpert = address.get("role") === "expert";
class Headset {
    session;
    painter = new Worker("painter.js", { type: "module" });
    chart = new LatencyChart(element("chart"));
    sentAt = new Map();
    counts = { saved: 0, outputs: 0, turns: 0, moves: 0, dropped: 0 };
    client;
    host;
    connected = true;
    keepsPosition = true;
    knowsApp;
    joinedAfter = 0;
    lastInput;
    isServed = false;
    expertSeenAt = -Infinity;
    frameAt = Infinity;
    constructor(token) {
        const [kept, afresh] = [takePosition(token), sessionStorage.getItem(AFRESH_KEY) === token];
        sessionStorage.removeItem(AFRESH_KEY);
        const position = afresh ? undefined : kept;
        this.session = new Session(stations(), token, this.handlers(), position, { afresh });
        [this.counts.saved, this.counts.outputs] = [position?.acknowledged ?? 0, position?.outputs ?? 0];
        this.lastInput = this.counts.saved + this.session.pending;
        this.knowsApp = this.lastInput > 0;
        element("afresh").onclick = () => {
            sessionStorage.setItem(AFRESH_KEY, token);
            location.reload();
        };
        addEventListener("pagehide", () => this.keepsPosition && keepPosition(token, this.session), { once: true });
        addEventListener("pageshow", (event) => event.persisted && location.reload());
        if (isExpert) {
            setInterval(() => this.send(shared(Note.Presence)), PRESENCE_MS);
            element("view").onclick = (click) => this.point(click);
        }
        else {
            setInterval(() => this.send(telemetry(performance.now() / 1000)), TELEMETRY_MS);
        }
        setInterval(() => {
            this.chart.draw(performance.now());
            write("pending", this.session.isClosed ? 0 : this.session.pending);
            for (const [id, count] of Object.entries(this.counts))
                write(id, count);
            element("drops").hidden = this.counts.dropped === 0;
            if (this.isServed)
                this.showService();
        }, 200);
        const view = element("view").transferControlToOffscreen();
        this.paint({ type: "start", view, hasCamera: !isExpert }, [view]);
        this.painter.onmessage = ({ data }) => {
            if (data.type === "captured")
                this.sendFrame(data.jpeg);
            else
                log("Receiving the technician's camera");
        };
    }
    handlers() {
        return {
            opened: ({ session, client, site }) => {
                if (!this.connected)
                    log("Terminal is back");
                [this.client, this.connected] = [client, true];
                write("where", `${site} · session ${session.slice(0, 8)} · client ${client}`);
            },
            moved: (host, term) => this.onMoved(host, term),
            joinedAfresh: ({ acknowledged, outputs, missed }) => {
                [this.counts.saved, this.lastInput, this.counts.outputs] = [acknowledged, acknowledged, outputs];
                this.joinedAfter = missed ? acknowledged : 0;
                log(missed ? `Joined afresh, without the outputs after number ${missed.after}` : "Joined afresh");
            },
            serving: () => this.showService(),
            acknowledged: (through) => (this.counts.saved = through),
            inputFailed: (input, message) => log(`Input ${input} failed: ${message}`),
            output: (number, payload) => {
                this.counts.outputs = number;
                const output = parse(payload);
                if (output)
                    this.onOutput(output);
                else if (!this.knowsApp)
                    this.leaveOtherApp();
            },
            congested: (congested) => (congested ? this.showOutage("waiting", "Congested") : this.showService()),
            refused: (refusal) => this.onRefused(refusal),
            disconnected: () => {
                if (this.connected)
                    log("Terminal lost");
                this.connected = false;
                const kept = `Up to ${MOST_WAITING.toLocaleString("en")} inputs are kept until it is back.`;
                this.showOutage("waiting", "Reconnecting", `The terminal is not answering. ${kept}`);
            },
            failed: (_, message) => this.askForToken(`The terminal turned this page away: ${message}.`),
        };
    }
    showService() {
        this.isServed = true;
        if (!this.knowsApp) {
            setStatus("waiting", "Waiting", "The app has not greeted this page. It works only with the maintenance app.");
        }
        else if (performance.now() - this.frameAt > FROZEN_MS) {
            setStatus("waiting", "No picture", "The technician's camera has stopped. This picture is old.");
        }
        else {
            setStatus("good", "Live");
        }
    }
    showOutage(tone, text, detail) {
        this.isServed = false;
        setStatus(tone, text, detail);
    }
    onRefused({ reason, message, saved_through, can_reopen }) {
        const sentences = [`Refused: ${message}.`];
        if (reason === "out_of_step") {
            this.keepsPosition = false;
            sentences.push("It cannot reopen while another tab or device has this client. Close that and reload, or else join afresh.");
        }
        else {
            const reopens = reason === "suspended" ? "An operator can resume it." : "It will reopen by itself.";
            const ends = ENDS_OF_A_POSITION.includes(reason)
                ? "You can join afresh, without the outputs that you have missed."
                : "It cannot reopen for this client.";
            sentences.push(`Inputs are known to be saved through number ${saved_through}.`, can_reopen ? reopens : ends);
            this.counts.saved = saved_through;
            if (!can_reopen)
                this.counts.dropped += Math.max(0, this.lastInput - saved_through);
        }
        element("afresh").hidden = !ENDS_OF_A_POSITION.includes(reason);
        this.showOutage(can_reopen ? "waiting" : "bad", "Refused", sentences.join(" "));
        log(`Refused: ${message}`);
    }
    leaveOtherApp() {
        this.session.close();
        this.askForToken("This token is for a session of another app than the maintenance app. Nothing was sent to it.");
    }
    askForToken(why) {
        this.showOutage("bad", "Failed", why);
        element("join").classList.add("again");
    }
    onMoved(host, term) {
        if (this.host === undefined) {
            log(`Joined on host ${host}`);
        }
        else if (this.host !== host) {
            log(`Moved from host ${this.host} to host ${host}`);
            this.counts.moves++;
            this.chart.mark(host);
        }
        this.host = host;
        write("host", String(host));
        write("term", `term ${term}`);
    }
    onOutput(output) {
        this.knowsApp ||= isGreeting(output, this.client);
        this.counts.turns = output.turn;
        if (output.kind === Kind.Overlay)
            this.paint({ type: "overlay", overlay: output });
        if (output.kind === Kind.Shared)
            this.onNote(output.body[0], output.body.subarray(1));
        const isReceipt = (output.kind === Kind.Receipt || output.kind === Kind.Shared) && output.client === this.client;
        const input = this.joinedAfter + output.number;
        const sentAt = this.sentAt.get(input);
        if (isReceipt && sentAt !== undefined) {
            this.sentAt.delete(input);
            this.chart.add(performance.now() - sentAt);
        }
    }
    onNote(note, body) {
        if (note === Note.Pointer) {
            this.paint({ type: "pointer", across: body[0] ?? 0, down: body[1] ?? 0 });
            log(isExpert ? "You pointed" : "The expert pointed");
        }
        else if (note === Note.Presence && !isExpert) {
            if (this.expertSeenAt === -Infinity)
                log("The expert joined");
            this.expertSeenAt = performance.now();
        }
        else if (note === Note.Frame && isExpert) {
            this.frameAt = performance.now();
            this.paint({ type: "frame", jpeg: body });
        }
    }
    send(payload) {
        if (this.session.isClosed || !this.knowsApp)
            return;
        const number = this.session.pending < MOST_WAITING ? this.session.send(payload) : undefined;
        if (number === undefined)
            this.counts.dropped++;
        else
            this.sentAt.set((this.lastInput = number), performance.now());
    }
    sendFrame(jpeg) {
        if (this.session.pending > CAMERA_BACKLOG)
            return;
        this.send(performance.now() - this.expertSeenAt < WATCHED_MS ? shared(Note.Frame, jpeg) : jpeg);
    }
    point({ offsetX, offsetY }) {
        const { clientWidth, clientHeight } = element("view");
        this.send(shared(Note.Pointer, [(255 * offsetX) / clientWidth, (255 * offsetY) / clientHeight]));
    }
    paint(message, transfer = []) {
        this.painter.postMessage(message, transfer);
    }
}
function stations() {
    const others = document.querySelector("meta[name=other-stations]")?.content.match(/\S+/g) ?? [];
    return [...new Set([location.origin, ...others])].map((origin) => `${origin.replace(/^http/, "ws")}/v1/session`);
}
function keepPosition(token, session) {
    const [wasTurnedAway, position] = [session.isClosed, session.close()];
    if (!position.holder)
        return;
    if ((wasTurnedAway || !position.served) && localStorage.getItem(storageKey(token)) !== null)
        return;
    const unacknowledged = position.unacknowledged.map((input) => btoa(String.fromCharCode(...input)));
    localStorage.setItem(storageKey(token), JSON.stringify({ ...position, unacknowledged }));
}
function takePosition(token) {
    const kept = takeStored(storageKey(token)) ?? takeEarlierPosition(token);
    const decode = (text) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
    return kept ? { ...kept, unacknowledged: kept.unacknowledged.map(decode) } : undefined;
}
function takeEarlierPosition(token) {
    const kept = takeStored(`statite ${token.slice(-40)}`);
    return tokenBytes(token).includes("api.statite") && !kept?.acknowledged ? null : kept;
}
function takeStored(key) {
    const kept = JSON.parse(localStorage.getItem(key) ?? "null");
    localStorage.removeItem(key);
    return kept;
}
function storageKey(token) {
    return `statite ${holderOf(token)}`;
}
addEventListener("hashchange", () => location.reload());
document.body.dataset.screen = token ? (isExpert ? "expert" : "technician") : "join";
if (token) {
    write("role", isExpert ? "Remote expert" : "Technician's headset");
    new Headset(token);
}
element("join").onsubmit = (submit) => {
    submit.preventDefault();
    const role = submit.submitter.value;
    location.hash = String(new URLSearchParams({ role, token: element("token").value.trim() }));
};
