// Preloaded, this makes each sync take SYNC_MS, as on a real disk.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <unistd.h>

int fdatasync(int file) {
    usleep(1000 * atoi(getenv("SYNC_MS")));
    return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(file);
}
