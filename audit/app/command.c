// As much of target.c as a WASI command can be: it reads inputs from a stream and writes the same reports.
// It blocks with up to hundreds of frames on its stack, and each frame checks its locals when it returns.

#include <stdint.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

typedef uint8_t u8;
typedef uint32_t u32;
typedef uint64_t u64;

enum { INPUT = 2, TOO_MANY = -2, WORDS = 131072 };
enum { PLAIN, EFFECT, FINAL, PAD, SLOW, BAD_TIMER, BAD_ANSWER, DEEP, TRAP };

struct report {
    u64 turn, kind, who, number, crc, clock, random;
    int64_t effect;
    u64 made, pages, state_crc, digest;
};

// A stream has neither senders nor boundaries, so each input names its client and its length.
static union {
    struct { u32 verb, number, argument, client, len; };
    u8 bytes[65536];
} given;
static u32 crc_table[256];
static u64 state[WORDS], turn, digest, state_crc;

static u32 crc32(const u8 *bytes, u32 len) {
    u32 crc = ~0u;
    while (len--) crc = crc_table[(crc ^ *bytes++) & 255] ^ (crc >> 8);
    return ~crc;
}

static u64 mix(u64 sum, u64 value) {
    sum = (sum ^ value) * 0x9E3779B97F4A7C15ull;
    return sum ^ (sum >> 29);
}

static u64 now(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    return time.tv_sec * 1000000000ull + time.tv_nsec;
}

static void read_up_to(u32 from, u32 to) {
    for (ssize_t got; from < to; from += got)
        if ((got = read(0, given.bytes + from, to - from)) <= 0) abort();
}

static void serve_one(void) {
    read_up_to(0, 20);
    read_up_to(20, given.len);
    struct report report = {++turn, INPUT, given.client, given.number, crc32(given.bytes, given.len), now()};
    getentropy(&report.random, 8);
    digest = mix(digest, INPUT | report.who << 8 | report.crc << 32);
    digest = mix(digest, report.number + report.clock + report.random);
    digest = mix(digest, state[digest % WORDS]);
    state[(digest >> 20) % WORDS] = digest;
    if (given.verb == SLOW) {
        usleep(given.argument);
        // Waking early spoils the report, and the model then disagrees.
        report.pages = now() < report.clock + given.argument * 1000ull;
    }
    if (given.verb == EFFECT) report.effect = TOO_MANY;
    if (given.verb == FINAL) state_crc = 1ull << 32 | crc32((u8 *)state, sizeof state);
    report.state_crc = state_crc, report.digest = digest;
    write(1, &report, sizeof report);
    if (given.verb == TRAP) exit(given.argument);
}

// Serves one input on the way down from every eighth frame, and one on the way up.
__attribute__((noinline)) static u64 descend(u32 depth, u64 word, double real) {
    u64 kept = mix(word, depth);
    if (depth % 8 == 0) serve_one();
    u64 below = depth ? descend(depth - 1, kept, real * 1.5 + 1) : 0;
    if (depth % 8 == 0) serve_one();
    return mix(below, kept) + (u64)(real / 1e60);
}

static u64 without_blocking(u32 depth, u64 word, double real) {
    u64 kept = mix(word, depth);
    return mix(depth ? without_blocking(depth - 1, kept, real * 1.5 + 1) : 0, kept) + (u64)(real / 1e60);
}

int main(void) {
    for (u32 byte = 0; byte < 256; byte++) {
        u32 crc = byte;
        for (int bit = 0; bit < 8; bit++) crc = crc & 1 ? 0xEDB88320u ^ (crc >> 1) : crc >> 1;
        crc_table[byte] = crc;
    }
    for (u64 at = 0; at < WORDS; at++) state[at] = at * 0xD6E8FEB86659FD93ull;
    for (;;) {
        u64 word = digest, depth = word % 400, found = descend(depth, word, 0);
        // A local that was lost in a move spoils the digest.
        digest ^= found ^ without_blocking(depth, word, 0);
    }
}
