/* Watches a camera for movement, decoding its frames with stb_image, which knows nothing of Statite.
 *
 * Each input is one JPEG frame. Every client is told, as JSON, how bright it is and which part of it
 * differs from the background: a running average of all the frames so far.
 */
#include <stdio.h>
#include <stdlib.h>

#define STB_IMAGE_IMPLEMENTATION
#define STBI_ONLY_JPEG
#define STBI_NO_STDIO
#define STBI_MAX_DIMENSIONS 2048
#include "stb_image.h"

#include "statite.h"

/* A pixel has moved if it is this far from the background, out of 255. */
#define THRESHOLD 40.0f
/* How much of each frame goes into the background. */
#define LEARNING_RATE 0.05f

static float *background;
static int width, height;
static unsigned long long frames;

struct movement {
    int pixels, left, top, right, bottom;
};

/* A frame of a new size is a new scene. */
static int start_scene(const unsigned char *frame, int frame_width, int frame_height) {
    float *scene = realloc(background, sizeof *scene * frame_width * frame_height);
    if (!scene) return 0;
    background = scene, width = frame_width, height = frame_height;
    for (int at = 0; at < width * height; at++) background[at] = frame[at];
    return 1;
}

static struct movement compare_and_learn(const unsigned char *frame) {
    struct movement moved = {0};
    for (int at = 0; at < width * height; at++) {
        float difference = frame[at] - background[at];
        background[at] += LEARNING_RATE * difference;
        if (difference < THRESHOLD && difference > -THRESHOLD) continue;
        int x = at % width, y = at / width;
        if (moved.pixels++ == 0) moved.left = x, moved.top = y;
        if (x < moved.left) moved.left = x;
        if (x > moved.right) moved.right = x;
        moved.bottom = y;
    }
    return moved;
}

static int brightness(const unsigned char *frame) {
    unsigned long long sum = 0;
    for (int at = 0; at < width * height; at++) sum += frame[at];
    return sum / (width * height);
}

void statite_input(uint32_t client, size_t len) {
    static unsigned char jpeg[STATITE_MAX_PAYLOAD];
    char reply[256];
    int frame_width, frame_height;

    statite_payload(jpeg, sizeof jpeg);
    unsigned char *frame = stbi_load_from_memory(jpeg, len, &frame_width, &frame_height, NULL, 1);
    if (frame && ((frame_width == width && frame_height == height) || start_scene(frame, frame_width, frame_height))) {
        struct movement moved = compare_and_learn(frame);
        statite_broadcast(reply, snprintf(reply, sizeof reply,
            "{\"frame\":%llu,\"size\":[%d,%d],\"brightness\":%d,\"moved\":%d,\"box\":[%d,%d,%d,%d]}",
            ++frames, width, height, brightness(frame), moved.pixels, moved.left, moved.top, moved.right, moved.bottom));
    } else {
        const char *why = frame ? "out of memory" : stbi_failure_reason();
        statite_send(client, reply, snprintf(reply, sizeof reply, "{\"error\":\"%.200s\"}", why));
    }
    stbi_image_free(frame);
}
