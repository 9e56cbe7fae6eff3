// Preloaded, this fails reads of a file with EIO for as long as it has a twin named FILE.refused.
// The twin's size is how many bytes at the start are refused.
// With DIE_AFTER_REPLACING set, the process is killed as soon as it has put another file in the place of such a one.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t pread64(int file, void *buffer, size_t count, off64_t offset) {
    static ssize_t (*next)(int, void *, size_t, off64_t);
    if (!next) next = dlsym(RTLD_NEXT, "pread64");
    char link[64], path[4200] = {0};
    struct stat twin;
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, path, 4096) > 0 && !stat(strcat(path, ".refused"), &twin) && offset < twin.st_size) {
        errno = EIO;
        return -1;
    }
    return next(file, buffer, count, offset);
}

int rename(const char *from, const char *to) {
    int (*next)(const char *, const char *) = dlsym(RTLD_NEXT, "rename");
    int outcome = next(from, to);
    char twin[4200];
    snprintf(twin, sizeof twin, "%s.refused", to);
    if (!outcome && getenv("DIE_AFTER_REPLACING") && !access(twin, F_OK)) raise(SIGKILL);
    return outcome;
}
