/* The least that a turn can do, as a command or as a reactor. */
static char buffer[65536];

#ifdef COMMAND
#include <unistd.h>

int main(void) {
    for (;;) write(1, buffer, read(0, buffer, sizeof buffer));
}
#else
#include "statite.h"

void statite_input(uint32_t client, size_t len) { statite_broadcast(buffer, statite_payload(buffer, len)); }
#endif
