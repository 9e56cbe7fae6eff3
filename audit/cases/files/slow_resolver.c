// Preloaded, this takes LOOKUP_MS to find that orders.example is at LOOKUP_ADDRESS.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <netdb.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int getaddrinfo(const char *name, const char *service, const struct addrinfo *hints, struct addrinfo **found) {
    __typeof__(getaddrinfo) *next = dlsym(RTLD_NEXT, "getaddrinfo");
    if (name && strcmp(name, "orders.example") == 0) {
        usleep(atoi(getenv("LOOKUP_MS")) * 1000);
        name = getenv("LOOKUP_ADDRESS");
    }
    return next(name, service, hints, found);
}
