/* Joins the parts of client 0's frames and broadcasts them, and sends that client 60 overlays a second. An overlay has the
 * stamps of the latest telemetry and of the latest whole frame. Everyone is told who leaves and returns. */
#include <stdio.h>

#include "statite.h"

enum { OVERLAYS, VIDEO };

/* Every input of the technician's begins with this. */
static struct { char kind, is_last, is_key; uint32_t number; double stamp; } head;
static struct { double telemetry, frame; } overlay;
static char frame[1 << 20];
static size_t frame_len;

void statite_timer(uint64_t id) {
    statite_send_transient(0, OVERLAYS, 0, &overlay, sizeof overlay);
    statite_timer_set(id, statite_clock() + 1000000000 / 60);
}

void statite_start(size_t len) { statite_timer(0); }

void statite_input(uint32_t client, size_t len) {
    statite_payload(&head, sizeof head);
    if (head.kind == 'T') overlay.telemetry = head.stamp;
    if (head.kind == 'E') statite_send(client, "echo", 4);
    if (head.kind != 'V') return;
    frame_len += statite_payload(frame + frame_len, sizeof frame - frame_len);
    if (!head.is_last) return;
    statite_broadcast_transient(VIDEO, !head.is_key, frame, frame_len);
    overlay.frame = head.stamp, frame_len = 0;
}

static void say(const char *what, uint32_t client, uint32_t detail) {
    char line[40];
    statite_broadcast(line, snprintf(line, sizeof line, "%u %s %u", client, what, detail));
}

void statite_left(uint32_t client, enum statite_departure why) { say("left", client, why); }

void statite_returned(uint32_t client, uint32_t afresh) {
    if (client == 0 && afresh) frame_len = 0;
    say("returned", client, afresh);
}
