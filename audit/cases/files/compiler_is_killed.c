// Preloaded, this kills each of a host's compilers as it starts, as a kernel that is short of memory would.

#include <signal.h>
#include <stdlib.h>

__attribute__((constructor)) static void start(void) {
    if (getenv("STATITE_IS_COMPILER")) raise(SIGKILL);
}
