// Preloaded, this fails with EIO whatever opens a directory, or a file in it, for as long as it has a twin named
// DIRECTORY.dead. A file system does that once it has shut itself down.

#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>

static int is_dead(const char *path, int length) {
    char twin[4200];
    snprintf(twin, sizeof twin, "%.*s.dead", length, path);
    return !access(twin, F_OK) && (errno = EIO);
}

DIR *opendir(const char *path) {
    static DIR *(*next)(const char *);
    if (!next) next = dlsym(RTLD_NEXT, "opendir");
    return is_dead(path, strlen(path)) ? NULL : next(path);
}

int open64(const char *path, int flags, int mode) {
    static int (*next)(const char *, int, int);
    if (!next) next = dlsym(RTLD_NEXT, "open64");
    const char *name = strrchr(path, '/');
    return name && is_dead(path, name - path) ? -1 : next(path, flags, mode);
}
