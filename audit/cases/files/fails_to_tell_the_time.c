// Preloaded, this makes one reading of the clock fail after each SIGUSR1, which is a panic in Rust.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <time.h>

static int (*next)(clockid_t, struct timespec *);
static volatile sig_atomic_t is_due;

static void on_signal(int number) { is_due = 1; }

__attribute__((constructor)) static void catch_the_signal(void) {
    next = dlsym(RTLD_NEXT, "clock_gettime");
    signal(SIGUSR1, on_signal);
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    if (!is_due || !__sync_lock_test_and_set(&is_due, 0)) return next(clock, now);
    errno = EINVAL;
    return -1;
}
