/* Keeps an upgrade's data out of later snapshots. Memory that is freed is still sent with each, unless it is all zeroes.
 *
 * build.sh has the linker put these two functions in front of the real ones. Only an import's payload is ever large.
 * From then until the next payload, every large block is wiped as it is freed, which covers decoded copies too. */
#include <stdbool.h>

#include "statite.h"

size_t real_payload(void *into, size_t capacity) __asm__("__real_statite_payload");
size_t wrapped_payload(void *into, size_t capacity) __asm__("__wrap_statite_payload");
void real_free(void *block) __asm__("__real_free");
void wrapped_free(void *block) __asm__("__wrap_free");
/* An app with an allocator of its own may lack this. */
__attribute__((weak)) size_t malloc_usable_size(void *block);

static bool is_importing;
/* The app may keep this for longer. */
static void *imported;

size_t wrapped_payload(void *into, size_t capacity) {
    size_t len = real_payload(into, capacity);
    is_importing = len > STATITE_MAX_PAYLOAD;
    if (is_importing) imported = into;
    return len;
}

void wrapped_free(void *block) {
    if (block && (is_importing || block == imported) && malloc_usable_size) {
        size_t size = malloc_usable_size(block);
        if (size > STATITE_MAX_PAYLOAD) __builtin_memset(block, 0, size);
        if (block == imported) imported = NULL;
    }
    real_free(block);
}
