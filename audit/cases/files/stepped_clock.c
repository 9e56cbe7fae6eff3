// Preloaded, this adds the seconds in CLOCK_FILE to a process's wall clock. They can be changed while it runs.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*next)(clockid_t, struct timespec *);
static const volatile long *step;

__attribute__((constructor)) static void map_the_step(void) {
    next = dlsym(RTLD_NEXT, "clock_gettime");
    // A child whose environment was cleared of the file's name keeps the right time.
    const char *file = getenv("CLOCK_FILE");
    if (file) step = mmap(NULL, sizeof *step, PROT_READ, MAP_SHARED, open(file, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    int result = next(clock, now);
    if (step && (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE)) now->tv_sec += *step;
    return result;
}
