// The audit's app. Every turn tells every client what it was given and what its state became,
// so that the clients' records alone are enough to run the session again (see ../model.py).
// It is written against docs/app-interface.md and uses no SDK. With -DEDITIONS it can be upgraded, and
// ../editions.py makes its versions by replacing two constants in the module's code.

typedef unsigned char u8;
typedef unsigned int u32;
typedef unsigned long long u64;
typedef long long i64;

#define IMPORT(name) __attribute__((import_module("statite_v1"), import_name(#name)))
#define EXPORT(name) __attribute__((export_name("statite_" #name)))

IMPORT(payload) u32 payload(void *into, u32 capacity);
IMPORT(broadcast) int broadcast(const void *bytes, u32 len);
IMPORT(clock) u64 session_clock(void);
IMPORT(wall_clock) u64 wall_clock(void);
IMPORT(random) void random_bytes(void *into, u32 len);
IMPORT(probe) u64 probe(void);
IMPORT(timer_set) int timer_set(u64 id, u64 deadline);
IMPORT(effect) i64 effect(const char *path, u32 path_len, const void *body, u32 body_len);

enum { JOINED = 1, INPUT, TIMER, ANSWER, FINAL, UPGRADED };
enum { PAGE = 65536, PAGE_WORDS = PAGE / 8, FIRST_PAGES = 128, GROW_EVERY = 4096, TICK_NS = 20000000 };

// `who` and `number` are a client and its count of inputs, a timer and its deadline, or a status
// and the effect that it answers.
struct report {
    u64 turn, kind, who, number, length, crc;
    u64 clock, wall, random, probe;
    i64 effect;
    u64 made, answered, state_crc, digest;
};

static u8 given[65536];
static u32 crc_table[256];
static u64 *state, words;
static u64 turn, digest, made, answered, deadline, ticks, inputs[16], finished, state_crc;
static double level;

#ifdef EDITIONS
// These are code and not data, so that a host which runs the wrong version on the right memory shows.
__attribute__((noinline)) static u32 edition(void) { return (volatile u32){0x7A5A5A5A}; }
__attribute__((noinline)) static u32 first_pages(void) { return (volatile u32){0x7B5B5B5B}; }
#else
#define edition() 0
#define first_pages() FIRST_PAGES
#endif

static u32 crc32(const u8 *bytes, u32 len) {
    u32 crc = ~0u;
    while (len--) crc = crc_table[(crc ^ *bytes++) & 255] ^ (crc >> 8);
    return ~crc;
}

static u64 mix(u64 sum, u64 value) {
    sum = (sum ^ value) * 0x9E3779B97F4A7C15ull;
    return sum ^ (sum >> 29);
}

static int says(const char *word, u32 len) {
    u32 at = 0;
    while (word[at] && at < len && given[at] == word[at]) at++;
    return !word[at] && at == len;
}

static void take_turn(u64 kind, u64 who, u64 number, u32 len) {
    struct report report = {++turn, kind, who, number, len, crc32(given, len), session_clock()};
    if (turn % 8 == 0) random_bytes(&report.random, 8);
    if (turn % 32 == 0) report.wall = wall_clock(), report.probe = probe();
    if (turn % GROW_EVERY == 0 && __builtin_wasm_memory_grow(0, 1) != -1ul) words += PAGE_WORDS;

    digest = mix(digest, kind | who << 8 | report.crc << 32);
    digest = mix(digest, number + report.clock + report.wall + report.random + report.probe + edition());
    level = level * 0.999 + (double)(digest >> 40) / 3.0;
    digest = mix(digest, state[digest % words] + (u64)level);
    state[(digest >> 7) % words] = digest;

    int is_due = kind == TIMER ? ++ticks % 5 == 0 : kind == INPUT && report.crc % 251 == 1;
    if (is_due && !finished) {
        u64 body[2] = {turn, digest};
        report.effect = effect("/note", 5, body, sizeof body);
        made += report.effect > 0;
    }
    if (kind == FINAL) state_crc = 1ull << 32 | crc32((u8 *)state, words * 8);
    if (!finished && (kind == TIMER || turn == 1)) timer_set(7, deadline = report.clock + TICK_NS);
    report.made = made, report.answered = answered, report.state_crc = state_crc, report.digest = digest;
    broadcast(&report, sizeof report);
}

static void make_crc_table(void) {
    for (u32 byte = 0; byte < 256; byte++) {
        u32 crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xEDB88320u ^ (crc >> 1) : crc >> 1;
        crc_table[byte] = crc;
    }
}

EXPORT(start) void start(u32 len) {
    make_crc_table();
    payload(given, sizeof given);
    state = (u64 *)(__builtin_wasm_memory_grow(0, first_pages()) * PAGE);
    words = first_pages() * PAGE_WORDS;
    digest = crc32(given, len);
    for (u64 at = 0; at < words; at++) state[at] = (digest + at) * 0xD6E8FEB86659FD93ull;
}

__attribute__((noinline)) static u64 descend(volatile u64 depth) {
    return depth + 1 ? descend(depth + 1) ^ descend(depth + 2) : 0;
}

// The four ways in which an app is said to end only its own session.
static void misbehave(u32 len) {
    if (says("audit: trap", len)) __builtin_trap();
    if (says("audit: loop", len)) for (volatile int spin = 1; spin;) {}
    if (says("audit: recurse", len)) digest = descend(0);
    if (says("audit: hoard", len)) {
        while (__builtin_wasm_memory_grow(0, 16) != -1ul) {}
        __builtin_trap();
    }
}

EXPORT(joined) void joined(u32 client) { take_turn(JOINED, client, 0, 0); }

EXPORT(input) void input(u32 client, u32 len) {
    payload(given, sizeof given);
    misbehave(len);
    int is_final = says("audit: final", len);
    finished |= is_final;
    take_turn(is_final ? FINAL : INPUT, client, ++inputs[client % 16], len);
}

EXPORT(timer) void timer(u64 id) { take_turn(TIMER, id, deadline, 0); }

EXPORT(answer) void answer(u64 number, u32 status, u32 len) {
    payload(given, sizeof given);
    answered++;
    take_turn(ANSWER, status, number, len);
}

#ifdef EDITIONS
IMPORT(export_data) int export_data(const void *bytes, u32 len);

enum { BROKEN_EVERY = 4 };

struct saved {
    u64 turn, digest, made, answered, deadline, ticks, finished, state_crc, inputs[16];
    double level;
};

// It ends by ruining the state, which must not show if the upgrade then fails.
EXPORT(export) void export(void) {
    struct saved saved = {turn, digest, made, answered, deadline, ticks, finished, state_crc, {}, level};
    __builtin_memcpy(saved.inputs, inputs, sizeof inputs);
    if (export_data(&saved, sizeof saved) || export_data(state, words * 8)) __builtin_trap();
    for (u64 at = 0; at < words; at += 4099) state[at]++;
    digest++;
}

// Each version keeps its state at another address. The broken ones fail only after they have emitted.
EXPORT(import) void import(u32 len) {
    make_crc_table();
    __builtin_wasm_memory_grow(0, edition() % 3);
    u32 pages = (len - sizeof(struct saved)) / PAGE;
    state = (u64 *)((__builtin_wasm_memory_grow(0, pages + 1) + 1) * PAGE);
    words = pages * PAGE_WORDS;
    struct saved *saved = (struct saved *)state - 1;
    payload(saved, len);
    turn = saved->turn, digest = saved->digest, made = saved->made, answered = saved->answered;
    deadline = saved->deadline, ticks = saved->ticks, finished = saved->finished, state_crc = saved->state_crc;
    level = saved->level;
    __builtin_memcpy(inputs, saved->inputs, sizeof inputs);
    take_turn(UPGRADED, edition(), 0, 0);
    if (edition() % BROKEN_EVERY == BROKEN_EVERY - 1) effect("/note", 5, given, 16), __builtin_trap();
}
#endif
