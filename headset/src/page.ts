// The page that stands in for a headset. The technician sends telemetry and frames; the expert watches
// them and points. Both are clients of one session, and all that passes between them goes through its app.

import { type Handlers, type Position, type Refusal, Session, holderOf, tokenBytes } from "./client.js";
import { Kind, Note, type Output, isGreeting, parse, shared, telemetry } from "./maintenance.js";
import type { FromPainter, ToPainter } from "./painter.js";
import { LatencyChart, type Tone, element, log, setStatus, write } from "./panel.js";

const TELEMETRY_MS = 10;
const PRESENCE_MS = 50;
/** Frames are passed on to the expert for this long after the last sign of one. */
const WATCHED_MS = 3000;
/** Old pictures are no use, so the camera pauses while this many inputs wait. Telemetry goes on. */
const CAMERA_BACKLOG = 50;
/** A reload keeps the waiting inputs in `localStorage`, which has room for this many beside the camera's. */
const MOST_WAITING = 5000;
/** A picture of this age is no longer called live. */
const FROZEN_MS = 3000;
/** After these refusals a client can still join afresh. */
const ENDS_OF_A_POSITION = ["expired", "fell_behind", "out_of_step"];
/** In `sessionStorage`, it asks the next load of this tab to join afresh. */
const AFRESH_KEY = "statite afresh";

const address = new URLSearchParams(location.hash.slice(1));
const token = address.get("token");
const isExpert = address.get("role") === "expert";

type StoredPosition = Omit<Position, "unacknowledged"> & { unacknowledged: string[] };

class Headset {
  private readonly session: Session;
  private readonly painter = new Worker("painter.js", { type: "module" });
  private readonly chart = new LatencyChart(element("chart"));
  /** When each input that lacks its receipt was sent. A receipt never overtakes its acknowledgement. */
  private readonly sentAt = new Map<number, number>();
  private readonly counts = { saved: 0, outputs: 0, turns: 0, moves: 0, dropped: 0 };
  private client: number | undefined;
  private host: number | undefined;
  private connected = true;
  private keepsPosition = true;
  /** Nothing is sent until the app has shown itself to be the one that this page is for. */
  private knowsApp: boolean;
  /** The app counts a client's inputs from its last joining, which came after so many. */
  private joinedAfter = 0;
  private lastInput: number;
  private isServed = false;
  private expertSeenAt = -Infinity;
  private frameAt = Infinity;

  constructor(token: string) {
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
    // Only once: a page that returns from the browser's cache is hidden again as it reloads, when its position may be old.
    addEventListener("pagehide", () => this.keepsPosition && keepPosition(token, this.session), { once: true });
    addEventListener("pageshow", (event) => event.persisted && location.reload());

    if (isExpert) {
      setInterval(() => this.send(shared(Note.Presence)), PRESENCE_MS);
      element("view").onclick = (click) => this.point(click);
    } else {
      setInterval(() => this.send(telemetry(performance.now() / 1000)), TELEMETRY_MS);
    }
    setInterval(() => {
      this.chart.draw(performance.now());
      write("pending", this.session.isClosed ? 0 : this.session.pending);
      for (const [id, count] of Object.entries(this.counts)) write(id, count);
      element("drops").hidden = this.counts.dropped === 0;
      if (this.isServed) this.showService();
    }, 200);

    const view = element<HTMLCanvasElement>("view").transferControlToOffscreen();
    this.paint({ type: "start", view, hasCamera: !isExpert }, [view]);
    this.painter.onmessage = ({ data }: MessageEvent<FromPainter>) => {
      if (data.type === "captured") this.sendFrame(data.jpeg);
      else log("Receiving the technician's camera");
    };
  }

  private handlers(): Handlers {
    return {
      opened: ({ session, client, site }) => {
        if (!this.connected) log("Terminal is back");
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
        if (output) this.onOutput(output);
        else if (!this.knowsApp) this.leaveOtherApp();
      },
      congested: (congested) => (congested ? this.showOutage("waiting", "Congested") : this.showService()),
      refused: (refusal) => this.onRefused(refusal),
      disconnected: () => {
        if (this.connected) log("Terminal lost");
        this.connected = false;
        const kept = `Up to ${MOST_WAITING.toLocaleString("en")} inputs are kept until it is back.`;
        this.showOutage("waiting", "Reconnecting", `The terminal is not answering. ${kept}`);
      },
      failed: (_, message) => this.askForToken(`The terminal turned this page away: ${message}.`),
    };
  }

  private showService(): void {
    this.isServed = true;
    if (!this.knowsApp) {
      setStatus("waiting", "Waiting", "The app has not greeted this page. It works only with the maintenance app.");
    } else if (performance.now() - this.frameAt > FROZEN_MS) {
      setStatus("waiting", "No picture", "The technician's camera has stopped. This picture is old.");
    } else {
      setStatus("good", "Live");
    }
  }

  private showOutage(tone: Tone, text: string, detail?: string): void {
    this.isServed = false;
    setStatus(tone, text, detail);
  }

  private onRefused({ reason, message, saved_through, can_reopen }: Refusal): void {
    const sentences = [`Refused: ${message}.`];
    if (reason === "out_of_step") {
      // This page's numbers are not the session's, so they say nothing of what is saved.
      this.keepsPosition = false;
      sentences.push("It cannot reopen while another tab or device has this client. Close that and reload, or else join afresh.");
    } else {
      const reopens = reason === "suspended" ? "An operator can resume it." : "It will reopen by itself.";
      const ends = ENDS_OF_A_POSITION.includes(reason)
        ? "You can join afresh, without the outputs that you have missed."
        : "It cannot reopen for this client.";
      sentences.push(`Inputs are known to be saved through number ${saved_through}.`, can_reopen ? reopens : ends);
      this.counts.saved = saved_through;
      if (!can_reopen) this.counts.dropped += Math.max(0, this.lastInput - saved_through);
    }
    element("afresh").hidden = !ENDS_OF_A_POSITION.includes(reason);
    this.showOutage(can_reopen ? "waiting" : "bad", "Refused", sentences.join(" "));
    log(`Refused: ${message}`);
  }

  private leaveOtherApp(): void {
    this.session.close();
    this.askForToken("This token is for a session of another app than the maintenance app. Nothing was sent to it.");
  }

  private askForToken(why: string): void {
    this.showOutage("bad", "Failed", why);
    element("join").classList.add("again");
  }

  private onMoved(host: number, term: number): void {
    if (this.host === undefined) {
      log(`Joined on host ${host}`);
    } else if (this.host !== host) {
      log(`Moved from host ${this.host} to host ${host}`);
      this.counts.moves++;
      this.chart.mark(host);
    }
    this.host = host;
    write("host", String(host));
    write("term", `term ${term}`);
  }

  private onOutput(output: Output): void {
    this.knowsApp ||= isGreeting(output, this.client);
    this.counts.turns = output.turn;
    if (output.kind === Kind.Overlay) this.paint({ type: "overlay", overlay: output });
    if (output.kind === Kind.Shared) this.onNote(output.body[0], output.body.subarray(1));
    const isReceipt = (output.kind === Kind.Receipt || output.kind === Kind.Shared) && output.client === this.client;
    const input = this.joinedAfter + output.number;
    const sentAt = this.sentAt.get(input);
    if (isReceipt && sentAt !== undefined) {
      this.sentAt.delete(input);
      this.chart.add(performance.now() - sentAt);
    }
  }

  private onNote(note: Note | undefined, body: Uint8Array): void {
    if (note === Note.Pointer) {
      this.paint({ type: "pointer", across: body[0] ?? 0, down: body[1] ?? 0 });
      log(isExpert ? "You pointed" : "The expert pointed");
    } else if (note === Note.Presence && !isExpert) {
      if (this.expertSeenAt === -Infinity) log("The expert joined");
      this.expertSeenAt = performance.now();
    } else if (note === Note.Frame && isExpert) {
      this.frameAt = performance.now();
      this.paint({ type: "frame", jpeg: body });
    }
  }

  private send(payload: Uint8Array): void {
    if (this.session.isClosed || !this.knowsApp) return;
    const number = this.session.pending < MOST_WAITING ? this.session.send(payload) : undefined;
    if (number === undefined) this.counts.dropped++;
    else this.sentAt.set((this.lastInput = number), performance.now());
  }

  private sendFrame(jpeg: Uint8Array): void {
    if (this.session.pending > CAMERA_BACKLOG) return;
    this.send(performance.now() - this.expertSeenAt < WATCHED_MS ? shared(Note.Frame, jpeg) : jpeg);
  }

  private point({ offsetX, offsetY }: MouseEvent): void {
    const { clientWidth, clientHeight } = element("view");
    this.send(shared(Note.Pointer, [(255 * offsetX) / clientWidth, (255 * offsetY) / clientHeight]));
  }

  private paint(message: ToPainter, transfer: Transferable[] = []): void {
    this.painter.postMessage(message, transfer);
  }
}

/** The addresses of the site's stations, beginning with the one that served this page. */
function stations(): string[] {
  const others = document.querySelector<HTMLMetaElement>("meta[name=other-stations]")?.content.match(/\S+/g) ?? [];
  return [...new Set([location.origin, ...others])].map((origin) => `${origin.replace(/^http/, "ws")}/v1/session`);
}

/** A reload carries on as the same client, so it needs the numbers and inputs that the last page had. */
function keepPosition(token: string, session: Session): void {
  const [wasTurnedAway, position] = [session.isClosed, session.close()];
  if (!position.holder) return;
  // Of two tabs with the same token, the one that is not served must leave the other's position alone.
  if ((wasTurnedAway || !position.served) && localStorage.getItem(storageKey(token)) !== null) return;
  const unacknowledged = position.unacknowledged.map((input) => btoa(String.fromCharCode(...input)));
  localStorage.setItem(storageKey(token), JSON.stringify({ ...position, unacknowledged }));
}

/** It is removed, because after a crash an old position would reuse numbers for other inputs. */
function takePosition(token: string): Position | undefined {
  const kept = takeStored(storageKey(token)) ?? takeEarlierPosition(token);
  const decode = (text: string) => Uint8Array.from(atob(text), (character) => character.charCodeAt(0));
  return kept ? { ...kept, unacknowledged: kept.unacknowledged.map(decode) } : undefined;
}

/**
 * Earlier releases stored it under the token's end, which all of the API's tokens share. Such a position may be another
 * client's, and the session can tell that only from acknowledged inputs.
 */
function takeEarlierPosition(token: string): StoredPosition | null {
  const kept = takeStored(`statite ${token.slice(-40)}`);
  return tokenBytes(token).includes("api.statite") && !kept?.acknowledged ? null : kept;
}

function takeStored(key: string): StoredPosition | null {
  const kept = JSON.parse(localStorage.getItem(key) ?? "null");
  localStorage.removeItem(key);
  return kept;
}

function storageKey(token: string): string {
  return `statite ${holderOf(token)}`;
}

addEventListener("hashchange", () => location.reload());
document.body.dataset.screen = token ? (isExpert ? "expert" : "technician") : "join";
if (token) {
  write("role", isExpert ? "Remote expert" : "Technician's headset");
  new Headset(token);
}
element<HTMLFormElement>("join").onsubmit = (submit) => {
  submit.preventDefault();
  const role = (submit.submitter as HTMLButtonElement).value;
  location.hash = String(new URLSearchParams({ role, token: element<HTMLTextAreaElement>("token").value.trim() }));
};
