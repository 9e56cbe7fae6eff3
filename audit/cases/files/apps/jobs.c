/* Submits a job for each input, and tells every client its number and later its result. harness/jobs.py reads those. */
#include <stdlib.h>
#include <string.h>

#include "statite.h"

typedef struct __attribute__((packed)) {
    char worker;
    /* K begins a chain, and p continues one. The others misbehave. */
    char kind;
    uint32_t millis;
    uint32_t value;
} Request;

static struct __attribute__((packed)) {
    char tag;
    int64_t job;
    uint32_t status;
    uint8_t body[STATITE_MAX_PAYLOAD];
} told;

static void tell(char tag, int64_t job, uint32_t status) {
    told.tag = tag, told.job = job, told.status = status;
    statite_broadcast(&told, sizeof told - sizeof told.body + statite_payload(told.body, sizeof told.body));
}

static int64_t fatal_result;

void statite_input(uint32_t client, size_t len) {
    Request request;
    if (statite_payload(&request, sizeof request) != sizeof request) return;
    tell('S', statite_job_submit(&request.worker, 1, &request, sizeof request, request.kind == 'p'), 0);
    if (request.kind == 'X') __builtin_trap();
    if (request.kind == 'R') fatal_result = told.job;
}

void statite_job_done(uint64_t job, uint32_t status, size_t len) {
    tell('D', (int64_t)job, status);
    if (told.job == fatal_result) __builtin_trap();
}

void statite_export(void) {}
void statite_import(size_t len) {}

/* A worker's state, which each job returns. */
static struct {
    uint32_t jobs, digest, has_lost_state;
} chain;

void statite_job_run(uint32_t flags, size_t len) {
    Request request;
    statite_payload(&request, sizeof request);
    for (uint64_t until = statite_clock() + request.millis * 1000000ull; statite_clock() < until;) {
        for (volatile uint32_t step = 0; step < 1000 * request.millis; step++) continue;
    }
    if (request.kind == 'T') __builtin_trap();
    for (volatile int forever = request.kind == 'L'; forever;) continue;
    static void *volatile block;
    if (request.kind == 'H') block = malloc(200 << 20);
    while (request.kind == 'M') {
        block = malloc(1 << 20);
        if (!block) abort();
    }
    if (request.kind == 'B') statite_job_return(&told, sizeof told);

    chain.has_lost_state = flags & STATITE_JOB_LOST_STATE;
    if (request.kind != 'p' || chain.has_lost_state) chain.jobs = chain.digest = 0;
    chain.jobs++;
    chain.digest = chain.digest * 31 + request.value;
    statite_job_return(&chain, sizeof chain);
}
