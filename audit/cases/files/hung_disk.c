// Preloaded, this holds up every sync of a file for as long as its directory has a twin named DIRECTORY.hung. It writes a
// byte to the twin once it does.

#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

int fdatasync(int file) {
    char link[40], twin[4200] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    if (readlink(link, twin, 4096) > 0 && strrchr(twin, '/')) {
        strcpy(strrchr(twin, '/'), ".hung");
        for (int mark; (mark = open(twin, O_WRONLY)) >= 0; usleep(10000)) {
            write(mark, "x", 1);
            close(mark);
        }
    }
    return syscall(SYS_fdatasync, file);
}
