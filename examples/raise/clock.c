// Preloaded into a program, this sets its date: the file $CALENDAR has a byte for each day since 1970, and it was noon at the Unix
// time $NOON. A file's length changes in one step, so running programs all move together.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    struct stat calendar;
    int failed = real(clock, time);
    if (!failed && clock == CLOCK_REALTIME && !stat(getenv("CALENDAR"), &calendar))
        time->tv_sec += calendar.st_size * 86400 + 43200 - atol(getenv("NOON"));
    return failed;
}
