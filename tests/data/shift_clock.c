// A preloaded library that adds WALL_CLOCK_OFFSET_S, a macro, to the wall clock. Other clocks are unchanged.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

static int (*call_next)(clockid_t, struct timespec *);

int clock_gettime(clockid_t clock_id, struct timespec *time) {
    if (!call_next) call_next = dlsym(RTLD_NEXT, "clock_gettime");
    int result = call_next(clock_id, time);
    if (result == 0 && clock_id == CLOCK_REALTIME) time->tv_sec += WALL_CLOCK_OFFSET_S;
    return result;
}
