// For LD_PRELOAD: appends the name of each call that changes a directory or syncs a file to the file CALL_LOG, and kills
// the process instead of the call whose index is KILL_CALL_INDEX.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>

static void record_call(const char *name) {
    static int call_index;
    if (call_index++ == atoi(getenv("KILL_CALL_INDEX"))) {
        raise(SIGKILL);
    }
    FILE *log = fopen(getenv("CALL_LOG"), "a");
    fprintf(log, "%s\n", name);
    fclose(log);
}

#define INTERCEPT(name, parameters, arguments)                       \
    int name parameters {                                            \
        record_call(#name);                                          \
        return ((int(*) parameters)dlsym(RTLD_NEXT, #name))arguments; \
    }

INTERCEPT(fsync, (int file), (file))
INTERCEPT(unlink, (const char *path), (path))
INTERCEPT(rename, (const char *source, const char *target), (source, target))
INTERCEPT(linkat, (int source_directory, const char *source, int target_directory, const char *target, int flags),
          (source_directory, source, target_directory, target, flags))
