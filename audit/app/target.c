// The app that ../attacks.py attacks through. Each input says what to do, failing included. Every turn that
// succeeds tells every client what it was given and what its state became (see ../history.py).

typedef unsigned char u8;
typedef unsigned int u32;
typedef unsigned long long u64;
typedef long long i64;

#define IMPORT(name) __attribute__((import_module("statite_v1"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name("statite_" #name)))

IMPORT(payload) u32 payload(void *into, u32 capacity);
IMPORT(send) int send(u32 client, const void *bytes, u32 len);
IMPORT(broadcast) int broadcast(const void *bytes, u32 len);
IMPORT(clock) u64 session_clock(void);
IMPORT(random) void random_bytes(void *into, u32 len);
IMPORT(timer_set) int timer_set(u64 id, u64 deadline);
IMPORT(effect) i64 effect(const char *path, u32 path_len, const void *body, u32 body_len);

enum { JOINED = 1, INPUT, TIMER, ANSWER };
enum { PLAIN, EFFECT, FINAL, PAD, SLOW, BAD_TIMER, BAD_ANSWER, DEEP, TRAP, RECURSE, LOOP, LONG };
enum { TICK = 7, TRAPPING_TIMER = 13, LEAKED_TIMER = 99, TICK_NS = 100000000 };
enum { WORDS = 131072, RECENT = 680, PADDING = 60001, UNWELCOME_CLIENTS = 900000 };

struct report {
    u64 turn, kind, who, number, crc, clock, random;
    i64 effect;
    u64 made, pages, state_crc, digest;
};

static union {
    struct { u32 verb, number, argument; };
    u8 bytes[65536];
} given;
static struct report recent[RECENT];
static u32 crc_table[256];
static u64 state[WORDS], turn, digest, made, state_crc, first_pages;
static u64 *ballast, ballast_words;
static volatile u32 scratch[4096];

static u32 crc32(const u8 *bytes, u32 len) {
    u32 crc = ~0u;
    while (len--) crc = crc_table[(crc ^ *bytes++) & 255] ^ (crc >> 8);
    return ~crc;
}

static u64 mix(u64 sum, u64 value) {
    sum = (sum ^ value) * 0x9E3779B97F4A7C15ull;
    return sum ^ (sum >> 29);
}

static void take_turn(u64 kind, u64 who, u64 number, u32 len, u32 verb) {
    struct report report = {++turn, kind, who, number, crc32(given.bytes, len), session_clock()};
    random_bytes(&report.random, 8);
    digest = mix(digest, kind | who << 8 | report.crc << 32);
    digest = mix(digest, number + report.clock + report.random);
    digest = mix(digest, state[digest % WORDS]);
    state[(digest >> 20) % WORDS] = digest;
    if (verb == EFFECT || verb == BAD_ANSWER) {
        u64 body[2] = {turn << 1 | (verb == BAD_ANSWER), digest};
        report.effect = effect("/note", 5, body, sizeof body);
        made += report.effect > 0;
    }
    if (verb == FINAL) state_crc = 1ull << 32 | crc32((u8 *)state, sizeof state);
    if (!state_crc && (kind == TIMER || turn == 1)) timer_set(TICK, report.clock + TICK_NS);
    report.made = made, report.pages = __builtin_wasm_memory_size(0) - first_pages;
    report.state_crc = state_crc, report.digest = digest;
    recent[turn % RECENT] = report;
    broadcast(&report, sizeof report);
}

// Everything that a turn can leave behind, for a turn that is about to fail.
static void leave_traces(void) {
    take_turn(0, 0, 0, 0, EFFECT);
    for (u32 at = 0; at < WORDS; at += 509) ((volatile u64 *)state)[at] += 1;
    timer_set(LEAKED_TIMER, 0);
    __builtin_wasm_memory_grow(0, 1);
}

static void trap(void) {
    leave_traces();
    __builtin_trap();
}

// Stores on both sides of the call make the engines' frames differ most in size.
__attribute__((noinline)) static void descend(u32 depth, volatile u32 *into) {
#pragma clang loop unroll(full)
    for (u32 at = 0; at < 60; at++) into[at] = depth;
    if (depth) descend(depth - 1, scratch + depth % 4000);
#pragma clang loop unroll(full)
    for (u32 at = 0; at < 60; at++) into[at] = depth;
}

// The session's argument, if it has one, is how many MiB to add to the state. The final input checks them.
static void fill_ballast(u32 len) {
    u32 mib = 0;
    payload(given.bytes, sizeof given);
    for (u32 at = 0; at < len; at++) mib = mib * 10 + given.bytes[at] - '0';
    ballast = (u64 *)(__builtin_wasm_memory_grow(0, mib * 16) * 65536);
    ballast_words = mib * 131072;
    for (u64 at = 0; at < ballast_words; at++) ballast[at] = mix(0, at);
}

static void check_ballast(void) {
    for (u64 at = 0; at < ballast_words; at++) if (ballast[at] != mix(0, at)) __builtin_trap();
}

EXPORT(start) void start(u32 len) {
    for (u32 byte = 0; byte < 256; byte++) {
        u32 crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xEDB88320u ^ (crc >> 1) : crc >> 1;
        crc_table[byte] = crc;
    }
    for (u64 at = 0; at < WORDS; at++) state[at] = at * 0xD6E8FEB86659FD93ull;
    fill_ballast(len);
    first_pages = __builtin_wasm_memory_size(0);
}

EXPORT(joined) void joined(u32 client) {
    if (client >= UNWELCOME_CLIENTS) trap();
    // A restored session runs timers and answers before anybody has joined.
    if (client == 0) send(client, recent, sizeof recent);
    take_turn(JOINED, client, 0, 0, PLAIN);
}

EXPORT(input) void input(u32 client, u32 len) {
    payload(given.bytes, sizeof given);
    u32 verb = given.verb, argument = given.argument;
    if (verb == TRAP) trap();
    if (verb == RECURSE) leave_traces(), descend(-1, scratch);
    if (verb == LOOP) for (leave_traces();;) scratch[0]++;
    take_turn(INPUT, client, given.number, len, verb);
    if (verb == DEEP) descend(argument, scratch);
    if (verb == SLOW) while (argument--) scratch[0]++;
    if (verb == LONG) for (u64 left = argument * 1000000ull; left; left--) scratch[0] = mix(scratch[0], left);
    if (verb == FINAL) check_ballast();
    if (verb == BAD_TIMER) timer_set(TRAPPING_TIMER, 0);
    if (verb == PAD) for (int count = 0; count < 8; count++) send(argument, state + count, PADDING);
}

EXPORT(timer) void timer(u64 id) {
    if (id == TRAPPING_TIMER) trap();
    take_turn(TIMER, id, 0, 0, turn % 4 == 0 && !state_crc ? EFFECT : PLAIN);
}

// The service's answer begins with the effect's body.
EXPORT(answer) void answer(u64 number, u32 status, u32 len) {
    payload(given.bytes, sizeof given);
    if (len && given.bytes[0] & 1) trap();
    take_turn(ANSWER, status, number, len, PLAIN);
}
