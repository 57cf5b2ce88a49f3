// A preloaded library that sets the wall clock back to 1969.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    int (*call_next)(clockid_t, struct timespec *) = dlsym(RTLD_NEXT, "clock_gettime");
    int result = call_next(clock, time);
    if (result == 0 && clock == CLOCK_REALTIME) time->tv_sec = time->tv_sec % 86400 - 30 * 86400;
    return result;
}
