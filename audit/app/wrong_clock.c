// Preloaded, this makes a process's wall clock wrong by WRONG_BY_S seconds.
// If WRONG_BY_FILE is set, the seconds are instead whatever that file holds at the time, so the clock can jump.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*right_clock)(clockid_t, struct timespec *);
static long fixed;
static volatile long *wrong_by = &fixed;

__attribute__((constructor)) static void start(void) {
    right_clock = dlsym(RTLD_NEXT, "clock_gettime");
    fixed = atol(getenv("WRONG_BY_S"));
    const char *file = getenv("WRONG_BY_FILE");
    if (file) wrong_by = mmap(0, sizeof(long), PROT_READ, MAP_SHARED, open(file, O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = right_clock(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += *wrong_by;
    return status;
}
