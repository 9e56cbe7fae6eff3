const HEAD_BYTES = 32;
const READING_BYTES = 9;
const SHARE_PREFIX = new TextEncoder().encode("maintenance: share ");
export var Kind;
(function (Kind) {
    Kind[Kind["Welcome"] = 1] = "Welcome";
    Kind[Kind["Receipt"] = 2] = "Receipt";
    Kind[Kind["Final"] = 3] = "Final";
    Kind[Kind["Overlay"] = 4] = "Overlay";
    Kind[Kind["Answered"] = 5] = "Answered";
    Kind[Kind["Shared"] = 6] = "Shared";
})(Kind || (Kind = {}));
export var Note;
(function (Note) {
    Note[Note["Frame"] = 1] = "Frame";
    Note[Note["Presence"] = 2] = "Presence";
    Note[Note["Pointer"] = 3] = "Pointer";
})(Note || (Note = {}));
export function parse(payload) {
    if (payload.length < HEAD_BYTES)
        return undefined;
    const view = new DataView(payload.buffer, payload.byteOffset, payload.length);
    const bodyAt = HEAD_BYTES + view.getUint8(1) * READING_BYTES;
    const hasStrayStatus = view.getUint16(2) !== 0 && view.getUint8(0) !== Kind.Answered;
    if (!(view.getUint8(0) in Kind) || hasStrayStatus || payload.length < bodyAt)
        return undefined;
    return {
        kind: view.getUint8(0),
        client: view.getUint32(4, true),
        turn: Number(view.getBigUint64(8, true)),
        number: Number(view.getBigUint64(16, true)),
        digest: view.getBigUint64(24, true).toString(16).padStart(16, "0"),
        body: payload.subarray(bodyAt),
    };
}
export function isGreeting(output, client) {
    return output.kind === Kind.Overlay || (output.kind === Kind.Welcome && output.client === client);
}
export function shared(note, body = []) {
    const input = new Uint8Array(SHARE_PREFIX.length + 1 + body.length);
    input.set(SHARE_PREFIX);
    input[SHARE_PREFIX.length] = note;
    input.set(body, SHARE_PREFIX.length + 1);
    return input;
}
export function telemetry(seconds) {
    const channel = (_, n) => Math.sin(seconds * (n + 1) * 1.7) + (Math.random() - 0.5) * 0.1;
    return new Uint8Array(Float32Array.from({ length: 20 }, channel).buffer);
}
