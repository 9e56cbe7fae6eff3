// target.c in JavaScript. What it has yet to do lives in closures and pending promises, which must move with it.

const [JOINED, INPUT, TIMER, ANSWER] = [1, 2, 3, 4];
const [EFFECT, FINAL, TRAP] = [1, 2, 8];
const [TICK, TICK_MS, WORDS, TOO_MANY] = [7, 100, 131072n, -2];

const wrap = (value) => BigInt.asUintN(64, value);
const pack = (...words) => new Uint8Array(BigUint64Array.from(words, BigInt).buffer);
const state = new BigUint64Array(Number(WORDS)).map((_, at) => BigInt(at) * 0xd6e8feb86659fd93n);
const crcTable = new Uint32Array(256).map((_, crc) => {
  for (let bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xedb88320 ^ (crc >>> 1) : crc >>> 1;
  return crc;
});
let [turn, made, digest, stateCrc] = [0, 0, 0n, 0n];

function crc32(bytes) {
  let crc = -1;
  for (let at = 0; at < bytes.length; at++) crc = crcTable[(crc ^ bytes[at]) & 255] ^ (crc >>> 8);
  return BigInt(~crc >>> 0);
}

function mix(sum, value) {
  sum = wrap((sum ^ wrap(value)) * 0x9e3779b97f4a7c15n);
  return sum ^ (sum >> 29n);
}

function makeEffect() {
  let answer;
  try {
    answer = statite.effect("/note", pack(2 * turn, digest));
  } catch {
    return TOO_MANY;
  }
  const number = ++made;
  answer.then(({ status, body }) => takeTurn(ANSWER, status, number, body));
  return number;
}

function takeTurn(kind, who, number, bytes = [], verb) {
  const [crc, clock] = [crc32(bytes), BigInt(Math.floor(statite.clock() * 1e6))];
  const random = new DataView(statite.random(8).buffer).getBigUint64(0);
  turn++;
  digest = mix(digest, BigInt(kind) | (BigInt(who) << 8n) | (crc << 32n));
  digest = mix(digest, BigInt(number) + clock + random);
  digest = mix(digest, state[digest % WORDS]);
  state[(digest >> 20n) % WORDS] = digest;
  const effect = verb === EFFECT ? makeEffect() : 0;
  if (verb === FINAL) stateCrc = (1n << 32n) | crc32(new Uint8Array(state.buffer));
  statite.broadcast(pack(turn, kind, who, number, crc, clock, random, effect, made, 0, stateCrc, digest));
}

async function keepTicking() {
  while (!stateCrc) {
    await new Promise((wake) => setTimeout(wake, TICK_MS));
    takeTurn(TIMER, TICK, 0, [], turn % 4 === 0 && !stateCrc ? EFFECT : undefined);
  }
}

export function joined(client) {
  takeTurn(JOINED, client, 0);
  if (turn === 1) keepTicking();
}

export async function input(client, payload) {
  const view = new DataView(payload.buffer, payload.byteOffset);
  const [verb, number, argument] = [0, 4, 8].map((at) => view.getUint32(at, true));
  takeTurn(INPUT, client, number, payload, verb === TRAP ? EFFECT : verb);
  if (verb !== TRAP) return;
  setTimeout(() => takeTurn(0, 0, 0), 0);
  if (argument) await null;
  throw new Error("as asked");
}
