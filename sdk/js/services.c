/* The parts of long answers. They are gathered here, so that JavaScript runs only once the whole body has come. */
#include <stdlib.h>

#include "statite.h"

typedef struct Body {
    struct Body *next;
    uint64_t effect;
    uint8_t *bytes;
    size_t received;
} Body;

static Body *bodies;

static Body **link_to(uint64_t effect) {
    Body **link = &bodies;
    while (*link && (*link)->effect != effect) link = &(*link)->next;
    return link;
}

/* Forgets the effect's parts. Returns them if they are the body's first `offset` bytes, with room for the rest. */
uint8_t *take_answer_parts(uint64_t effect, size_t offset) {
    Body **link = link_to(effect);
    if (!*link) return NULL;
    Body body = **link;
    free(*link);
    *link = body.next;
    if (offset && body.received == offset) return body.bytes;
    free(body.bytes);
    return NULL;
}

/* A body for which there is no memory is not kept. */
static void begin_body(uint64_t effect, size_t total) {
    take_answer_parts(effect, 0);
    Body *body = malloc(sizeof *body);
    uint8_t *bytes = body ? malloc(total) : NULL;
    if (!bytes) {
        free(body);
        /* Otherwise the host would put a later exception down to a lack of memory. */
        statite_memory_limit();
        return;
    }
    *body = (Body){.next = bodies, .effect = effect, .bytes = bytes};
    bodies = body;
}

void statite_answer_part(uint64_t effect, size_t offset, size_t total, size_t len) {
    if (!offset) begin_body(effect, total);
    Body *body = *link_to(effect);
    if (body && body->received == offset) body->received += statite_payload(body->bytes + offset, len);
}
