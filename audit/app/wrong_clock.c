// Preloaded, this makes a process's wall clock wrong by WRONG_BY_S seconds.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

static int (*right_clock)(clockid_t, struct timespec *);
static long wrong_by;

__attribute__((constructor)) static void start(void) {
    right_clock = dlsym(RTLD_NEXT, "clock_gettime");
    wrong_by = atol(getenv("WRONG_BY_S"));
}

int clock_gettime(clockid_t clock, struct timespec *time) {
    int status = right_clock(clock, time);
    if (clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE) time->tv_sec += wrong_by;
    return status;
}
