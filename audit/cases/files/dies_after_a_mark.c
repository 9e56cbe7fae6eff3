// Preloaded, this kills a host just after it has synced a directory that holds a mark.

#include <glob.h>
#include <signal.h>
#include <stdio.h>
#include <sys/syscall.h>
#include <unistd.h>

int fsync(int file) {
    char marks[64];
    glob_t found;
    int status = syscall(SYS_fsync, file);
    snprintf(marks, sizeof marks, "/proc/self/fd/%d/*.owner", file);
    if (glob(marks, 0, NULL, &found) == 0) raise(SIGKILL);
    return status;
}
