// Fails the syncs of directories from the one with the index FIRST_FAILURE on, FAILURE_COUNT times.
// With FAILS_FILES, every sync of a file fails too after the first failure.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>

static int sync_count;

int fsync(int descriptor) {
    struct stat status;
    if (fstat(descriptor, &status) == 0 && S_ISDIR(status.st_mode)) {
        int offset = __sync_fetch_and_add(&sync_count, 1) - atoi(getenv("FIRST_FAILURE"));
        if (offset >= 0 && offset < atoi(getenv("FAILURE_COUNT"))) {
            errno = EIO;
            return -1;
        }
    } else if (getenv("FAILS_FILES") && sync_count > atoi(getenv("FIRST_FAILURE"))) {
        errno = EIO;
        return -1;
    }
    return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(descriptor);
}
