// Fails each command for open file description locks with EINVAL, and forwards all others.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>

int fcntl(int descriptor, int command, ...) {
    if (command == F_OFD_GETLK || command == F_OFD_SETLK || command == F_OFD_SETLKW) {
        fputs("injected EINVAL\n", stderr);
        errno = EINVAL;
        return -1;
    }
    va_list arguments;
    va_start(arguments, command);
    void *argument = va_arg(arguments, void *);
    va_end(arguments);
    return ((typeof(&fcntl))dlsym(RTLD_NEXT, "fcntl"))(descriptor, command, argument);
}
