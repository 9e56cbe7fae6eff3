/* See features_together.py. Every line that it says begins with a digest of all its earlier lines. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "statite.h"

/* All that an upgrade carries over. */
static struct {
    uint32_t digest, transients, gathered, sum;
    int64_t lent_to;
    /* The digest passes through these, so that a page from a turn that was lost would show. */
    uint32_t cells[1 << 18];
} state;
static uint32_t body[1 << 19];
static unsigned char part[STATITE_MAX_PAYLOAD];
static char line[200];

static uint32_t adler(uint32_t sum, const void *bytes, size_t len) {
    uint32_t low = sum & 0xffff, high = sum >> 16;
    for (size_t at = 0; at < len; at++) low = (low + ((const unsigned char *)bytes)[at]) % 65521, high = (high + low) % 65521;
    return high << 16 | low;
}

static void say(size_t len) {
    statite_broadcast(line, len);
    uint32_t *cell = &state.cells[(size_t)(state.digest >> 8) % 256 * 1024];
    *cell = state.digest = state.digest * 31 + adler(1, line, len) + *cell;
}
#define SAY(format, ...) say(snprintf(line, sizeof line, "%u " format, state.digest, __VA_ARGS__))

static int64_t call(const char *service, const char *method, const char *path, size_t len) {
    struct statite_request request = {
        .service = STATITE_TEXT(service), .method = STATITE_TEXT(method), .path = STATITE_TEXT(path),
        .body = body, .body_len = len, .lends_body = 1, .answer_limit = STATITE_MAX_BODY,
        .deadline = statite_clock() + 300000000,
    };
    int64_t effect = statite_effect_request(&request);
    if (effect > 0) SAY("called %d %s %s", (int)effect, service, path);
    return effect;
}

/* An input is a letter and a number. */
void statite_input(uint32_t client, size_t len) {
    char input[32] = {0}, path[32];
    statite_payload(input, sizeof input - 1);
    uint32_t value = atoi(input + 1);
    snprintf(path, sizeof path, *input == 'g' ? "/%c?%u" : "/%c%u", *input, value);
    if (strchr("ox", *input)) call("orders", "POST", path, 0);
    if (*input == 'g') call("photos", "GET", path, 0);
    if (strchr("px", *input) && state.lent_to <= 0) {
        for (uint32_t at = 0; at < value / 4; at++) body[at] = value + at;
        state.lent_to = call("photos", "PUT", path, value - value % 4);
    }
    if (strchr("jkx", *input)) {
        int64_t job = statite_job_submit("w", 1, &value, 4, *input != 'k');
        if (job > 0) SAY("submitted %d %c %u", (int)job, *input, value);
    }
    if (strchr("tx", *input)) {
        memset(part, (uint8_t)value, value % 20000 + 4), memcpy(part, &state.digest, 4);
        statite_broadcast_transient(0, 0, part, value % 20000 + 4);
        SAY("showed %u %u", ++state.transients, value);
    }
    if (*input == 'x') __builtin_trap();
}

static void gather(size_t offset, size_t len) {
    if (offset == 0) state.gathered = 0, state.sum = 1;
    if (offset != state.gathered) SAY("gap %zu %u", offset, state.gathered);
    state.sum = adler(state.sum, part, statite_payload(part, len)), state.gathered += len;
}

void statite_answer_part(uint64_t effect, size_t offset, size_t total, size_t len) {
    if (total == 2000001 && offset == 65536) __builtin_trap();
    gather(offset, len);
}

void statite_answer(uint64_t effect, uint32_t status, size_t len) {
    size_t offset = statite_answer_offset();
    if (offset) gather(offset, len);
    if (effect == state.lent_to) state.lent_to = 0;
    SAY("answered %d %u %zu %u", (int)effect, status, offset + len, offset ? state.sum : adler(1, part, statite_payload(part, len)));
}

void statite_effect_overdue(uint64_t effect) {
    int gives_up = effect % 3 == 0 && statite_effect_give_up(effect) == 0;
    if (gives_up && effect == state.lent_to) state.lent_to = 0;
    SAY("%s %d", gives_up ? "gave-up" : "overdue", (int)effect);
}

void statite_job_run(uint32_t flags, size_t len) {
    static uint32_t previous;
    uint32_t result[] = {0, previous, flags};
    statite_payload(result, 4);
    previous = result[0];
    statite_job_return(result, sizeof result);
}

void statite_job_done(uint64_t job, uint32_t status, size_t len) {
    uint32_t result[3] = {0};
    statite_payload(result, sizeof result);
    SAY("done %d %u %u %u %u", (int)job, status, result[0], result[1], result[2]);
}

void statite_left(uint32_t client, enum statite_departure why) { SAY("left %u", client); }
void statite_returned(uint32_t client, uint32_t afresh) { SAY("returned %u", client); }
void statite_export(void) { statite_export_data(&state, sizeof state); }
void statite_import(size_t len) { statite_payload(&state, len), SAY("upgraded %zu", len); }
