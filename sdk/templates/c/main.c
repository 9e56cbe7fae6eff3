#include <stdio.h>
#include <string.h>

#include "statite.h"

/* Ordinary state in ordinary memory. It moves from host to host without any help from this code. */
static unsigned long long notes;
static char before[101];

void statite_input(uint32_t client, size_t len) {
    char note[sizeof before] = {0}, reply[300];
    statite_payload(note, sizeof note - 1);
    int size = snprintf(reply, sizeof reply, "note %llu: %s (the one before: %s)", ++notes, note, before);
    strcpy(before, note);
    printf("%llu s into the session: %s\n", statite_clock() / 1000000000, reply);
    statite_send(client, reply, size);
}
