// Preloaded, this is a host's failing memory. Once the file FLIP_FILE.PID exists, it flips one bit after each MARK that begins a
// page of the host's own anonymous memory, and deletes the file.

#include <pthread.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

#define MARK 0x1122334455667788
#define APP_BYTES (37 << 16)

// The host may unmap its memory at any moment. The kernel then fails a copy, where an access of our own would crash the host.
static int copy_through(const int pipe_ends[2], void *to, const void *from, size_t size) {
    uint64_t unread[2];
    if (write(pipe_ends[1], from, size) < 0) return 0;
    if (read(pipe_ends[0], to, size) >= 0) return 1;
    if (read(pipe_ends[0], unread, size) < 0) abort();
    return 0;
}

static void *watch(void *unused) {
    char path[4200], line[512], mode[5];
    snprintf(path, sizeof path, "%s.%d", getenv("FLIP_FILE"), getpid());
    while (access(path, F_OK)) usleep(10000);
    FILE *maps = fopen("/proc/self/maps", "r");
    int pipe_ends[2];
    if (!maps || pipe(pipe_ends)) abort();
    for (uintptr_t from, to; fgets(line, sizeof line, maps);) {
        if (sscanf(line, "%lx-%lx %4s", &from, &to, mode) != 3 || mode[1] != 'w' || to - from < APP_BYTES) continue;
        for (uint64_t words[2]; from < to; from += 4096) {
            if (!copy_through(pipe_ends, words, (void *)from, sizeof words) || words[0] != MARK) continue;
            words[1] ^= 1ul << 40;
            copy_through(pipe_ends, (uint64_t *)from + 1, &words[1], sizeof words[1]);
        }
    }
    fclose(maps);
    close(pipe_ends[0]);
    close(pipe_ends[1]);
    unlink(path);
    return unused;
}

__attribute__((constructor)) static void start(void) {
    pthread_t thread;
    pthread_create(&thread, NULL, watch, NULL);
}
