// Preloaded, this fails reads of a file with EIO for as long as it has a twin named FILE.refused.
// The twin's size is how many bytes at the start are refused.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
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
