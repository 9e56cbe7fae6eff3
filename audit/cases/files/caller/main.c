/* See named_services.py. */
#include <stdio.h>
#include <string.h>

#include "statite.h"

static char paths[1024][64], line[2048], body[STATITE_MAX_BODY];
static size_t body_len;

#define SAY(...) statite_broadcast(line, snprintf(line, sizeof line, __VA_ARGS__))

void statite_input(uint32_t client, size_t len) {
    char input[256] = {0};
    statite_payload(input, sizeof input - 1);
    char *method = strtok(input, " "), *service = strtok(NULL, " "), *path = strtok(NULL, " "), *note = strtok(NULL, "");
    if (!note) return;
    struct statite_header headers[] = {
        {STATITE_TEXT("X-Note"), STATITE_TEXT(note)},
        {STATITE_TEXT("Content-Type"), STATITE_TEXT("application/json")},
    };
    struct statite_request request = {
        .service = STATITE_TEXT(service), .method = STATITE_TEXT(method), .path = STATITE_TEXT(path),
        .headers = headers, .header_count = 1, .answer_limit = sizeof body,
        .deadline = strstr(path, "hurry") ? statite_clock() + 1000000000 : 0,
    };
    if (!strcmp(method, "PUT")) request.body = body, request.body_len = body_len, request.lends_body = 1;
    if (!strcmp(method, "POST")) request.body = "{\"part\":7}", request.body_len = 10, request.header_count = 2;
    int64_t effect = statite_effect_request(&request);
    if (effect < 0) SAY("%s declined", path);
    else snprintf(paths[effect % 1024], sizeof *paths, "%s", path);
}

void statite_effect_overdue(uint64_t effect) {
    SAY("%s overdue", paths[effect % 1024]);
    if (strstr(paths[effect % 1024], "drop")) statite_effect_give_up(effect);
}

void statite_answer_part(uint64_t effect, size_t offset, size_t total, size_t len) { statite_payload(body + offset, len); }

void statite_answer(uint64_t effect, uint32_t status, size_t len) {
    body_len = statite_answer_offset() + statite_payload(body + statite_answer_offset(), len);
    char headers[1024] = {0};
    statite_answer_headers(headers, sizeof headers - 1);
    const char *found = strstr(headers, "x-seen: "), *seen = found ? found + 8 : "";
    SAY("%s %u %zu %u|%.*s|%.*s", paths[effect % 1024], status, body_len, statite_answer_is_cut(),
        (int)strcspn(seen, "\n"), seen, body_len < 1000 ? (int)body_len : 0, body);
}
