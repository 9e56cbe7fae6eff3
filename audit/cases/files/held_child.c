// Preloaded, this holds up each child that the program starts, until somebody opens the pipe that HELD_UNTIL names. It is held
// before its exec if HELD_BEFORE_EXEC is set, and otherwise after it. The child first creates the file that HELD_SIGN names.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <spawn.h>
#include <stdlib.h>
#include <unistd.h>

enum { SPARE_FILE = 999 };

int posix_spawnp(pid_t *pid, const char *file, const posix_spawn_file_actions_t *actions, const posix_spawnattr_t *attrp,
                 char *const argv[], char *const envp[]) {
    const char *sign = getenv("HELD_SIGN"), *until = getenv("HELD_UNTIL");
    if (sign && until && actions && getenv("HELD_BEFORE_EXEC")) {
        posix_spawn_file_actions_t *more = (posix_spawn_file_actions_t *)actions;
        posix_spawn_file_actions_addopen(more, SPARE_FILE, sign, O_WRONLY | O_CREAT, 0600);
        posix_spawn_file_actions_addopen(more, SPARE_FILE, until, O_RDONLY, 0);
    }
    __typeof__(posix_spawnp) *next = dlsym(RTLD_NEXT, "posix_spawnp");
    return next(pid, file, actions, attrp, argv, envp);
}

__attribute__((constructor)) static void hold_after_exec(void) {
    const char *sign = getenv("HELD_SIGN"), *until = getenv("HELD_UNTIL");
    if (sign && until && getenv("STATITE_IS_COMPILER") && !getenv("HELD_BEFORE_EXEC")) {
        close(open(sign, O_WRONLY | O_CREAT, 0600));
        close(open(until, O_RDONLY));
    }
}
