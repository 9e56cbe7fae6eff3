// Preloaded, this is a host's failing memory. Once the file FLIP_FILE.PID exists, it flips one bit after each MARK that begins a
// page of the host's own anonymous memory, and deletes the file.

#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MARK 0x1122334455667788
#define APP_BYTES (37 << 16)

static void *watch(void *unused) {
    char path[4200], line[512], mode[5];
    snprintf(path, sizeof path, "%s.%d", getenv("FLIP_FILE"), getpid());
    while (access(path, F_OK)) usleep(10000);
    FILE *maps = fopen("/proc/self/maps", "r");
    if (!maps) abort();
    for (uintptr_t from, to; fgets(line, sizeof line, maps);) {
        if (sscanf(line, "%lx-%lx %4s", &from, &to, mode) != 3 || mode[1] != 'w' || to - from < APP_BYTES) continue;
        for (; from < to; from += 4096)
            if (*(uint64_t *)from == MARK) ((uint64_t *)from)[1] ^= 1ul << 40;
    }
    fclose(maps);
    unlink(path);
    return unused;
}

__attribute__((constructor)) static void start(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, watch, NULL);
}
