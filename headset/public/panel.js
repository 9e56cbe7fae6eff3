const SPAN_MS = 20_000;
const SLOT_MS = 100;
const LOG_LINES = 6;
export function element(id) {
    return document.getElementById(id);
}
export function write(id, value) {
    element(id).textContent = typeof value === "number" ? value.toLocaleString("en") : value;
}
export function setStatus(tone, text, detail = "") {
    if (element("status").textContent === text && element("notice").textContent === detail)
        return;
    element("status").dataset.tone = tone;
    write("status", text);
    write("notice", detail);
    element("notice").hidden = detail === "";
}
export function log(text) {
    const [line, time] = [document.createElement("li"), document.createElement("time")];
    time.textContent = new Date().toLocaleTimeString("en-GB");
    line.append(time, text);
    element("log").prepend(line);
    element("log").children[LOG_LINES]?.remove();
}
export class LatencyChart {
    canvas;
    samples = [];
    moves = [];
    constructor(canvas) {
        this.canvas = canvas;
    }
    add(ms) {
        this.samples.push({ at: performance.now(), ms });
    }
    mark(host) {
        this.moves.push({ at: performance.now(), host });
    }
    draw(now) {
        this.samples = this.samples.filter(({ at }) => now - at < SPAN_MS);
        this.moves = this.moves.filter(({ at }) => now - at < SPAN_MS);
        const recent = this.samples.filter(({ at }) => now - at < 2000).map(({ ms }) => ms);
        write("latency", recent.sort((a, b) => a - b)[recent.length >> 1]?.toFixed(1) ?? "–");
        const [width, height] = [this.canvas.clientWidth, this.canvas.clientHeight];
        [this.canvas.width, this.canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
        const pen = this.canvas.getContext("2d");
        pen.scale(devicePixelRatio, devicePixelRatio);
        pen.font = "11px Inter, system-ui, sans-serif";
        const x = (at) => 52 + (width - 52) * (1 - (now - at) / SPAN_MS);
        const y = (ms) => height - 6 - (Math.log10(Math.min(Math.max(ms, 1), 3000)) / 3.5) * (height - 12);
        for (const [ms, label] of [[1, "1 ms"], [10, "10 ms"], [100, "100 ms"], [1000, "1 s"]]) {
            pen.fillStyle = "#1f2d40";
            pen.fillRect(52, y(ms), width, 1);
            pen.fillStyle = "#8ea0b8";
            pen.fillText(label, 0, y(ms) + 4);
        }
        const worst = new Map();
        for (const { at, ms } of this.samples) {
            const slot = at - (at % SLOT_MS);
            worst.set(slot, Math.max(ms, worst.get(slot) ?? 0));
        }
        pen.fillStyle = "#4fd8b2";
        for (const [slot, ms] of worst)
            pen.fillRect(x(slot), y(ms), ((width - 52) * SLOT_MS) / SPAN_MS - 1, y(1) - y(ms) + 1);
        pen.fillStyle = "#8ab4ff";
        pen.textAlign = "right";
        for (const { at, host } of this.moves) {
            pen.fillRect(x(at), 0, 1, height);
            pen.fillText(`to host ${host}`, x(at) - 5, 11);
        }
    }
}
