// A preloaded library that writes each successful rename and sync to standard error, with the resolved paths.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <limits.h>
#include <stdio.h>
#include <unistd.h>

static void log_call(const char *name, int descriptor, const char *suffix) {
    char link[32], path[PATH_MAX] = {0};
    snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) > 0) dprintf(2, "%s %s/%s\n", name, path, suffix);
}

int fsync(int descriptor) {
    int (*call_next)(int) = dlsym(RTLD_NEXT, "fsync");
    int result = call_next(descriptor);
    if (result == 0) log_call("fsync", descriptor, "");
    return result;
}

int renameat(int old_directory, const char *old_name, int new_directory, const char *new_name) {
    int (*call_next)(int, const char *, int, const char *) = dlsym(RTLD_NEXT, "renameat");
    int result = call_next(old_directory, old_name, new_directory, new_name);
    if (result == 0) log_call("rename", new_directory, new_name);
    return result;
}
