// Fails the positioned read with the index FAILED_READ.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int read_count;

ssize_t pread64(int descriptor, void *buffer, size_t size, off64_t offset) {
    if (__sync_fetch_and_add(&read_count, 1) == atoi(getenv("FAILED_READ"))) {
        fputs("injected EIO\n", stderr);
        errno = EIO;
        return -1;
    }
    return ((typeof(&pread64))dlsym(RTLD_NEXT, "pread64"))(descriptor, buffer, size, offset);
}
