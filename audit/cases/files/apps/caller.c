/* Calls the service `orders` as its inputs say, and tells its clients of each result. harness/orders.py has the formats. */
#include <inttypes.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#include "statite.h"

static char text[2 * STATITE_MAX_PAYLOAD];

/* The body is a JSON string of so many bytes. */
static int64_t call(const char *method, const char *path, uint64_t timeout_ms, size_t size, const char *note) {
    const struct statite_header headers[] = {{"Authorization", 13, "mine", 4}, {"X-Note", 6, note, strlen(note)}};
    char *body = malloc(size + 1);
    for (size_t at = 0; at < size; at++) body[at] = (char)(at == 0 || at == size - 1 ? '"' : 'a' + at % 23);
    int64_t number =
        statite_call("orders", 6, method, strlen(method), path, strlen(path), headers, 2, body, size, timeout_ms * 1000000);
    free(body);
    return number;
}

void statite_input(uint32_t client, size_t len) {
    text[statite_payload(text, len)] = 0;
    const char *method = strtok(text, "|");
    const char *path = strtok(NULL, "|");
    if (strcmp(method, "give up") == 0) return (void)statite_call_give_up(strtoull(path, NULL, 10));
    uint64_t timeout_ms = strtoull(strtok(NULL, "|"), NULL, 10);
    size_t size = strtoul(strtok(NULL, "|"), NULL, 10);
    int64_t number = call(method, path, timeout_ms, size, strtok(NULL, "|"));
    if (number < 0) statite_send(client, text, snprintf(text, sizeof text, "0|%" PRId64 "||declined", number));
}

void statite_call_done(uint64_t call, int32_t status, size_t len) {
    size_t used = snprintf(text, sizeof text, "%" PRIu64 "|%" PRId32 "|", call, status);
    used += statite_answer_headers(text + used, sizeof text - used);
    text[used++] = '|';
    statite_broadcast(text, used + statite_payload(text + used, len));
}

void statite_closing(uint64_t within) {
    snprintf(text, sizeof text, "/last/%" PRIu64, within / 1000000000);
    call("POST", text, 0, 2, "-");
}
