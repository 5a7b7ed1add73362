// Preloaded into a member and its PostgreSQL, this steps their clock. A file shows the time by which
// it was stamped, as after a real step. It is steered by the file "clock" beside it, which clock.rs writes.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

enum { STEPS_MAX = 4096 };

// From each step's real time on, the clock is off by so much. The first that is zero ends the list.
static const volatile struct { int64_t at_ns, offset_s; } *steps;
static int (*real_clock)(clockid_t, struct timespec *);

__attribute__((constructor)) static void attach(void) {
    Dl_info self;
    char path[PATH_MAX];
    if (!dladdr(&steps, &self)) abort();
    int dir_length = strrchr(self.dli_fname, '/') - self.dli_fname;
    snprintf(path, sizeof path, "%.*s/clock", dir_length, self.dli_fname);
    int file = open(path, O_RDONLY);
    steps = mmap(NULL, STEPS_MAX * sizeof *steps, PROT_READ, MAP_SHARED, file, 0);
    if (steps == MAP_FAILED) abort();
    close(file);
    real_clock = dlsym(RTLD_NEXT, "clock_gettime");
}

static int64_t offset_at(int64_t seconds, int64_t nanos) {
    int64_t offset_s = 0, time_ns = seconds * 1000000000 + nanos;
    for (int i = 0; steps && i < STEPS_MAX && steps[i].at_ns && steps[i].at_ns <= time_ns; i++)
        offset_s = steps[i].offset_s;
    return offset_s;
}

int clock_gettime(clockid_t clock, struct timespec *now) {
    // Another library's constructor may run before ours.
    int result = real_clock ? real_clock(clock, now) : syscall(SYS_clock_gettime, clock, now);
    if (!result && clock == CLOCK_REALTIME) now->tv_sec += offset_at(now->tv_sec, now->tv_nsec);
    return result;
}

int gettimeofday(struct timeval *out, __attribute__((unused)) void *zone) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    *out = (struct timeval){now.tv_sec, now.tv_nsec / 1000};
    return 0;
}

time_t time(time_t *out) {
    struct timespec now;
    clock_gettime(CLOCK_REALTIME, &now);
    return out ? *out = now.tv_sec : now.tv_sec;
}

int statx(int dir, const char *name, int flags, unsigned mask, struct statx *file) {
    int result = syscall(SYS_statx, dir, name, flags, mask, file);
    if (result) return result;
    struct statx_timestamp *times[] = {&file->stx_mtime, &file->stx_ctime, &file->stx_btime};
    for (int i = 0; i < 3; i++) times[i]->tv_sec += offset_at(times[i]->tv_sec, times[i]->tv_nsec);
    return 0;
}
