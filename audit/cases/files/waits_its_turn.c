// Preloaded, this turns each sleep of SLEEP_NS in the main thread into a wait: it makes TURN_FILE, and goes on once that
// has been removed.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static void wait_for_a_turn(const struct timespec *span) {
    const char *file = getenv("TURN_FILE");
    if (!file || gettid() != getpid() || span->tv_sec || span->tv_nsec != atol(getenv("SLEEP_NS"))) return;
    close(open(file, O_WRONLY | O_CREAT, 0600));
    while (access(file, F_OK) == 0) usleep(5000);
}

int nanosleep(const struct timespec *span, struct timespec *left) {
    int (*next)(const struct timespec *, struct timespec *) = dlsym(RTLD_NEXT, "nanosleep");
    wait_for_a_turn(span);
    return next(span, left);
}

int clock_nanosleep(clockid_t clock, int flags, const struct timespec *span, struct timespec *left) {
    int (*next)(clockid_t, int, const struct timespec *, struct timespec *) = dlsym(RTLD_NEXT, "clock_nanosleep");
    wait_for_a_turn(span);
    return next(clock, flags, span, left);
}
