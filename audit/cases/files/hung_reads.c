// Preloaded beside hung_disk.c, this holds up reads too, for as long as a file's directory has a twin named DIRECTORY.hung.
// Hosts bypass the page cache, so on a disk that hangs every read does.

#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *buffer, size_t count, off64_t offset) {
    char link[40], twin[4200] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, twin, 4096) > 0 && strrchr(twin, '/')) {
        snprintf(strrchr(twin, '/'), sizeof ".hung", ".hung");
        while (!access(twin, F_OK)) usleep(10000);
    }
    return syscall(SYS_pread64, file, buffer, count, offset);
}
