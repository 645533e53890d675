// Fails the positioned read with the index FAILED_READ, and every FAILURE_INTERVAL-th one after it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int read_count;

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    int distance = __sync_fetch_and_add(&read_count, 1) - atoi(getenv("FAILED_READ"));
    if (distance >= 0 && distance % atoi(getenv("FAILURE_INTERVAL")) == 0) {
        fputs("injected EIO\n", stderr);
        errno = EIO;
        return -1;
    }
    return ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(descriptor, buffer, size, offset);
}
