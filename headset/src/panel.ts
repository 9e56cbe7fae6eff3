// The figures beside the picture: the host, the latency, the counts and what has happened.

const SPAN_MS = 20_000;
const SLOT_MS = 100;
const LOG_LINES = 6;

export type Tone = "good" | "waiting" | "bad";

export function element<T extends HTMLElement>(id: string): T {
  return document.getElementById(id) as T;
}

export function write(id: string, value: string | number): void {
  element(id).textContent = typeof value === "number" ? value.toLocaleString("en") : value;
}

export function setStatus(tone: Tone, text: string, detail = ""): void {
  // A screen reader announces both whenever they are written.
  if (element("status").textContent === text && element("notice").textContent === detail) return;
  element("status").dataset.tone = tone;
  write("status", text);
  write("notice", detail);
  element("notice").hidden = detail === "";
}

export function log(text: string): void {
  const [line, time] = [document.createElement("li"), document.createElement("time")];
  time.textContent = new Date().toLocaleTimeString("en-GB");
  line.append(time, text);
  element("log").prepend(line);
  element("log").children[LOG_LINES]?.remove();
}

/** The last twenty seconds of latency, with each change of host marked. */
export class LatencyChart {
  private samples: { at: number; ms: number }[] = [];
  private moves: { at: number; host: number }[] = [];

  constructor(private readonly canvas: HTMLCanvasElement) {}

  add(ms: number): void {
    this.samples.push({ at: performance.now(), ms });
  }

  mark(host: number): void {
    this.moves.push({ at: performance.now(), host });
  }

  draw(now: number): void {
    this.samples = this.samples.filter(({ at }) => now - at < SPAN_MS);
    this.moves = this.moves.filter(({ at }) => now - at < SPAN_MS);
    const recent = this.samples.filter(({ at }) => now - at < 2000).map(({ ms }) => ms);
    write("latency", recent.sort((a, b) => a - b)[recent.length >> 1]?.toFixed(1) ?? "–");

    const [width, height] = [this.canvas.clientWidth, this.canvas.clientHeight];
    [this.canvas.width, this.canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
    const pen = this.canvas.getContext("2d")!;
    pen.scale(devicePixelRatio, devicePixelRatio);
    pen.font = "11px Inter, system-ui, sans-serif";
    const x = (at: number) => 52 + (width - 52) * (1 - (now - at) / SPAN_MS);
    // Logarithmic, so that a millisecond of handover and a second of failure both show.
    const y = (ms: number) => height - 6 - (Math.log10(Math.min(Math.max(ms, 1), 3000)) / 3.5) * (height - 12);

    for (const [ms, label] of [[1, "1 ms"], [10, "10 ms"], [100, "100 ms"], [1000, "1 s"]] as const) {
      pen.fillStyle = "#1f2d40";
      pen.fillRect(52, y(ms), width, 1);
      pen.fillStyle = "#8ea0b8";
      pen.fillText(label, 0, y(ms) + 4);
    }
    const worst = new Map<number, number>();
    for (const { at, ms } of this.samples) {
      const slot = at - (at % SLOT_MS);
      worst.set(slot, Math.max(ms, worst.get(slot) ?? 0));
    }
    pen.fillStyle = "#4fd8b2";
    for (const [slot, ms] of worst) pen.fillRect(x(slot), y(ms), ((width - 52) * SLOT_MS) / SPAN_MS - 1, y(1) - y(ms) + 1);
    pen.fillStyle = "#8ab4ff";
    pen.textAlign = "right";
    for (const { at, host } of this.moves) {
      pen.fillRect(x(at), 0, 1, height);
      pen.fillText(`to host ${host}`, x(at) - 5, 11);
    }
  }
}
