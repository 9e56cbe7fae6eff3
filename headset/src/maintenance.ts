// The reference app's inputs and outputs, as apps/maintenance/format defines them.

const HEAD_BYTES = 32;
const READING_BYTES = 9;
const SHARE_PREFIX = new TextEncoder().encode("maintenance: share ");

export enum Kind {
  Welcome = 1,
  Receipt = 2,
  Final = 3,
  Overlay = 4,
  Answered = 5,
  Shared = 6,
}

export interface Output {
  kind: Kind;
  client: number;
  turn: number;
  /** Of the input, overlay or effect. */
  number: number;
  digest: string;
  body: Uint8Array;
}

/** What the two pages tell each other, in the first byte of a shared input. */
export enum Note {
  /** A JPEG of what the technician sees. */
  Frame = 1,
  /** The expert is watching. */
  Presence = 2,
  /** Where the expert points: two bytes, across and down. */
  Pointer = 3,
}

/** Returns `undefined` for what cannot be from this app. */
export function parse(payload: Uint8Array): Output | undefined {
  if (payload.length < HEAD_BYTES) return undefined;
  const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
  const bodyAt = HEAD_BYTES + view.getUint8(1) * READING_BYTES;
  const hasStrayStatus = view.getUint16(2) !== 0 && view.getUint8(0) !== Kind.Answered;
  if (!(view.getUint8(0) in Kind) || hasStrayStatus || payload.length < bodyAt) return undefined;
  return {
    kind: view.getUint8(0),
    client: view.getUint32(4, true),
    turn: Number(view.getBigUint64(8, true)),
    number: Number(view.getBigUint64(16, true)),
    digest: view.getBigUint64(24, true).toString(16).padStart(16, "0"),
    body: payload.subarray(bodyAt),
  };
}

/** The app welcomes a client that joins. One that had joined before has only the overlays to know it by. */
export function isGreeting(output: Output, client: number | undefined): boolean {
  return output.kind === Kind.Overlay || (output.kind === Kind.Welcome && output.client === client);
}

/** An input that the app passes on to every client. */
export function shared(note: Note, body: ArrayLike<number> = []): Uint8Array {
  const input = new Uint8Array(SHARE_PREFIX.length + 1 + body.length);
  input.set(SHARE_PREFIX);
  input[SHARE_PREFIX.length] = note;
  input.set(body, SHARE_PREFIX.length + 1);
  return input;
}

/** Twenty channels of a made-up inertial and vibration sensor. */
export function telemetry(seconds: number): Uint8Array {
  const channel = (_: unknown, n: number) => Math.sin(seconds * (n + 1) * 1.7) + (Math.random() - 0.5) * 0.1;
  return new Uint8Array(Float32Array.from({ length: 20 }, channel).buffer);
}
